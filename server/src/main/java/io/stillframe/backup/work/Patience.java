package io.stillframe.backup.work;

import io.stillframe.archive.destination.ArchiveException;

/** Tells work on a collection whether anybody still waits for it. Work that is given up may run hours later, when its write would be wrong. */
public final class Patience {
    private volatile boolean ended;

    /** Call it just before each write. */
    public void require() {
        if (ended) {
            throw ArchiveException.refused("the work has been given up");
        }
    }

    void end() {
        ended = true;
    }
}
