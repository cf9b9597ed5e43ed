package io.stillframe.wal;

import java.io.IOException;

/** The log has lost something that it called durable, so the node must not vote or answer with this data. */
public final class DamagedLogException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedLogException(String evidence) {
        super("The write-ahead log is damaged: " + evidence + ". Check the disk.");
    }
}
