package io.stillframe.archive.format;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.UploadLimits;
import java.util.List;

/**
 * Stores a backup's files, and keeps plain ones out of an encrypted collection. A job without a key can run for hours,
 * and meanwhile an encrypted collection can be started at its location, or version 0.6.0 can give its own a key.
 */
record FileStorer(Destination destination, boolean plain) {
    /** Throws {@link BackupRejected} if the file may not be stored. */
    void store(String name, List<byte[]> parts, UploadLimits limits) {
        Identity identity = plain ? new Identities(destination).newest().identity() : null;
        if (identity != null && identity.keyId() != null) {
            throw BackupRejected.keyChanged();
        }
        destination.putInExistingFolder(name, parts, limits);
    }
}
