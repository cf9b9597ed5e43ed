package io.stillframe.cli;

import picocli.CommandLine.Option;

/** For the commands that take a state out of a collection. */
final class IncompleteOption {
    @Option(
            names = "--accept-incomplete",
            description =
                    "Use a moment that may lack keys or changes: one inside the window of a range repair, or in a backup that is noted as damaged or is by version 0.4.0.")
    boolean accepted;
}
