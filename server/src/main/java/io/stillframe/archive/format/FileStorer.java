package io.stillframe.archive.format;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.UploadLimits;
import java.util.List;

/**
 * Stores a backup's files, and keeps plain ones out of a collection that has begun to encrypt.
 *
 * <p>A job without a key can run for hours, and its nodes may be out of reach when the key is set. So each plain file
 * asks the collection itself: before its upload, which then never starts, and after it, in case the change came in
 * between. In a directory the change also stops the upload, should its node not live to ask. See journal/collection-identity.md.
 */
record FileStorer(Destination destination, boolean plain) {
    /** Throws {@link BackupRejected} if the file may not be stored. */
    void store(String name, List<byte[]> parts, UploadLimits limits) {
        if (!plain) {
            destination.putInExistingFolder(name, parts, limits);
            return;
        }
        Identities identities = new Identities(destination);
        Identities.Generation before = identities.newest();
        withdrawIfEncrypted(name, before);
        Runnable checkAgain = () -> withdrawIfEncrypted(name, identities.newestSince(before));
        destination.putInExistingFolder(name, parts, limits, checkAgain);
        checkAgain.run();
    }

    /** Also before an upload, since an earlier try that seemed to fail may have stored the file. */
    private void withdrawIfEncrypted(String name, Identities.Generation generation) {
        if (generation.identity() != null && generation.identity().keyId() != null) {
            destination.delete(List.of(name));
            throw BackupRejected.keyChanged();
        }
    }
}
