package io.stillframe.cli;

import picocli.CommandLine.ExitCode;

/** A command failed or was refused. The message gives the cause and the remedy. */
final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int exitStatus;

    Failure(String message) {
        this(message, ExitCode.SOFTWARE);
    }

    Failure(String message, int exitStatus) {
        super(message);
        this.exitStatus = exitStatus;
    }
}
