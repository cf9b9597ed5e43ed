package io.stillframe.archive.chain;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Keyring;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection's backups, or its recent ones.
 *
 * @param backups the complete backups, by rising {@code asOf}
 * @param damaged what is wrong with each manifest that was tried and cannot be read, by its backup's id
 * @param unreadable the ids of those that the store failed to read, and that may be sound
 * @param damagedLog what is wrong with the log, if the manifests had to stand in for it
 */
public record Contents(
        List<BackupSummary> backups,
        NavigableMap<String, String> damaged,
        Set<String> unreadable,
        @Nullable String damagedLog) {
    private static final String MAY_BE_DAMAGED = "the newest backup may be one that cannot be read. ";

    public Contents(List<BackupSummary> backups, NavigableMap<String, String> damaged, Set<String> unreadable) {
        this(backups, damaged, unreadable, null);
    }

    /** The periods, with both ends, in which every moment can be restored. */
    public List<Period> restorable() {
        return new RestorableTimes(backups).restorable();
    }

    /** What an operator should mend. */
    public List<String> warnings() {
        return Stream.concat(Stream.ofNullable(damagedLog), damaged.values().stream())
                .toList();
    }

    /** The time of the cluster's newest backup, or 0. */
    public long newestAsOf(String clusterId) {
        List<BackupSummary> own = new RestorableTimes(backups).backupsOf(clusterId);
        return own.isEmpty() ? 0 : own.getLast().asOf();
    }

    /** Why one who has the cluster's state at this time, and finds no later backup of it, may still lack saved writes. A former owner's last backups may be later than the owner's first. */
    public Optional<String> doubtAboutNewest(
            String clusterId, long reached, boolean owns, BiPredicate<String, BackupSummary> mayBeLater) {
        if (newestAsOf(clusterId) == 0 && !backups.isEmpty()) {
            return Optional.of("the collection has no backups of cluster " + clusterId
                    + ". If that is the new source, run `backup create --take-over` there");
        }
        if (newestAsOf(clusterId) < reached) {
            return Optional.of("the collection no longer has the backups up to " + RestorableTimes.describe(reached)
                    + ". Check that its share is mounted");
        }
        BackupSummary newest = backups.reversed().stream()
                .filter(backup -> !owns || backup.clusterId().equals(clusterId))
                .findFirst()
                .orElseGet(backups::getLast);
        if (!newest.clusterId().equals(clusterId)) {
            return Optional.of(
                    "cluster " + newest.clusterId() + " has taken the collection over, and has later backups");
        }
        try {
            return damagedAfter(newest, mayBeLater).map(id -> MAY_BE_DAMAGED + damaged.get(id));
        } catch (ArchiveException unlisted) {
            return Optional.of(Futures.messageOf(unlisted));
        }
    }

    /** The backups that give the state at a time or, given none, the newest state; of any cluster, given none. */
    public ChainOutline chain(
            @Nullable Long asOf,
            @Nullable String clusterId,
            Keyring keys,
            BiPredicate<String, BackupSummary> mayBeLater,
            Function<ChainOutline, String> advice) {
        RestorableTimes timeline = new RestorableTimes(backups);
        ChainOutline chain;
        try {
            RestorableTimes chosen = clusterId == null ? timeline : timeline.of(clusterId.strip());
            chain = asOf == null ? chosen.newest(keys) : chosen.at(asOf, keys);
        } catch (ArchiveException refusal) {
            throw damaged.isEmpty() ? refusal : besides(refusal.getMessage() + ". ", damaged.lastKey());
        }
        if (asOf == null) {
            damagedAfter(chain.backups().getLast(), mayBeLater).ifPresent(id -> {
                throw besides(MAY_BE_DAMAGED + advice.apply(chain) + ". ", id);
            });
        }
        return chain;
    }

    /** Fails, for now, if the store could not read some manifest. */
    public void requireNoneUnreadable() {
        if (mayHeal()) {
            throw besides("", unreadable.iterator().next());
        }
    }

    public boolean mayHeal() {
        return !unreadable.isEmpty();
    }

    public Contents plus(Contents other) {
        NavigableMap<String, String> both = new TreeMap<>(damaged);
        both.putAll(other.damaged);
        return new Contents(
                Stream.concat(backups.stream(), other.backups.stream())
                        .sorted(BackupSummary.OLDEST_FIRST)
                        .toList(),
                both,
                Stream.concat(unreadable.stream(), other.unreadable.stream())
                        .collect(Collectors.toCollection(TreeSet::new)),
                damagedLog);
    }

    /** A damaged manifest that may be newer than the backup. */
    private Optional<String> damagedAfter(BackupSummary backup, BiPredicate<String, BackupSummary> mayBeLater) {
        return damaged.keySet().stream()
                .filter(id -> mayBeLater.test(id, backup))
                .findFirst();
    }

    private ArchiveException besides(String refusal, String damagedId) {
        return new ArchiveException(refusal + damaged.get(damagedId), mayHeal(), null);
    }
}
