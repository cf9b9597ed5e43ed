package io.stillframe.sim;

/** Thrown from inside a disk operation, to end a process half way through a task. */
public final class PowerCut extends Error {
    private static final long serialVersionUID = 1;

    PowerCut() {
        super("The power was cut", null, false, false);
    }
}
