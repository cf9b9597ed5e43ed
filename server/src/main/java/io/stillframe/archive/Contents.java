package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a collection's manifests say.
 *
 * @param backups the complete backups, by rising {@code asOf}
 * @param damaged what is wrong with each manifest that cannot be read, by its backup's id
 * @param unreadable the ids of those that the store failed to read, and that may be sound
 */
public record Contents(List<Manifest> backups, NavigableMap<String, String> damaged, Set<String> unreadable) {
    private static final String MAY_BE_DAMAGED = "the newest backup may be one that cannot be read. ";

    /** The periods, with both ends, in which every moment can be restored, as far as that shows without a key. */
    public List<Period> restorable() {
        return new RestorableTimes(backups).restorable(null);
    }

    /** The backups that hold nothing, since another shows that their cluster had yet to be restored. */
    public List<Manifest> beforeRecovery() {
        return new RestorableTimes(backups).beforeRecovery();
    }

    /** The time of the cluster's newest backup, or 0. */
    public long newestAsOf(String clusterId) {
        List<Manifest> own = new RestorableTimes(backups).backupsOf(clusterId);
        return own.isEmpty() ? 0 : own.getLast().asOf();
    }

    /** Why one who has the cluster's state at this time, and finds no later backup of it, may still lack saved writes. */
    Optional<String> doubtAboutNewest(String clusterId, long reached, ToLongFunction<String> timeOfDamaged) {
        if (newestAsOf(clusterId) < reached) {
            return Optional.of("the collection no longer has the backups up to " + RestorableTimes.describe(reached)
                    + ". Check that its share is mounted");
        }
        Manifest newest = backups.getLast();
        if (!newest.clusterId().equals(clusterId)) {
            return Optional.of(
                    "cluster " + newest.clusterId() + " has taken the collection over, and has later backups");
        }
        try {
            return damagedAfter(newest, timeOfDamaged).map(id -> MAY_BE_DAMAGED + damaged.get(id));
        } catch (ArchiveException unlisted) {
            return Optional.of(Futures.messageOf(unlisted));
        }
    }

    /** The backups that give the state at a time or, given none, the newest state; of any cluster, given none. */
    Chain chain(@Nullable Long asOf, @Nullable String clusterId, Keyring keys, ToLongFunction<String> timeOfDamaged) {
        RestorableTimes timeline = new RestorableTimes(backups);
        Chain chain;
        try {
            RestorableTimes chosen = clusterId == null ? timeline : timeline.of(clusterId.strip());
            chain = asOf == null ? chosen.newest(keys) : chosen.at(asOf, keys);
        } catch (ArchiveException refusal) {
            throw damaged.isEmpty() ? refusal : besides(refusal.getMessage() + ". ", damaged.lastKey());
        }
        if (asOf == null) {
            damagedAfter(chain.backups().getLast(), timeOfDamaged).ifPresent(id -> {
                throw besides(
                        MAY_BE_DAMAGED + "Choose a time with --as-of, such as " + chain.asOf()
                                + ", the newest of the others. ",
                        id);
            });
        }
        return chain;
    }

    boolean mayHeal() {
        return !unreadable.isEmpty();
    }

    Contents plus(Contents other) {
        NavigableMap<String, String> both = new TreeMap<>(damaged);
        both.putAll(other.damaged);
        return new Contents(
                Stream.concat(backups.stream(), other.backups.stream())
                        .sorted(Manifests.OLDEST_FIRST)
                        .toList(),
                both,
                Stream.concat(unreadable.stream(), other.unreadable.stream())
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    /** A damaged manifest that may be newer than the backup. A job that was started earlier may have waited for its time, so only a time that is known can clear it. */
    private Optional<String> damagedAfter(Manifest backup, ToLongFunction<String> timeOfDamaged) {
        return damaged.keySet().stream()
                .filter(id -> !backup.isLaterThan(id) || timeOfDamaged.applyAsLong(id) > backup.asOf())
                .findFirst();
    }

    private ArchiveException besides(String refusal, String damagedId) {
        return new ArchiveException(refusal + damaged.get(damagedId), mayHeal(), null);
    }
}
