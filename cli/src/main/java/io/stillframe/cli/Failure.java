package io.stillframe.cli;

/** A command failed or was refused. The message gives the cause and the remedy. */
final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    Failure(String message) {
        super(message);
    }
}
