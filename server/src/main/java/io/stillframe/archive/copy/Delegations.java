package io.stillframe.archive.copy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.copy.Copier.Delegation;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.protocol.Key;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The work on large backups that a {@link Copier} has left to other machines. One of each sort is under way at a time. */
final class Delegations {
    /** Rounds are far smaller, and so never wait for a machine that is busy with a full. */
    private static final long OWN_BYTES_MAX = 128 << 20;

    private enum Sort {
        FULL,
        INCREMENTAL,
        READ_BACK
    }

    private final int helpers;
    private final Map<Sort, Delegation> underWay = new EnumMap<>(Sort.class);
    private final List<Delegation> fresh = new ArrayList<>();

    Delegations(int helpers) {
        this.helpers = helpers;
    }

    boolean isForOthers(BackupSummary backup) {
        return helpers > 0 && (backup.startsChain() || backup.storedBytes() > OWN_BYTES_MAX);
    }

    boolean mustWait(BackupSummary backup) {
        return isForOthers(backup) && underWay.containsKey(sortOf(backup));
    }

    void copy(BackupSummary backup, Archive source) {
        begin(sortOf(backup), backup, source);
    }

    /** Does nothing while another is being read back. */
    void readBack(BackupSummary backup, Archive copy) {
        if (!underWay.containsKey(Sort.READ_BACK)) {
            begin(Sort.READ_BACK, backup, copy);
        }
    }

    /** Those that the caller has not been given yet. */
    List<Delegation> takeFresh() {
        List<Delegation> taken = List.copyOf(fresh);
        fresh.clear();
        return taken;
    }

    void onEnded(Delegation delegation) {
        underWay.values().remove(delegation);
    }

    private void begin(Sort sort, BackupSummary backup, Archive holder) {
        Delegation delegation = new Delegation(
                backup.id(),
                sort == Sort.READ_BACK,
                holder.deletions().readBack(backup.id()).spans(Key.EMPTY, helpers));
        underWay.put(sort, delegation);
        fresh.add(delegation);
    }

    private static Sort sortOf(BackupSummary backup) {
        return backup.startsChain() ? Sort.FULL : Sort.INCREMENTAL;
    }
}
