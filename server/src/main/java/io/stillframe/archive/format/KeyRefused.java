package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;

/** The given key does not open a backup, which says nothing about that backup's state. */
public final class KeyRefused extends ArchiveException {
    private static final long serialVersionUID = 1;

    KeyRefused(String message) {
        super(message, false, null);
    }
}
