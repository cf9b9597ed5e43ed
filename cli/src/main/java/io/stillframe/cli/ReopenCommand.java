package io.stillframe.cli;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.history.RoleKind;
import io.stillframe.protocol.FindSuccessor;
import picocli.CommandLine.Command;

@Command(
        name = "reopen",
        description =
                "Serve keys again on a cluster that has closed for a successor. Stop that one first: its writes are not here.")
final class ReopenCommand extends ClusterAction {
    @Override
    void run() {
        FindSuccessor.Reply notice = cluster().call(new FindSuccessor());
        FindSuccessor.Successor successor = notice.successor();
        RoleKind role = RoleKind.of(notice);
        // In any other role it is refused whatever the successor does.
        if (successor != null && (role == RoleKind.CLOSED || role == RoleKind.PAUSED)) {
            cluster().requireShut(successor);
        }
        RecoveryCalls.Reopened reopened = cluster().call(new RecoveryCalls.Reopen());
        answer(
                reopened,
                () -> reopened.closedFor() == null
                        ? "Cluster %s is open.".formatted(reopened.clusterId())
                        : "Cluster %s is open again. It lacks any writes that cluster %s has taken. See `schedule list` for its backups."
                                .formatted(reopened.clusterId(), reopened.closedFor()));
    }
}
