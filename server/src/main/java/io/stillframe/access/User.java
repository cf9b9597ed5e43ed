package io.stillframe.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.protocol.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster keeps of a named user.
 *
 * @param read prefixes of keys that it may read
 * @param write prefixes of keys that it may read and write
 * @param admin whether it may do all that the admin role may
 * @param suspended the rights that a repair or a failover found on record. They may have been withdrawn, so the user has none
 * @param doubted whether another cluster, which serves in place of this one, may have withdrawn its rights
 */
public record User(
        List<Key> read,
        List<Key> write,
        boolean admin,
        boolean revoked,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable User suspended,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean doubted) {
    public static final User REVOKED = new User(List.of(), List.of(), false, true);

    public User {
        read = List.copyOf(read);
        write = List.copyOf(write);
    }

    public User(List<Key> read, List<Key> write, boolean admin, boolean revoked) {
        this(read, write, admin, revoked, null, false);
    }

    public User withDoubt(boolean doubt) {
        return isShutOut() ? this : new User(read, write, admin, false, null, doubt);
    }

    public boolean isShutOut() {
        return revoked || suspended != null;
    }

    public User suspend() {
        return isShutOut() ? this : new User(List.of(), List.of(), false, false, withDoubt(false), false);
    }
}
