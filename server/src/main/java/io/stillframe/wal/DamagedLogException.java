package io.stillframe.wal;

import java.io.IOException;

/** The log has lost something that it called durable, so the node must not vote or answer with this data. */
public final class DamagedLogException extends IOException {
    private static final long serialVersionUID = 1;

    /** Lies behind every byte of every log. */
    private static final long UNKNOWN_LOCATION = Long.MAX_VALUE;

    private final long location;

    public DamagedLogException(String evidence) {
        super("The write-ahead log is damaged: " + evidence + ". Check the disk.");
        location = UNKNOWN_LOCATION;
    }

    DamagedLogException(DamagedLogException found, long location) {
        super(found.getMessage(), found);
        this.location = location;
    }

    /** Where the record starts that an open log could not read back. */
    public long location() {
        return location;
    }
}
