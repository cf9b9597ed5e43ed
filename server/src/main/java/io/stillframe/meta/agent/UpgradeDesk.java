package io.stillframe.meta.agent;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.UpgradeCalls;
import io.stillframe.meta.UpgradeCalls.NodeRelease;
import io.stillframe.meta.UpgradeCalls.UpgradeStatus;
import io.stillframe.meta.calls.Internal;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A node's part in an upgrade. It also answers for a metadata leader of an earlier release, which knows nothing of this upgrade. */
final class UpgradeDesk {
    private final Cluster cluster;
    private final AgentConfig config;
    private final Supplier<CompletableFuture<Void>> reportNow;
    private final long startNanos;

    UpgradeDesk(Cluster cluster, AgentConfig config, Supplier<CompletableFuture<Void>> reportNow) {
        this.cluster = cluster;
        this.config = config;
        this.reportNow = reportNow;
        startNanos = config.loop().nanoTime();
        cluster.handle(UpgradeCalls.ShowUpgrade.class, Role.READ, _ -> show());
        cluster.handle(UpgradeCalls.HoldUpgrade.class, Role.ADMIN, _ -> hold());
        cluster.forwardToLeader(UpgradeCalls.FinalizeUpgrade.class, Role.ADMIN);
    }

    Internal.UpgradeFigures figures() {
        return new Internal.UpgradeFigures(
                Objects.requireNonNullElseGet(config.host().viewOnDisk(), config.founding()::firstView)
                        .release(),
                config.host().holdsUpgrade(),
                config.loop().nanoTime() - startNanos);
    }

    private CompletableFuture<UpgradeStatus> show() {
        return cluster.callLeader(new Admin.GetStatus()).thenCompose(status -> {
            boolean leaderIsUpgraded = status.nodes().stream()
                    .anyMatch(node -> node.id() == status.metaLeader()
                            && node.version() != null
                            && !Release.isBefore(node.version(), Release.CURRENT));
            if (leaderIsUpgraded) {
                return cluster.callLeader(new UpgradeCalls.ShowUpgrade());
            }
            return reportNow.get().thenApply(_ -> {
                int step = config.roster().view().release();
                boolean canGoBack = step < Release.CURRENT && !Release.isFence(step);
                return new UpgradeStatus(
                        step >= Release.CURRENT,
                        canGoBack,
                        UpgradeStatus.wayBackAt(step),
                        canGoBack && config.host().holdsUpgrade(),
                        null,
                        NodeRelease.of(status.nodes()));
            });
        });
    }

    /** No upgrade is finalized by itself without a fresh report of each node, and this one's tells of the hold. */
    private CompletableFuture<UpgradeStatus> hold() {
        return show().thenCompose(UpgradeDesk::requireWayBack)
                .thenCompose(_ -> config.host().holdUpgrade())
                .thenCompose(_ -> reportNow
                        .get()
                        .thenCompose(_ -> show())
                        .exceptionallyCompose(failure -> Futures.failed(ErrorCode.UNKNOWN, Futures.messageOf(failure))))
                .thenCompose(UpgradeDesk::requireWayBack);
    }

    private static CompletableFuture<UpgradeStatus> requireWayBack(UpgradeStatus status) {
        return status.canGoBack()
                ? completedFuture(status)
                : Futures.failed(
                        ErrorCode.ERR,
                        "there is no upgrade to hold, since it is "
                                + (status.finalized() ? "final" : "being finalized"));
    }
}
