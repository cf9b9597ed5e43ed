package io.stillframe.wal;

import java.io.IOException;

/**
 * An empty file whose name gives the log's newest segment. Without it, a log that has lost its last files would look
 * like one that never had them. It moves up before a segment gets a batch, and down before an unused one is deleted.
 */
final class EndMark {
    private static final String PREFIX = "newest-is-";

    private final LogDirectory directory;
    private long sequence;
    private boolean exists;

    EndMark(LogDirectory directory) {
        this.directory = directory;
    }

    /** Takes note of a file in the log's folder, if it is the mark. */
    void find(String name) {
        if (name.matches(PREFIX + "[0-9]{1,12}")) {
            sequence = Math.max(sequence, Long.parseLong(name.substring(PREFIX.length())));
            exists = true;
        }
    }

    /** 0 in a log of release 0.5.0 or earlier. */
    long sequence() {
        return sequence;
    }

    void moveTo(long newest) throws IOException {
        if (exists) {
            directory.rename(PREFIX + sequence, PREFIX + newest);
        } else {
            directory.open(PREFIX + newest).close();
        }
        directory.sync();
        sequence = newest;
        exists = true;
    }
}
