package io.stillframe.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.access.User;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "user",
        description = "Give named users rights on key prefixes, and revoke them.",
        subcommands = {UserCommands.SetRights.class, UserCommands.Revoke.class, UserCommands.ListAll.class})
final class UserCommands extends Helpful {
    abstract static class Change extends ClusterAction {
        @Parameters(paramLabel = "NAME", converter = Arguments.Name.class, description = "As in its certificate.")
        String name;

        private record Changed(String user, List<Integer> unconfirmedNodes) {}

        final void change(Call<UserCalls.UserChanged> call, String done) {
            List<Integer> unconfirmed = cluster().call(call).unconfirmedNodes();
            answer(new Changed(name, unconfirmed), () -> done);
            if (!unconfirmed.isEmpty()) {
                note("Nodes " + unconfirmed
                        + " have not confirmed this. They do not serve this user until they learn of it.");
            }
        }
    }

    @Command(name = "set", description = "Make a user, or replace all its rights.")
    static final class SetRights extends Change {
        @Option(names = "--read", paramLabel = "P", description = "It may read keys that start with P. Repeatable.")
        List<Key> read = new ArrayList<>();

        @Option(names = "--write", paramLabel = "P", description = "It may read and write them. Repeatable.")
        List<Key> write = new ArrayList<>();

        @Option(names = "--read-all", description = "It may read every key, and the cluster's status.")
        boolean readAll;

        @Option(names = "--write-all", description = "It may also write every key.")
        boolean writeAll;

        @Option(names = "--admin", description = "It may do all that the admin role may.")
        boolean admin;

        @Override
        void run() {
            // A script's unset variable must not open every key.
            if (read.contains(Key.EMPTY) || write.contains(Key.EMPTY)) {
                throw badUsage("a prefix is empty. For all keys, use --read-all or --write-all.");
            }
            User user =
                    new User(readAll ? List.of(Key.EMPTY) : read, writeAll ? List.of(Key.EMPTY) : write, admin, false);
            change(
                    new UserCalls.SetUser(name, user.read(), user.write(), admin),
                    "User " + name + " has these rights: " + describe(user) + ".");
        }
    }

    @Command(name = "revoke", description = "Shut a user out for good, on its open connections too.")
    static final class Revoke extends Change {
        @Override
        void run() {
            change(new UserCalls.RevokeUser(name), "User " + name + " is revoked.");
        }
    }

    @Command(name = "list", description = "List the users and their rights.")
    static final class ListAll extends ClusterAction {
        private record Listed(
                String name,
                List<Key> read,
                List<Key> write,
                boolean admin,
                boolean revoked,

                @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
                User suspended) {}

        @Override
        void run() {
            List<Listed> listed = new ArrayList<>();
            List<String> lines = new ArrayList<>();
            cluster().call(new UserCalls.ListUsers()).users().forEach((name, user) -> {
                listed.add(new Listed(name, user.read(), user.write(), user.admin(), user.revoked(), user.suspended()));
                lines.add(name + "\t" + describe(user));
            });
            answer(Map.of("users", listed), () -> lines.isEmpty() ? "There are no users." : String.join("\n", lines));
        }
    }

    private static String describe(User user) {
        if (user.suspended() != null) {
            return "suspended by `range repair` or a failover; had " + describe(user.suspended());
        }
        if (user.revoked() || user.admin()) {
            return user.revoked() ? "revoked" : "admin";
        }
        String rights = Stream.concat(describe("read", user.read()), describe("write", user.write()))
                .collect(Collectors.joining(", "));
        return rights.isEmpty() ? "none" : rights;
    }

    private static Stream<String> describe(String verb, List<Key> prefixes) {
        return prefixes.stream().map(prefix -> verb + (prefix.isEmpty() ? " all keys" : " '" + prefix + "'"));
    }
}
