package io.stillframe.cli;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Timestamps;
import picocli.CommandLine.Command;

@Command(
        name = "clock",
        description = "Settle a difference between cluster time and the wall clocks.",
        subcommands = ClockCommands.Accept.class)
final class ClockCommands {
    @Command(
            name = "accept",
            description =
                    "Move cluster time up to the nodes' wall clocks. Check them first: keys expire by as much, for good.")
    static final class Accept extends ClusterAction {
        @Override
        void run() {
            Admin.ClocksAccepted accepted = cluster().callAnyNode(new Admin.AcceptClocks());
            answer(
                    accepted,
                    () -> (accepted.jumpedSeconds() == 0
                                    ? "Most wall clocks are not ahead of cluster time, which is "
                                    : "Cluster time moved up by " + Text.seconds(accepted.jumpedSeconds()) + ", to ")
                            + Timestamps.format(accepted.now()) + ".");
        }
    }
}
