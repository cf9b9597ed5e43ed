package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a collection's log holds of a backup: all that is needed to list it and to choose chains, and nothing that is
 * needed to read it. It is not signed, so whoever reads or deletes the backup first compares it with the manifest.
 *
 * @param mayLackKeys see {@link Configuration#mayLackKeys}
 * @param soundPast see {@link Configuration#soundPast}
 */
public record BackupSummary(
        String id,
        String clusterId,
        Kind kind,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long from,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long asOf,
        List<RestoreNote> restoresRunning,
        long versions,
        long storedBytes,
        @Nullable String keyId,
        boolean hasConfiguration,
        boolean mayLackKeys,
        boolean soundPast)
        implements Backup {
    public static final Comparator<BackupSummary> OLDEST_FIRST =
            Comparator.comparingLong(BackupSummary::asOf).thenComparing(BackupSummary::id);

    public BackupSummary {
        Objects.requireNonNull(id);
        Objects.requireNonNull(clusterId);
        Objects.requireNonNull(kind);
        restoresRunning = List.copyOf(restoresRunning);
    }

    /** The last two fields are false if the keys cannot tell. */
    public static BackupSummary of(Manifest backup, Keyring keys) {
        return of(
                backup,
                backup.configuration() != null,
                Configuration.mayLackKeys(backup, keys),
                backup.startsChain() && Configuration.hasSoundPast(backup, keys));
    }

    /** Whether this claims no more than the summary that was made of the manifest with these keys. */
    public boolean agreesWith(BackupSummary ofManifest, Keyring keys) {
        boolean keysTell = keys.forChecking(this).opens(this);
        return equals(of(
                ofManifest,
                ofManifest.hasConfiguration,
                mayLackKeys || ofManifest.mayLackKeys,
                soundPast && (ofManifest.soundPast || !keysTell)));
    }

    public BackupSummary withoutSoundPast() {
        return of(this, hasConfiguration, mayLackKeys, false);
    }

    private static BackupSummary of(Backup backup, boolean hasConfiguration, boolean mayLackKeys, boolean soundPast) {
        return new BackupSummary(
                backup.id(),
                backup.clusterId(),
                backup.kind(),
                backup.from(),
                backup.asOf(),
                backup.restoresRunning(),
                backup.versions(),
                backup.storedBytes(),
                backup.keyId(),
                hasConfiguration,
                mayLackKeys,
                soundPast);
    }
}
