package io.stillframe.archive.copy;

import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.prune.KeptBackups;
import io.stillframe.archive.prune.Pruner;
import io.stillframe.archive.prune.Retention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which of its source's backups a copy lacks, and in which order it gets them. It leaves out what the copy would delete again. */
final class MissingBackups {
    private final List<BackupSummary> wanted;
    private final List<BackupSummary> held;
    private RestorableTimes times;

    /**
     * @param offered the source's backups that may be copied
     * @param held the copy's that are sound
     * @param isTrusted whether a full was exported, or is proved in either place
     */
    MissingBackups(
            List<BackupSummary> offered,
            List<BackupSummary> held,
            Set<String> pinned,
            Retention retention,
            Predicate<BackupSummary> isTrusted) {
        this.held = new ArrayList<>(held);
        times = new RestorableTimes(held);
        Set<String> ids = held.stream().map(BackupSummary::id).collect(Collectors.toSet());
        List<BackupSummary> lacking =
                offered.stream().filter(backup -> !ids.contains(backup.id())).toList();
        RestorableTimes both = new RestorableTimes(
                        Stream.concat(held.stream(), lacking.stream()).toList())
                .backed();
        Predicate<BackupSummary> needless =
                hasAgedOut(both, pinned, retention, isTrusted).or(backup -> isFolded(backup, both));
        wanted = lacking.stream()
                .filter(backup -> backup.borrows() ? both.backs(backup) : both.reaches(backup))
                .filter(backup -> pinned.contains(backup.id()) || !needless.test(backup))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    List<BackupSummary> wanted() {
        return wanted;
    }

    /** The copy's newest moment, or 0. */
    long newest() {
        return newestIn(times);
    }

    static long newestIn(RestorableTimes times) {
        return times.all().reversed().stream()
                .filter(times::reaches)
                .mapToLong(BackupSummary::asOf)
                .findFirst()
                .orElse(0);
    }

    /**
     * Of those that the copy could list now: first what extends its newest moment, so that no full holds up the rounds;
     * then what has been begun; then the newest, which a disaster needs and the source keeps longest.
     */
    Optional<BackupSummary> next(Predicate<BackupSummary> isBegun, Predicate<BackupSummary> mayTry) {
        long newest = newest();
        return wanted.stream()
                .filter(mayTry.and(backup -> follows(backup, times)))
                .max(Comparator.comparing((BackupSummary backup) -> !backup.startsChain() && backup.asOf() > newest)
                        .thenComparing(isBegun::test)
                        .thenComparing(BackupSummary.OLDEST_FIRST));
    }

    void onListed(BackupSummary backup) {
        wanted.remove(backup);
        held.add(backup);
        times = new RestorableTimes(held);
    }

    /** Whether the backup could be restored if it were added to these. */
    static boolean follows(BackupSummary backup, RestorableTimes times) {
        return backup.borrows()
                ? times.backs(backup)
                : backup.startsChain()
                        || times.coversPartOf(backup.clusterId(), backup.encrypted(), backup.from(), backup.asOf());
    }

    private static boolean isFolded(BackupSummary backup, RestorableTimes both) {
        RoundId round = RoundId.parse(backup.id());
        List<BackupSummary> wider = round == null ? List.of() : both.replacing(round);
        return !wider.isEmpty() && wider.getFirst().encrypted() == backup.encrypted();
    }

    /** At least all that the {@link Pruner} would take. With each borrowed full that goes, more may follow. */
    private static Predicate<BackupSummary> hasAgedOut(
            RestorableTimes both, Set<String> pinned, Retention retention, Predicate<BackupSummary> isTrusted) {
        Set<String> gone = new HashSet<>();
        Predicate<BackupSummary> isUsable = Pruner.usable(isTrusted);
        boolean more = both.all().stream().anyMatch(full -> full.startsChain() && full.asOf() <= retention.keepFrom());
        while (more) {
            RestorableTimes left = both.without(gone);
            KeptBackups kept = new KeptBackups(left.all(), pinned, retention, _ -> true, isUsable);
            List<String> going = retention.clusters().stream()
                    .flatMap(clusterId -> agedOf(clusterId, left, retention, isTrusted))
                    .filter(id -> !kept.has(id))
                    .toList();
            gone.addAll(going);
            more = going.stream().anyMatch(BorrowedId::isBorrowed);
        }
        return backup -> gone.contains(backup.id());
    }

    private static Stream<String> agedOf(
            String clusterId, RestorableTimes all, Retention retention, Predicate<BackupSummary> isTrusted) {
        List<BackupSummary> agedFulls = Pruner.fullsThatMayReplace(clusterId, all, retention)
                .filter(full -> full.asOf() <= retention.keepFrom())
                .toList();
        List<BackupSummary> unproved = agedFulls.stream()
                .filter(full -> full.clusterId().equals(clusterId))
                .skip(1)
                .filter(full -> !full.borrows() && !isTrusted.test(full))
                .toList();
        RestorableTimes rest =
                all.without(unproved.stream().map(BackupSummary::id).collect(Collectors.toSet()));
        Stream<String> replaced = Stream.of(clusterId, retention.clusterId())
                .distinct()
                .flatMap(owner -> agedFulls.stream()
                        .filter(full -> full.clusterId().equals(owner))
                        .filter(Pruner.usable(isTrusted))
                        .limit(1))
                .flatMap(base -> Pruner.replacedBy(base, all.backupsOf(clusterId), false, retention).stream());
        return Stream.concat(replaced, unproved.stream().filter(rest::reaches).map(BackupSummary::id));
    }
}
