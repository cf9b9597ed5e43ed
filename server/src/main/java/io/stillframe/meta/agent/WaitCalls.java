package io.stillframe.meta.agent;

import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.PeerWait;
import io.stillframe.meta.Roster;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.time.Timekeeper;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Shows an operator whom rebooted nodes wait for, and takes the word that ends the wait. The metadata group may be among
 * the ranges that wait, so neither needs it.
 */
final class WaitCalls {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LEADER_PATIENCE = Duration.ofSeconds(1);

    private final Cluster cluster;
    private final Roster roster;
    private final LeaderLink link;

    WaitCalls(Cluster cluster, Roster roster, LeaderLink link) {
        this.cluster = cluster;
        this.roster = roster;
        this.link = link;
    }

    void register(AgentConfig.Host host, Timekeeper timekeeper, Supplier<List<String>> warnings) {
        cluster.reportWarnings(
                () -> host.awaitedNodes().isEmpty() ? List.of() : List.of(PeerWait.warning(host.awaitedNodes())));
        cluster.handle(Admin.GetStatus.class, Role.READ, this::status);
        cluster.handle(Admin.DeclareLost.class, Role.ADMIN, call -> declareLost(call.id()));
        cluster.handle(
                Internal.AskAwaited.class,
                Role.NODE,
                _ -> CompletableFuture.completedFuture(
                        new Internal.Awaited(cluster.nodeId(), host.awaitedNodes(), warnings.get())));
        cluster.handle(Internal.NoteLost.class, Role.NODE, call -> {
            host.onDeclaredLost(call.node());
            timekeeper.onDeclaredLost(call.node());
            return CompletableFuture.completedFuture(new Call.Ok());
        });
    }

    private CompletableFuture<Admin.Status> status(Admin.GetStatus call) {
        CompletableFuture<Admin.Status> status = cluster.callLeader(call);
        Map<Integer, List<String>> warnings = new TreeMap<>();
        explainIfLeaderless(status, warnings);
        return status.exceptionallyCompose(failure -> {
            StringBuilder said = new StringBuilder();
            warnings.forEach((node, all) -> all.forEach(warning -> said.append(". Node " + node + " " + warning)));
            return said.isEmpty()
                    ? CompletableFuture.failedFuture(failure)
                    : Futures.failed(ErrorCode.UNAVAILABLE, Futures.messageOf(failure) + said);
        });
    }

    /** Fails the call early if there is no leader to answer it because the group's voters wait. Gathers their warnings, which may tell of another reason. */
    private void explainIfLeaderless(CompletableFuture<Admin.Status> status, Map<Integer, List<String>> warnings) {
        cluster.loop().schedule(LEADER_PATIENCE, () -> {
            if (status.isDone()) {
                return;
            }
            if (!link.hasLeader()) {
                roster.metaVoters().forEach(voter -> failIfWaiting(voter.id(), status, warnings));
            }
            explainIfLeaderless(status, warnings);
        });
    }

    private void failIfWaiting(int voter, CompletableFuture<Admin.Status> status, Map<Integer, List<String>> warnings) {
        cluster.call(voter, new Internal.AskAwaited(), TIMEOUT).thenAccept(reply -> {
            warnings.put(reply.from(), Objects.requireNonNullElse(reply.warnings(), List.of()));
            if (!reply.nodes().isEmpty()) {
                warnings.clear();
                String reason = "the metadata group has no leader: node " + reply.from() + " "
                        + PeerWait.warning(reply.nodes());
                status.completeExceptionally(new StillframeException(ErrorCode.UNAVAILABLE, reason));
            }
        });
    }

    private CompletableFuture<Admin.DeclaredLost> declareLost(int id) {
        if (roster.member(id) == null) {
            return Futures.failed(ErrorCode.ERR, "there is no node " + id + "; the nodes are " + roster.nodes());
        }
        return cluster.call(id, new Internal.AskAwaited(), TIMEOUT)
                .handle((reply, failure) -> failure == null && reply.from() == id)
                .thenCompose(running -> running
                        ? Futures.failed(ErrorCode.ERR, "node " + id + " is running, so it is not lost")
                        : tellOthers(id));
    }

    private CompletableFuture<Admin.DeclaredLost> tellOthers(int lost) {
        List<Integer> others =
                roster.nodes().stream().filter(node -> node != lost).toList();
        return Futures.all(others.stream().map(node -> tell(node, lost)).toList())
                .thenApply(missed -> new Admin.DeclaredLost(
                        lost, missed.stream().flatMap(List::stream).toList()));
    }

    /** Completes with the node if it could not be told, and otherwise with nothing. */
    private CompletableFuture<List<Integer>> tell(int node, int lost) {
        return cluster.call(node, new Internal.NoteLost(lost), TIMEOUT)
                .handle((_, failure) -> failure == null ? List.of() : List.of(node));
    }
}
