package io.stillframe.cli;

import picocli.CommandLine.Option;

/** What every command has, also one that only groups others. */
abstract class Helpful {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;
}
