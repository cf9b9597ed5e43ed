package io.stillframe.backup.work;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.archive.format.KeySource;
import io.stillframe.backup.api.Pace;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A collection, and how a job or schedule uses it. It holds no secret, so it is safe to store and show.
 *
 * @param keyFile the {@linkplain KeySource place} at which every node finds the key
 * @param id the collection's own id, if it is known to exist
 * @param cluster whose backups a restore reads; null if there can be no doubt
 * @param takeOver whether a backup may make this cluster the owner
 * @param pace how fast backups are written to it
 * @param fingerprinted whether the cluster's fingerprint is recorded after a backup, so that `verify` can compare the two
 *     at any later time. It is off by default because it reads every key once more, and a schedule's fulls and
 *     incrementals already prove each other. Turn it on for a backup that stands alone. See journal/lasting-proof.md
 */
public record Location(
        String uri,
        @Nullable String keyFile,
        @Nullable String id,
        @Nullable String cluster,
        boolean takeOver,
        Pace pace,
        boolean fingerprinted) {
    /** The rows of version 0.3.0 have no pace. */
    public Location {
        pace = Objects.requireNonNullElse(pace, Pace.USUAL);
    }

    /** Checks what an operator gave. */
    public static Location parse(String uri, @Nullable String keyFile) {
        if (keyFile != null
                && !KeySource.isOfCommand(keyFile)
                && !Path.of(keyFile).isAbsolute()) {
            throw new StillframeException(ErrorCode.ERR, "give the key file's absolute path, since the nodes open it");
        }
        try {
            return new Location(Destinations.normalize(uri), keyFile, null, null, false, Pace.USUAL, false);
        } catch (ArchiveException refusal) {
            throw new StillframeException(ErrorCode.ERR, Trouble.of(refusal).reason());
        }
    }

    public boolean isSameCollection(Location other) {
        return uri.equals(other.uri) || (id != null && id.equals(other.id));
    }

    public Location withId(@Nullable String collectionId) {
        return new Location(uri, keyFile, collectionId, cluster, takeOver, pace, fingerprinted);
    }

    public Location withKeyFile(@Nullable String path) {
        return new Location(uri, path, id, cluster, takeOver, pace, fingerprinted);
    }

    public Location withCluster(@Nullable String clusterId) {
        return new Location(uri, keyFile, id, clusterId, takeOver, pace, fingerprinted);
    }

    public Location withTakeOver(boolean allowed) {
        return new Location(uri, keyFile, id, cluster, allowed, pace, fingerprinted);
    }

    public Location withPace(@Nullable Pace asked) {
        if (asked == null) {
            return this;
        }
        return new Location(uri, keyFile, id, cluster, takeOver, asked, fingerprinted);
    }

    public Location withFingerprint(boolean asked) {
        return new Location(uri, keyFile, id, cluster, takeOver, pace, asked);
    }
}
