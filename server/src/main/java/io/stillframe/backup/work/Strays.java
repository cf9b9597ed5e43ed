package io.stillframe.backup.work;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.SetupException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * While a share is unmounted, a backup can start a stray collection under its mount point. That lacks every file that a
 * restore reads, which is no reason for the restore to give up. Everything here waits for the collection.
 */
public final class Strays {
    private Strays() {}

    /** Null also if the identity cannot be read, since a restore can do without. */
    public static @Nullable String idOf(Archive archive) {
        try {
            return archive.ownership().collectionId();
        } catch (ArchiveException unreadable) {
            return null;
        }
    }

    /** A collection that has the files will do, whatever its id. The share may be back just after a refusal. */
    public static <T> T readUnlessStray(Archive archive, Location location, Supplier<T> reading) {
        boolean wasThere = isThere(archive, location);
        try {
            return reading.get();
        } catch (ArchiveException refusal) {
            if (wasThere) {
                throw waitFor(location);
            }
            requireNone(archive, location);
            throw refusal;
        }
    }

    /** The failure is not final. */
    public static void requireNone(Archive archive, Location location) {
        if (isThere(archive, location)) {
            throw waitFor(location);
        }
    }

    private static boolean isThere(Archive archive, Location location) {
        String found = location.id() == null ? null : idOf(archive);
        return found != null && !found.equals(location.id());
    }

    private static SetupException waitFor(Location location) {
        return new SetupException(
                "there is another collection at " + location.uri() + " now. Check that its share is mounted", null);
    }
}
