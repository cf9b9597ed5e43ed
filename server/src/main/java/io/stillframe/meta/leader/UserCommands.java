package io.stillframe.meta.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.access.User;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.Settings;
import io.stillframe.meta.UserCalls;
import io.stillframe.meta.UserCalls.ListUsers;
import io.stillframe.meta.UserCalls.RevokeUser;
import io.stillframe.meta.UserCalls.SetUser;
import io.stillframe.meta.UserCalls.UserChanged;
import io.stillframe.meta.UserCalls.Users;
import io.stillframe.meta.calls.Internal;
import io.stillframe.net.Bearer.NamedUser;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Changes the named users. They are part of the settings, and so reach each node with the answer to its report. A change
 * is answered only once every node has it, or has lost its lease on the former rights. */
final class UserCommands {
    /** They are stored and sent as one piece. */
    private static final int BYTES_MAX = 1 << 20;

    /** A node learns of a change from one report, and shows that it has in the next. */
    private static final int REPORTS_MAX = 4;

    /** A node's steady clock may be a little slower than this one's, and cluster time too. */
    private static final long LEASE_NANOS =
            UserCalls.RIGHTS_LEASE.plusMillis(100).toNanos();

    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    /** Goes only from one of the leader's loops to the other. */
    record ChangeUsers(Consumer<SortedMap<String, User>> change, boolean alwaysWaits) implements Call<UserChanged> {}

    private final Loop loop;
    private final Leader leader;
    private final Supplier<CompletableFuture<Void>> askForReports;
    private final Map<Integer, Long> savedVersions = new HashMap<>();

    /** When this term last answered each node's report, and so renewed its lease. */
    private final Map<Integer, Long> reportedNanos = new HashMap<>();

    /** When any node's lease may last have been renewed otherwise: in an earlier term, or through a voter. */
    private long anyRenewedNanos;

    UserCommands(Loop loop, Leader leader, Supplier<CompletableFuture<Void>> askForReports) {
        this.loop = loop;
        this.leader = leader;
        this.askForReports = askForReports;
        this.anyRenewedNanos = loop.nanoTime();
    }

    static void forward(Cluster cluster) {
        cluster.forwardToLeader(SetUser.class, Role.ADMIN);
        cluster.forwardToLeader(RevokeUser.class, Role.ADMIN);
        cluster.forwardToLeader(ListUsers.class, Role.ADMIN);
    }

    void register() {
        leader.handle(SetUser.class, this::set);
        leader.handle(RevokeUser.class, this::revoke);
        leader.handle(ChangeUsers.class, this::changeAll);
        leader.handle(Internal.CompareSettings.class, call -> {
            anyRenewedNanos = loop.nanoTime();
            Settings current = leader.settings();
            return completedFuture(new Internal.NewerSettings(current.version() > call.version() ? current : null));
        });
        leader.handle(
                ListUsers.class,
                _ -> completedFuture(new Users(leader.settings().users())));
    }

    void hear(Internal.Report report) {
        savedVersions.put(report.node(), report.settingsVersion());
        reportedNanos.put(report.node(), loop.nanoTime());
    }

    private CompletableFuture<UserChanged> set(SetUser call) {
        leader.requireNoSwitchover();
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
        leader.requireNoSwitchover();
        String name = new NamedUser(call.name()).name();
        if (!leader.settings().users().containsKey(name)) {
            throw refusal("there is no user " + name
                    + "; see `stillframe user list`. To bar a name that is not there, run `user set` for it first");
        }
        return change(leader.settings().withUser(name, User.REVOKED));
    }

    private CompletableFuture<UserChanged> changeAll(ChangeUsers call) {
        SortedMap<String, User> present = leader.settings().users();
        SortedMap<String, User> wanted = new TreeMap<>(present);
        call.change().accept(wanted);
        Settings next =
                wanted.equals(present) ? leader.settings() : leader.settings().withUsers(wanted);
        boolean changesRights = wanted.entrySet().stream().anyMatch(user -> {
            User own = present.get(user.getKey());
            return own == null
                    ? !user.getValue().isShutOut()
                    : !own.withDoubt(false).equals(user.getValue().withDoubt(false));
        });
        if (changesRights || call.alwaysWaits()) {
            return change(next);
        }
        return (next.equals(leader.settings()) ? CompletableFuture.allOf() : leader.change(next))
                .thenApply(_ -> new UserChanged(List.of()));
    }

    private CompletableFuture<UserChanged> change(Settings next) {
        return leader.change(next).thenCompose(_ -> {
            // Later renewals bring the change with them.
            Map<Integer, Long> leaseEnds = new HashMap<>();
            lacking(next.version()).forEach(node -> leaseEnds.put(node, leaseEndNanos(node)));
            CompletableFuture<UserChanged> answer = new CompletableFuture<>();
            return spread(next.version(), REPORTS_MAX).thenCompose(_ -> {
                outwait(next.version(), leaseEnds, answer);
                return answer;
            });
        });
    }

    private long leaseEndNanos(int node) {
        long reported = reportedNanos.getOrDefault(node, anyRenewedNanos);
        return (reported - anyRenewedNanos > 0 ? reported : anyRenewedNanos) + LEASE_NANOS;
    }

    private CompletableFuture<Void> spread(long version, int reportsLeft) {
        return reportsLeft == 0 || lacking(version).isEmpty()
                ? CompletableFuture.allOf()
                : askForReports.get().thenCompose(_ -> spread(version, reportsLeft - 1));
    }

    private void outwait(long version, Map<Integer, Long> leaseEnds, CompletableFuture<UserChanged> answer) {
        long nowNanos = loop.nanoTime();
        List<Integer> unconfirmed = lacking(version);
        if (unconfirmed.stream().anyMatch(node -> leaseEnds.getOrDefault(node, nowNanos) - nowNanos > 0)) {
            loop.schedule(LOOK_EVERY, () -> outwait(version, leaseEnds, answer));
        } else {
            answer.complete(new UserChanged(unconfirmed));
        }
    }

    private List<Integer> lacking(long version) {
        return leader.members.all().stream()
                .filter(member -> member.state().mayReturn())
                .map(Member::id)
                .filter(node -> savedVersions.getOrDefault(node, 0L) < version)
                .sorted()
                .toList();
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
