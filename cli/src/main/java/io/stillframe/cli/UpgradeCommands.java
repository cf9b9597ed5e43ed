package io.stillframe.cli;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UpgradeCalls;
import io.stillframe.meta.UpgradeCalls.NodeRelease;
import io.stillframe.meta.UpgradeCalls.UpgradeStatus;
import io.stillframe.protocol.Call;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(
        name = "upgrade",
        description = "Watch an upgrade, and decide when there is no way back.",
        subcommands = {UpgradeCommands.Show.class, UpgradeCommands.Finalize.class, UpgradeCommands.Hold.class})
final class UpgradeCommands extends Helpful {
    @Command(name = "status", description = "Show each node's release, and whether the cluster can go back.")
    static final class Show extends UpgradeAction {
        @Override
        void run() {
            List<NodeRelease> nodes = nodes();
            if (upgraded(nodes).isEmpty()) {
                answer(
                        new UpgradeStatus(false, true, null, false, null, nodes),
                        () -> table(nodes)
                                + "\n\nThe upgrade is not final, since no node that is up runs this release.");
            } else {
                show(ask(nodes, new UpgradeCalls.ShowUpgrade()));
            }
        }
    }

    @Command(name = "finalize", description = "Turn the new formats and features on. No node can go back afterwards.")
    static final class Finalize extends UpgradeAction {
        @Override
        void run() {
            List<Integer> old = previous(nodes());
            if (!old.isEmpty()) {
                throw new Failure(
                        "nodes " + old + " still run an earlier release. Restart them on this version first.");
            }
            UpgradeStatus status = cluster().call(new UpgradeCalls.FinalizeUpgrade());
            if (!status.finalized()) {
                throw new Failure(describe(status));
            }
            show(status);
        }
    }

    @Command(name = "hold", description = "Keep the upgrade from being finalized by itself, a day after its last node.")
    static final class Hold extends UpgradeAction {
        @Override
        void run() {
            List<NodeRelease> nodes = nodes();
            if (upgraded(nodes).isEmpty()) {
                throw new Failure(
                        "only a node of this release can keep the hold. Upgrade one node, and repeat the command.");
            }
            show(ask(nodes, new UpgradeCalls.HoldUpgrade()));
        }
    }

    abstract static class UpgradeAction extends ClusterAction {
        final List<NodeRelease> nodes() {
            return NodeRelease.of(cluster().call(new Admin.ListNodes()).nodes());
        }

        /** The node at the given address may not know the call. */
        final UpgradeStatus ask(List<NodeRelease> nodes, Call<UpgradeStatus> call) {
            if (previous(nodes).isEmpty()) {
                return cluster().call(call);
            }
            try (Remote remote = new Remote(upgraded(nodes), certs)) {
                return remote.call(call);
            }
        }

        final void show(UpgradeStatus status) {
            answer(status, () -> table(status.nodes()) + "\n\n" + describe(status));
        }
    }

    private static Table table(List<NodeRelease> nodes) {
        Table table = new Table("NODE", "ADDRESS", "VERSION");
        nodes.forEach(node -> table.row(node.id(), node.addr(), Objects.requireNonNullElse(node.version(), "down")));
        return table;
    }

    private static List<Integer> previous(List<NodeRelease> nodes) {
        return nodes.stream()
                .filter(node -> Release.isBefore(node.version(), Release.CURRENT))
                .map(NodeRelease::id)
                .toList();
    }

    private static List<String> upgraded(List<NodeRelease> nodes) {
        return nodes.stream()
                .filter(node -> node.version() != null && !Release.isBefore(node.version(), Release.CURRENT))
                .map(NodeRelease::addr)
                .toList();
    }

    private static String describe(UpgradeStatus status) {
        if (status.finalized()) {
            return "The upgrade is final. No node can go back.";
        }
        if (!status.canGoBack()) {
            return "The upgrade is being finalized, so no node can go back. That ends by itself once every node runs this version or has been removed; `stillframe status` names those that it waits for.";
        }
        Long seconds = status.finalizesInSeconds();
        String next = status.held()
                ? "It is held until `stillframe upgrade finalize`."
                : "It is finalized by itself "
                        + (seconds == null ? "a day after the last node is upgraded" : "in " + Text.seconds(seconds))
                        + ", unless you run `stillframe upgrade hold`.";
        if (status.backTo() == null) {
            List<Integer> down = status.nodes().stream()
                    .filter(node -> node.version() == null)
                    .map(NodeRelease::id)
                    .toList();
            return "The upgrade is not final. The cluster has skipped 0.7.1, so its nodes can go back to that only all together, until nodes "
                    + down + " have run this release or are removed. " + next;
        }
        return "The upgrade is not final, so any node can go back to " + status.backTo() + ". "
                + (Release.isBefore(status.backTo(), Release.V0_8_0)
                        ? "That release reads no ca.crl, and accepts revoked certificates. "
                        : "")
                + next;
    }
}
