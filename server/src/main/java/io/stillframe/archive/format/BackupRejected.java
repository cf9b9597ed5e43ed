package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;

/** A backup has no manifest, and must never get one. */
public class BackupRejected extends ArchiveException {
    private static final long serialVersionUID = 1;

    public BackupRejected(String message) {
        super(message, false, null);
    }

    public static BackupRejected keyChanged() {
        return new BackupRejected("the collection's key changed during the backup. Run it again with the new key");
    }
}
