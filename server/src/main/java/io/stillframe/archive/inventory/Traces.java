package io.stillframe.archive.inventory;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Parts;
import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.RoundId;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What shows, to one who never saw them, that a collection has had later backups than it has: its owner's note, and its
 * readers' holds. A log cannot show that its own end is lost. See journal/bugs/new-cluster-restores-an-earlier-state.md.
 */
public record Traces(Inventory inventory) {
    private static final Logger LOG = LoggerFactory.getLogger(Traces.class);
    private static final int FORMAT = 1;

    /** A bucket charges for each request. */
    private static final Duration ROUNDS_NOTED_EVERY = Duration.ofMinutes(1);

    record Note(
            int format,
            String clusterId,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long asOf) {}

    /** Call it once the backup is listed. That is complete without a note, so this never fails. */
    public void noteListed(BackupSpec backup) {
        long period = ROUNDS_NOTED_EVERY.toNanos();
        if (RoundId.isRound(backup.id()) && backup.from() / period == backup.asOf() / period) {
            return;
        }
        try {
            if (unlessSpoilt(() -> noted(backup.clusterId())) < backup.asOf()) {
                byte[] note = CheckedJson.encode(new Note(FORMAT, backup.clusterId(), backup.asOf()));
                inventory.destination().putInExistingFolder(Layout.REACHED, Parts.of(note), UploadLimits.patient(0));
            }
        } catch (ArchiveException failure) {
            LOG.info("Could not note that backup {} is listed: {}", backup.id(), failure.getMessage());
        }
    }

    /** Says so if the cluster had backups after the newest time that a reader has found, and nobody has deleted them. */
    public Optional<String> lossAfter(String clusterId, long found) {
        long reached = Math.max(unlessSpoilt(() -> noted(clusterId)), unlessSpoilt(() -> held(clusterId)));
        if (reached <= found) {
            return Optional.empty();
        }
        // They may have been completed since the reader looked. A former owner's newest backups are pruned in time.
        CollectionState now = inventory.snapshot(Scope.since(reached));
        Identity identity = now.entry().identity();
        boolean isMissing = identity != null
                && identity.cluster().equals(clusterId)
                && now.backups().stream()
                        .noneMatch(backup -> backup.clusterId().equals(clusterId) && backup.asOf() >= reached);
        return isMissing ? lossThrough(clusterId, reached) : Optional.empty();
    }

    /** The same for one who knows that the collection lacks a time which it has had. */
    public Optional<String> lossThrough(String clusterId, long reached) {
        return inventory.notes().givenUpThrough(clusterId) >= reached
                ? Optional.empty()
                : Optional.of("the collection has lost its newest backups, which reached "
                        + RestorableTimes.describe(reached)
                        + ", or is an older copy. Check that the right share is mounted, or replace them from a copy");
    }

    /** Of a reading of the newest state, which is as of that time. */
    public static ArchiveException refusal(String loss, long left) {
        return ArchiveException.refused(loss + ". To restore the newest state that is left, add --as-of " + left);
    }

    private long noted(String clusterId) {
        Note note = Downloads.present(
                Layout.REACHED, () -> CheckedJson.read(inventory.destination(), Layout.REACHED, FORMAT, Note.class));
        return note != null && note.clusterId().equals(clusterId) ? note.asOf() : 0;
    }

    /** A standby renews its hold, and so brings it back to a share that has gone back as a whole. */
    private long held(String clusterId) {
        return new ReaderHolds(inventory.destination())
                .live(Long.MIN_VALUE).stream()
                        .filter(hold -> hold.clusterId().equals(clusterId))
                        .mapToLong(ReaderHolds.Hold::from)
                        .max()
                        .orElse(0);
    }

    /** A trace that is damaged, or closed to this reader, must not stop a restore. */
    private static long unlessSpoilt(LongSupplier trace) {
        try {
            return trace.getAsLong();
        } catch (ArchiveException failure) {
            if (failure.isRetryable()) {
                throw failure;
            }
            return 0;
        }
    }
}
