package io.stillframe.meta.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.access.User;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.Settings;
import io.stillframe.meta.UserCalls.ListUsers;
import io.stillframe.meta.UserCalls.RevokeUser;
import io.stillframe.meta.UserCalls.SetUser;
import io.stillframe.meta.UserCalls.UserChanged;
import io.stillframe.meta.UserCalls.Users;
import io.stillframe.meta.calls.Internal;
import io.stillframe.net.Bearer.NamedUser;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Changes the named users. They are part of the settings, and so reach each node with the answer to its report. */
final class UserCommands {
    /** They are stored and sent as one piece. */
    private static final int BYTES_MAX = 1 << 20;

    /** A node learns of a change from one report, and shows that it has in the next. */
    private static final int REPORTS_MAX = 4;

    private final Leader leader;
    private final Supplier<CompletableFuture<Void>> askForReports;
    private final Map<Integer, Long> savedVersions = new HashMap<>();

    UserCommands(Leader leader, Supplier<CompletableFuture<Void>> askForReports) {
        this.leader = leader;
        this.askForReports = askForReports;
    }

    static void forward(Cluster cluster) {
        cluster.forwardToLeader(SetUser.class, Role.ADMIN);
        cluster.forwardToLeader(RevokeUser.class, Role.ADMIN);
        cluster.forwardToLeader(ListUsers.class, Role.ADMIN);
    }

    void register() {
        leader.handle(SetUser.class, this::set);
        leader.handle(RevokeUser.class, this::revoke);
        leader.handle(Internal.CompareSettings.class, call -> {
            Settings current = leader.settings();
            return completedFuture(new Internal.NewerSettings(current.version() > call.version() ? current : null));
        });
        leader.handle(
                ListUsers.class,
                _ -> completedFuture(new Users(leader.settings().users())));
    }

    void hear(Internal.Report report) {
        savedVersions.put(report.node(), report.settingsVersion());
    }

    private CompletableFuture<UserChanged> set(SetUser call) {
        String name = new NamedUser(call.name()).name();
        if (User.REVOKED.equals(leader.settings().users().get(name))) {
            throw refusal("user " + name + " is revoked, and its old certificates would work again; use another name");
        }
        Settings next = leader.settings().withUser(name, new User(call.read(), call.write(), call.admin(), false));
        if (Json.toBytes(next.users()).length > BYTES_MAX) {
            throw refusal("the users' names and prefixes would take over 1 MiB; give fewer or shorter prefixes");
        }
        return change(next);
    }

    private CompletableFuture<UserChanged> revoke(RevokeUser call) {
        String name = new NamedUser(call.name()).name();
        if (!leader.settings().users().containsKey(name)) {
            throw refusal("there is no user " + name + "; see `stillframe user list`");
        }
        return change(leader.settings().withUser(name, User.REVOKED));
    }

    private CompletableFuture<UserChanged> change(Settings next) {
        return leader.change(next).thenCompose(_ -> spread(next.version(), REPORTS_MAX));
    }

    private CompletableFuture<UserChanged> spread(long version, int reportsLeft) {
        List<Integer> unconfirmed = leader.members.all().stream()
                .filter(member -> member.state().mayReturn())
                .map(Member::id)
                .filter(node -> savedVersions.getOrDefault(node, 0L) < version)
                .sorted()
                .toList();
        return unconfirmed.isEmpty() || reportsLeft == 0
                ? completedFuture(new UserChanged(unconfirmed))
                : askForReports.get().thenCompose(_ -> spread(version, reportsLeft - 1));
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
