package io.stillframe.archive;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.RoundId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which of its source's backups a copy lacks, and in which order it gets them. It leaves out what the copy would delete again. */
final class CopyPlan {
    private final List<BackupSummary> wanted;
    private final List<BackupSummary> held;
    private RestorableTimes times;

    /**
     * @param offered the source's backups that may be copied
     * @param held the copy's that are sound
     * @param isTrusted whether a full was exported, or is proved in either place
     */
    CopyPlan(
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
                Stream.concat(held.stream(), lacking.stream()).toList());
        Predicate<BackupSummary> needless =
                hasAgedOut(both, pinned, retention, isTrusted).or(backup -> isFolded(backup, both));
        wanted = lacking.stream()
                .filter(both::reaches)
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
        return backup.startsChain()
                || times.coversPartOf(backup.clusterId(), backup.encrypted(), backup.from(), backup.asOf());
    }

    private static boolean isFolded(BackupSummary backup, RestorableTimes both) {
        RoundId round = RoundId.parse(backup.id());
        List<BackupSummary> wider = round == null ? List.of() : both.replacing(round);
        return !wider.isEmpty() && wider.getFirst().encrypted() == backup.encrypted();
    }

    /** At least all that the {@link Pruner} would take. */
    private static Predicate<BackupSummary> hasAgedOut(
            RestorableTimes both, Set<String> pinned, Retention retention, Predicate<BackupSummary> isTrusted) {
        List<BackupSummary> own = both.backupsOf(retention.clusterId());
        List<BackupSummary> agedFulls = own.reversed().stream()
                .filter(full -> full.startsChain() && full.asOf() <= retention.keepFrom())
                .toList();
        if (agedFulls.isEmpty()) {
            return _ -> false;
        }
        Predicate<BackupSummary> isUsable = Pruner.usable(isTrusted);
        KeptBackups kept = new KeptBackups(own, pinned, retention, _ -> true, isUsable);
        Set<String> unproved = agedFulls.stream()
                .skip(1)
                .filter(isTrusted.negate())
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
        RestorableTimes rest = both.without(unproved);
        Set<String> replaced = agedFulls.stream()
                .filter(isUsable)
                .findFirst()
                .map(base -> Set.copyOf(Pruner.replacedBy(base, own, false, retention)))
                .orElse(Set.of());
        return backup -> !kept.has(backup.id())
                && (replaced.contains(backup.id()) || (unproved.contains(backup.id()) && rest.reaches(backup)));
    }
}
