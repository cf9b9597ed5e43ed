package io.stillframe.cli;

import picocli.CommandLine.Option;

/** Goes with every {@code --take-over}. */
final class ForceOption {
    @Option(
            names = "--force",
            description = "With --take-over, do not first watch whether the collection's owner still writes there.")
    private boolean force;

    boolean isGiven(Action command, boolean takeOver) {
        if (force && !takeOver) {
            throw command.badUsage("--force needs --take-over");
        }
        return force;
    }
}
