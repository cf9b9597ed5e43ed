package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Parts;
import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.Keyring;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The marks that jobs leave in a collection as they start. The rules of {@link Archive} apply. */
public final class Marks {
    private final Archive archive;
    private final Destination destination;
    private final Keyring keys;

    Marks(Archive archive, Destination destination, Keyring keys) {
        this.archive = archive;
        this.destination = destination;
        this.keys = keys;
    }

    /** Leaves a mark by which other nodes can prove that they see the same destination and hold the same key. */
    public void mark(String backupId) {
        archive.requireFitStore();
        destination.put(Layout.markOf(backupId), List.of(mark()));
    }

    /** Claims and marks for a writer that must not start the collection again, since that may be under a bare mount point. */
    public void markInExisting(String clusterId, String backupId, RandomGenerator random) {
        archive.ownership().claimExisting(clusterId, random, archive::requireMounted);
        String name = Layout.markOf(backupId);
        if (!destination.putIfAbsent(name, mark(), Layout.IDENTITY)) {
            destination.putInExistingFolder(name, Parts.of(mark()), UploadLimits.patient(0));
        }
    }

    /** Whether this destination has the mark. One that was made with another key is refused. */
    public boolean isMarked(String backupId) {
        String name = Layout.markOf(backupId);
        return Downloads.checked(name, () -> {
            byte[] found = Downloads.present(name, () -> destination.read(name, 0, 1024));
            if (found != null && !Arrays.equals(found, mark())) {
                throw ArchiveException.refused("the key file differs from the one that backup " + backupId
                        + " started with. Give every node the same key");
            }
            return found != null;
        });
    }

    /** Whether the job of this name writes here, whatever its key and its name for the collection. */
    public boolean hasStarted(String backupId) {
        return destination.read(Layout.markOf(backupId), 0, 1) != null;
    }

    private byte[] mark() {
        return markOf(keys.givenId());
    }

    static byte[] markOf(@Nullable String keyId) {
        return ("key " + Objects.requireNonNullElse(keyId, "none") + "\n").getBytes(UTF_8);
    }
}
