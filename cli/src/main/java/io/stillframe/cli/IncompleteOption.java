package io.stillframe.cli;

import picocli.CommandLine.Option;

/** For the commands that take a state out of a collection. */
final class IncompleteOption {
    @Option(
            names = "--accept-incomplete",
            description = "Use backups that version 0.4.0 may have written, although they may lack keys or changes.")
    boolean accepted;
}
