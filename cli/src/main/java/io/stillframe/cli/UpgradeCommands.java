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
    private static final String PREVIOUS = Objects.requireNonNull(Release.versionOf(Release.PREVIOUS));

    @Command(name = "status", description = "Show each node's release, and whether the cluster can go back.")
    static final class Show extends UpgradeAction {
        @Override
        void run() {
            List<NodeRelease> nodes = nodes();
            show(
                    upgraded(nodes).isEmpty()
                            ? new UpgradeStatus(false, true, false, null, nodes)
                            : ask(nodes, new UpgradeCalls.ShowUpgrade()));
        }
    }

    @Command(name = "finalize", description = "Turn the new formats and features on. No node can go back afterwards.")
    static final class Finalize extends UpgradeAction {
        @Override
        void run() {
            List<Integer> old = previous(nodes());
            if (!old.isEmpty()) {
                throw new Failure("nodes " + old + " still run " + PREVIOUS + ". Restart them on this version first.");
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
                        "nodes of " + PREVIOUS + " cannot keep a hold. Upgrade one node, and repeat the command.");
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
            Table table = new Table("NODE", "ADDRESS", "VERSION");
            status.nodes()
                    .forEach(node ->
                            table.row(node.id(), node.addr(), Objects.requireNonNullElse(node.version(), "down")));
            answer(status, () -> table + "\n\n" + describe(status));
        }
    }

    private static List<Integer> previous(List<NodeRelease> nodes) {
        return nodes.stream()
                .filter(node -> Release.isPrevious(node.version()))
                .map(NodeRelease::id)
                .toList();
    }

    private static List<String> upgraded(List<NodeRelease> nodes) {
        return nodes.stream()
                .filter(node -> node.version() != null && !Release.isPrevious(node.version()))
                .map(NodeRelease::addr)
                .toList();
    }

    private static String describe(UpgradeStatus status) {
        if (status.finalized()) {
            return "The upgrade is final. No node can go back to " + PREVIOUS + ".";
        }
        if (!status.canGoBack()) {
            return "The upgrade is being finalized, so no node can go back to " + PREVIOUS
                    + ". That ends by itself once every node runs this version or has been removed; `stillframe status` names those that it waits for.";
        }
        Long seconds = status.finalizesInSeconds();
        String next = status.held()
                ? "It is held until `stillframe upgrade finalize`."
                : "It is finalized by itself "
                        + (seconds == null ? "a day after the last node is upgraded" : "in " + Text.seconds(seconds))
                        + ", unless you run `stillframe upgrade hold`.";
        return "The upgrade is not final, so any node can go back to " + PREVIOUS + ". " + next;
    }
}
