package io.stillframe.archive;

import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.log.CollectionLog;
import io.stillframe.archive.log.Entry;
import java.nio.file.Path;
import java.util.List;

/** Makes the collections of earlier releases that hold plain backups and then encrypted ones. */
public final class MixedCollections {
    private MixedCollections() {}

    /** Leaves a plain collection as it is when {@code backup change-key} of version 0.6.0 has come just before its log. */
    public static void giveFirstKey(Destination destination, String keyFile) {
        CollectionLog log = new CollectionLog(destination);
        if (log.newestNumber() == 0) {
            // The first claim was cut short.
            new Archive(destination, null).reindex();
        }
        Entry newest = log.entry(log.newestNumber());
        Identity keyed = newest.identity().withKeys(EncryptionKey.read(Path.of(keyFile)), keyFile, List.of());
        log.append(newest, newest.withIdentity(keyed));
        new Identities(destination).store(newest.number() + 1, keyed, "");
    }
}
