package io.stillframe.archive.prune;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.prune.Tiers.Tier;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The backups that pruning leaves however old they are: the fulls of the {@link Tiers}, the pinned ones with their chains, those of spared tenures, and the chains that fulls borrow. */
public final class KeptBackups {
    /**
     * A kept full.
     *
     * @param rivals the fulls that would be kept in its place if it were damaged
     */
    private record Pick(BackupSummary full, List<BackupSummary> rivals) {}

    private final Set<String> ids = new HashSet<>();
    private final List<Pick> picks = new ArrayList<>();

    /**
     * @param listed every cluster's backups, oldest first, also those whose manifests are damaged for now
     * @param isSound whether nothing is known to be wrong with a backup
     * @param isUsable whether a full may take the place of others
     */
    public KeptBackups(
            List<BackupSummary> listed,
            Set<String> pinned,
            Retention retention,
            Predicate<BackupSummary> isSound,
            Predicate<BackupSummary> isUsable) {
        List<String> clusters = retention.clusters();
        List<BackupSummary> fulls = listed.reversed().stream()
                .filter(full -> Pruner.isWhole(full) && clusters.contains(full.clusterId()))
                .toList();
        for (Tier tier : retention.tiers().inUse()) {
            keep(tier, fulls, retention, isSound, isSound.and(isUsable));
        }
        ids.addAll(pinned);
        retention
                .spared()
                .forEach(tenure -> listed.stream().filter(tenure::made).forEach(backup -> ids.add(backup.id())));
        List<BackupSummary> chained = listed.stream()
                .filter(backup -> backup.borrows() || (pinned.contains(backup.id()) && !backup.startsChain()))
                .toList();
        if (!chained.isEmpty()) {
            RestorableTimes all = new RestorableTimes(listed);
            RestorableTimes dependable =
                    all.only(isSound.and(backup -> !backup.startsChain() || backup.borrows() || isUsable.test(backup)));
            chained.stream().flatMap(needy -> chainsOf(needy, all)).forEach(chain -> ids.addAll(chain.ids()));
            chained.stream().flatMap(needy -> chainsOf(needy, dependable)).forEach(chain -> keep(chain, all));
        }
    }

    public boolean has(String id) {
        return ids.contains(id);
    }

    /** The kept fulls before the base on whose word some of these would go. They must be read back first, as the base is. */
    List<BackupSummary> heirsOf(Set<String> going, BackupSummary base) {
        return picks.stream()
                .filter(pick -> pick.full().asOf() < base.asOf()
                        && pick.rivals().stream().map(BackupSummary::id).anyMatch(going::contains))
                .map(Pick::full)
                .distinct()
                .toList();
    }

    /**
     * If a period's newest full may be wrong, its newest dependable one stays too or, without any, its newest sound one. A
     * period with only damaged ones does not count.
     */
    private void keep(
            Tier tier,
            List<BackupSummary> newestFirst,
            Retention retention,
            Predicate<BackupSummary> isSound,
            Predicate<BackupSummary> isDependable) {
        Map<LocalDate, List<BackupSummary>> periods = newestFirst.stream()
                .collect(Collectors.groupingBy(
                        full -> tier.periodOf(full.asOf()),
                        () -> new TreeMap<>(Comparator.<LocalDate>reverseOrder()),
                        Collectors.toList()));
        int counted = 0;
        for (List<BackupSummary> fulls : periods.values()) {
            BackupSummary newest = fulls.getFirst();
            // Clocks that are ahead make up later periods, which must not push a real one out.
            if (counted >= tier.count()
                    && newest.asOf() <= retention.ago().applyAsLong(tier.lifetimeOf(newest.asOf()))) {
                return;
            }
            ids.add(newest.id());
            Optional<BackupSummary> sound = fulls.stream().filter(isSound).findFirst();
            fulls.stream().filter(isDependable).findFirst().or(() -> sound).ifPresent(full -> keep(full, fulls));
            counted += sound.isPresent() ? 1 : 0;
        }
    }

    private void keep(ChainOutline chain, RestorableTimes all) {
        ids.addAll(chain.ids());
        BackupSummary full = chain.backups().getFirst();
        ChainOutline around = all.chainAround(full);
        keep(full, around == null ? List.of() : around.backups().subList(0, 1));
    }

    private void keep(BackupSummary full, List<BackupSummary> rivals) {
        ids.add(full.id());
        picks.add(new Pick(full, rivals));
    }

    private static Stream<ChainOutline> chainsOf(BackupSummary needy, RestorableTimes among) {
        if (needy.borrows()) {
            return Stream.ofNullable(among.lentTo(needy));
        }
        return Pins.endsOf(needy, among)
                .boxed()
                .flatMap(time -> Stream.ofNullable(among.chainTo(needy.clusterId(), needy.encrypted(), time)));
    }
}
