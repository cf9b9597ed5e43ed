package io.stillframe.cli;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.protocol.FindSuccessor;
import picocli.CommandLine.Command;

@Command(
        name = "reopen",
        description =
                "Serve keys again on a cluster that has closed for a successor. Stop that one first: its writes are not here.")
final class ReopenCommand extends ClusterAction {
    @Override
    void run() {
        FindSuccessor.Successor successor = cluster().call(new FindSuccessor()).successor();
        if (successor != null) {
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
