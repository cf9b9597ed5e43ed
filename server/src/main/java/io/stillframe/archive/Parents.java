package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the backup that a new incremental follows. */
record Parents(RestorableTimes timeline, Keyring keys) {
    Manifest newest(String clusterId) {
        List<Manifest> own = timeline.backupsOf(clusterId);
        if (own.isEmpty()) {
            throw ArchiveException.refused(
                    timeline.isEmpty()
                            ? "the collection has no complete backup. Check its location, or take a full backup first"
                            : "the collection's backups are of another cluster. Take a full backup first");
        }
        Manifest parent = own.getLast();
        if (timeline.chainTo(parent) == null) {
            throw ArchiveException.refused("the collection's newest backup, " + parent.id()
                    + ", follows a gap and cannot be restored. Take a full backup first");
        }
        if (parent.keyId() == null && keys.given() != null) {
            throw ArchiveException.refused("the collection's newest backup, " + parent.id()
                    + ", is not encrypted. To start encrypting, take a full backup with the key file");
        }
        keys.requireOpens(parent);
        return parent;
    }

    /**
     * A full covers only its own moment, so following the newest backup would skip the time before each full. The new
     * incremental is to replace the rounds, so it follows one only if the history before that has gone.
     */
    Manifest beforeFirstGap(String clusterId, long oldestRetained) {
        return Stream.concat(endsWithoutRounds(clusterId), timeline.endsOfCover(clusterId).stream())
                .sorted(Manifests.OLDEST_FIRST)
                .filter(backup -> backup.asOf() >= oldestRetained && keys.opens(backup))
                .findFirst()
                .orElseGet(() -> newest(clusterId));
    }

    long endOfPlainCover(String clusterId, long oldestRetained) {
        List<Manifest> own = timeline.backupsOf(clusterId);
        if (keys.given() == null || own.isEmpty() || own.getLast().keyId() != null) {
            return 0;
        }
        return timeline.endsOfCover(clusterId).stream()
                .mapToLong(Manifest::asOf)
                .filter(asOf -> asOf >= oldestRetained)
                .min()
                .orElse(0);
    }

    /** The backups that only rounds lead on from. The way to them may have rounds that were never folded. */
    private Stream<Manifest> endsWithoutRounds(String clusterId) {
        List<Manifest> lasting = timeline.backupsOf(clusterId).stream()
                .filter(backup -> !RoundId.isRound(backup.id()))
                .toList();
        return lasting.stream()
                .filter(backup -> lasting.stream().noneMatch(other -> leadsOnFrom(backup.asOf(), other)))
                .filter(backup -> timeline.chainTo(backup) != null);
    }

    private static boolean leadsOnFrom(long timestamp, Manifest backup) {
        return backup.firstRestorable() <= timestamp && timestamp < backup.asOf();
    }
}
