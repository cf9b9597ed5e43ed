package io.stillframe.cli;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.protocol.Origin;
import io.stillframe.protocol.Timestamps;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "declare-successor",
        description =
                "Stop the cluster that this one was restored from, and let Java clients follow. Never do it in a drill.")
final class DeclareSuccessorCommand extends ClusterAction {
    @Option(
            names = "--undo",
            description = "Take that back. A source that has stopped stays closed, and clients that have moved stay.")
    boolean undo;

    @Option(
            names = "--take-over",
            description =
                    "Do it although another cluster has been declared, which is gone, or although the collection cannot be written.")
    boolean takeOver;

    @Mixin
    ForceOption force;

    @Override
    void run() {
        RecoveryCalls.DeclareSuccessor declare =
                new RecoveryCalls.DeclareSuccessor(undo, takeOver, force.isGiven(this, takeOver));
        Origin origin = cluster().call(declare);
        answer(
                origin,
                () -> "Cluster %s is %s successor of cluster %s, whose keys it holds as of %s."
                        .formatted(
                                origin.clusterId(),
                                undo ? "not the" : "the",
                                origin.restoredFrom(),
                                Timestamps.format(origin.asOf())));
    }
}
