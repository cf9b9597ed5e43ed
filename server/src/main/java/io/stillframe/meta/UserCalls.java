package io.stillframe.meta;

import io.stillframe.access.User;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;

/** The calls that manage named users. */
public final class UserCalls {
    /** For how long a node serves named users after it last made sure that it has missed no change of their rights. */
    public static final Duration RIGHTS_LEASE = Duration.ofSeconds(15);

    private UserCalls() {}

    /** Makes a user, or replaces all its rights. */
    public record SetUser(String name, List<Key> read, List<Key> write, boolean admin)
            implements Directive<UserChanged> {
        @Override
        public String subject() {
            return "user " + name;
        }
    }

    /** The name can never be used again, since its certificates stay valid. */
    public record RevokeUser(String name) implements Directive<UserChanged> {
        @Override
        public String subject() {
            return "user " + name;
        }
    }

    /** The change is durable, and in force on all nodes but these. They serve no right that it withdrew, since their leases on it are over. */
    public record UserChanged(List<Integer> unconfirmedNodes) {}

    public record ListUsers() implements Call<Users> {}

    public record Users(SortedMap<String, User> users) {}
}
