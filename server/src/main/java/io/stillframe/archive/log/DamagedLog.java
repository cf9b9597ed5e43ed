package io.stillframe.archive.log;

import io.stillframe.archive.destination.ArchiveException;

/** Both copies of a file of the log are damaged, missing or withheld, unless the log has moved on and trimmed it. */
public final class DamagedLog extends ArchiveException {
    private static final long serialVersionUID = 1;

    DamagedLog(String name) {
        super(name + " and its copy are damaged or missing", false, null);
    }

    DamagedLog(ArchiveException refusal) {
        super("a checkpoint cannot be read (" + refusal.getMessage() + ")", false, refusal);
    }
}
