package io.stillframe.archive;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Identity;
import java.nio.file.Path;
import java.util.List;

/** Makes the collections of earlier releases that hold plain backups and then encrypted ones. */
public final class MixedCollections {
    private MixedCollections() {}

    /** Leaves a plain collection as {@code backup change-key} of version 0.6.0 did. */
    public static void giveFirstKey(Destination destination, String keyFile) {
        Identities identities = new Identities(destination);
        Identities.Generation current = identities.newest();
        Identity keyed = current.identity().withKeys(EncryptionKey.read(Path.of(keyFile)), keyFile, List.of());
        identities.replace(current, keyed);
    }
}
