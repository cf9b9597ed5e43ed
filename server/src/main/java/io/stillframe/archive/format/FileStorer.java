package io.stillframe.archive.format;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Parts;
import io.stillframe.archive.destination.UploadLimits;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/** Stores a backup's files. */
interface FileStorer {
    /** Throws {@link BackupRejected} if the file may not be stored. */
    void store(String name, List<ByteBuffer> parts, UploadLimits limits);

    /**
     * Keeps plain files out of an encrypted collection. A job without a key can run for hours, and meanwhile an encrypted
     * collection can be started at its location.
     */
    static FileStorer inMarkedFolder(Destination destination, boolean plain) {
        return (name, parts, limits) -> {
            Identity identity = plain ? new Identities(destination).newest().identity() : null;
            if (identity != null && identity.keyId() != null) {
                throw BackupRejected.keyChanged();
            }
            destination.putInExistingFolder(name, parts, limits);
        };
    }

    /** Makes the folder of a small file, but never under a bare mount point. */
    static FileStorer inNewFolder(Destination destination) {
        return (name, parts, _) -> {
            ByteArrayOutputStream content = new ByteArrayOutputStream();
            Parts.asArrays(parts).forEach(content::writeBytes);
            destination.putIfAbsent(name, content.toByteArray(), Layout.LOG);
        };
    }
}
