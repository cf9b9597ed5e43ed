package io.stillframe.archive.prune;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.MergeProofs;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Eraser.Deletion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the backups that have aged out. They are the only way back if the full that replaces them is damaged, so they
 * go only once all of that has been read back. A merged full must also have been proved. See journal/safe-deletion.md.
 */
public record Pruner(
        ReaderHolds holds, Eraser eraser, MergeProofs proofs, BiPredicate<CollectionState, String> mayDelete) {
    public List<String> prune(Retention retention, Evidence evidence, Sanction sanction) {
        Map<String, Boolean> locked = new HashMap<>();
        Map<String, Boolean> trusted = new HashMap<>();
        return eraser.delete(
                evidence,
                sanction,
                view -> choose(
                        view,
                        retention,
                        evidence,
                        id -> locked.computeIfAbsent(id, _ -> eraser.whyLocked(id) != null),
                        full -> trusted.computeIfAbsent(full.id(), proofs::isTrusted)));
    }

    /** Everything from the newest usable full backup at or before the oldest time that anybody needs stays. */
    private Deletion choose(
            View view,
            Retention retention,
            Evidence evidence,
            Predicate<String> isLocked,
            Predicate<BackupSummary> isTrusted) {
        // One that cannot be read stays. From the base's time on, it needs nothing that the base replaces.
        Contents contents = view.contents();
        if (!mayDelete.test(view.snapshot(), retention.clusterId())
                || !Collections.disjoint(contents.damaged().keySet(), retention.inUse())) {
            return Deletion.NONE;
        }
        KeptBackups kept = keptIn(view, retention, usable(isTrusted));
        HeldTimes held = heldIn(view, retention);
        return retention.clusters().stream()
                .map(clusterId -> chooseOf(clusterId, view, retention, kept, held, evidence, isLocked, isTrusted))
                .filter(deletion -> !deletion.ids().isEmpty())
                .findFirst()
                .orElse(Deletion.NONE);
    }

    private Deletion chooseOf(
            String clusterId,
            View view,
            Retention retention,
            KeptBackups kept,
            HeldTimes held,
            Evidence evidence,
            Predicate<String> isLocked,
            Predicate<BackupSummary> isTrusted) {
        Contents contents = view.contents();
        RestorableTimes all = new RestorableTimes(contents.backups());
        List<BackupSummary> ofCluster = all.backupsOf(clusterId);
        long keepFrom = oldestNeeded(held.oldest(clusterId), ofCluster, retention);
        // A reader needs the very full that it chose, even beside another of the same moment.
        Set<String> read = held.fullsOf(ofCluster);
        Predicate<String> mayGo = id -> !kept.has(id) && !read.contains(id);
        Set<String> leaving = view.leaving();
        List<BackupSummary> aged = fullsThatMayReplace(clusterId, all, retention)
                .filter(full -> full.asOf() <= keepFrom && !leaving.contains(full.id()))
                .toList();
        Predicate<BackupSummary> isUsable = usable(isTrusted);
        Function<BackupSummary, Deletion> freedBy = full -> unlocked(
                full,
                replacedBy(full, ofCluster, contents.mayHeal(), retention).stream()
                        .filter(mayGo)
                        .toList(),
                ofCluster,
                isLocked,
                isUsable);
        BackupSummary base = baseAmong(
                aged, full -> isUsable.test(full) && !freedBy.apply(full).ids().isEmpty(), evidence);
        if (base != null) {
            Deletion freed = freedBy.apply(base);
            Set<BackupSummary> heirs = new LinkedHashSet<>(freed.inFavourOf());
            heirs.addAll(kept.heirsOf(Set.copyOf(freed.ids()), base));
            return new Deletion(freed.ids(), freed.keptFrom(), heirs);
        }
        List<String> spare = spareMerges(
                        aged.stream()
                                .filter(full -> full.clusterId().equals(clusterId))
                                .toList(),
                        view,
                        retention,
                        isTrusted)
                .filter(mayGo.and(isLocked.negate()))
                .toList();
        return new Deletion(spare, List.of());
    }

    /** The cluster's fulls and the owner's, newest first. */
    public static Stream<BackupSummary> fullsThatMayReplace(
            String clusterId, RestorableTimes all, Retention retention) {
        return all.all().reversed().stream()
                .filter(full -> full.startsChain()
                        && (full.clusterId().equals(clusterId)
                                || full.clusterId().equals(retention.clusterId())));
    }

    /** Empty also while a full is being read back, and if that has failed, which the reading reports. */
    public Optional<Surplus> surplus(View view, Retention retention, long before) {
        List<BackupSummary> ofCluster = new RestorableTimes(view.contents().backups()).backupsOf(retention.clusterId());
        Predicate<BackupSummary> isUsable = usable(full -> proofs.isTrusted(full.id()));
        KeptBackups kept = keptIn(view, retention, isUsable);
        Function<BackupSummary, List<BackupSummary>> leftBefore = base -> {
            Set<String> replaced =
                    new HashSet<>(replacedBy(base, ofCluster, view.contents().mayHeal(), retention));
            replaced.addAll(retention.inUse());
            return ofCluster.stream()
                    .filter(backup -> backup.asOf() < Math.min(base.asOf(), before))
                    .filter(backup -> replaced.contains(backup.id()) && !kept.has(backup.id()))
                    .toList();
        };
        // Pruning goes on round a locked backup, so no later full need be as old.
        return newestFullBy(before, ofCluster)
                .flatMap(base -> delayed(leftBefore.apply(base), base, view, retention, isUsable))
                .or(() -> newestFullBy(retention.keepFrom(), ofCluster)
                        .map(leftBefore)
                        .flatMap(this::locked))
                .or(() -> newestFullBy(before, ofCluster).flatMap(base -> spared(base, view, retention, isUsable)));
    }

    /** The cluster's own, from an earlier turn as the source. An operator who lowers the retention expects them to go. */
    private Optional<Surplus> spared(
            BackupSummary base, View view, Retention retention, Predicate<BackupSummary> isUsable) {
        List<BackupSummary> aged = view.contents().backups().stream()
                .filter(backup -> backup.clusterId().equals(retention.clusterId()) && backup.asOf() < base.asOf())
                .filter(backup -> retention.spared().stream().anyMatch(tenure -> tenure.made(backup)))
                .toList();
        if (aged.isEmpty()) {
            return Optional.empty();
        }
        KeptBackups keptAnyway = keptIn(view, retention.sparing(List.of()), isUsable);
        return aged.stream()
                .filter(backup -> !keptAnyway.has(backup.id()))
                .findFirst()
                .map(oldest -> new Surplus(
                        oldest.asOf(),
                        "they are from before a failover or switchover, and have writes that were dropped then, or had another"
                                + " schedule or a longer retention. Pin them, or remove them with `backup delete`"));
    }

    private static Optional<BackupSummary> newestFullBy(long time, List<BackupSummary> oldestFirst) {
        return oldestFirst.reversed().stream()
                .filter(full -> full.asOf() <= time && isWhole(full))
                .findFirst();
    }

    private Optional<Surplus> delayed(
            List<BackupSummary> left,
            BackupSummary base,
            View view,
            Retention retention,
            Predicate<BackupSummary> isUsable) {
        if (left.isEmpty()) {
            return Optional.empty();
        }
        long since = left.getFirst().asOf();
        Optional<ReaderHolds.Hold> hold =
                heldIn(view, retention).oldest(retention.clusterId()).filter(oldest -> oldest.from() < base.asOf());
        if (hold.isPresent()) {
            return Optional.of(new Surplus(since, Surplus.heldBy(hold.get())));
        }
        if (retention.keepFrom() < base.asOf()
                || left.stream().map(BackupSummary::id).anyMatch(retention.inUse()::contains)) {
            return Optional.of(new Surplus(
                    since,
                    "an unfinished job, or a round that is not folded, needs them. See `job list`, and resume or cancel"
                            + " what is paused"));
        }
        return isUsable.test(base)
                ? Optional.empty()
                : Optional.of(new Surplus(
                        since,
                        "the full that would replace them, " + base.id()
                                + (base.mayLackKeys() ? ", may lack keys" : ", is merged and has not been proved")
                                + ". A full from `backup create` replaces them once it is as old as --keep"));
    }

    /** The newest of a chain is the one whose lock keeps the rest. */
    private Optional<Surplus> locked(List<BackupSummary> left) {
        return left.reversed().stream()
                .flatMap(backup -> Stream.ofNullable(eraser.whyLocked(backup.id()))
                        .map(lock -> new Surplus(
                                left.getFirst().asOf(),
                                "the store has locked backup " + backup.id() + ": " + lock
                                        + ". If that is meant, pin it or raise --keep")))
                .findFirst();
    }

    public static Predicate<BackupSummary> usable(Predicate<BackupSummary> isTrusted) {
        return full -> isWhole(full) && !full.mayLackKeys() && isTrusted.test(full);
    }

    private KeptBackups keptIn(View view, Retention retention, Predicate<BackupSummary> isUsable) {
        Set<String> pinned = eraser.pins().ids(view.snapshot());
        return new KeptBackups(
                Stream.concat(view.contents().backups().stream(), view.hidden().values().stream())
                        .sorted(BackupSummary.OLDEST_FIRST)
                        .toList(),
                pinned,
                retention,
                backup -> view.isFit(backup, Purpose.INHERITING),
                isUsable);
    }

    /**
     * A proof may take weeks, and each night's full would pile up meanwhile. An unproved one that no kept moment starts
     * from holds nothing that a trusted full and its incrementals do not.
     *
     * @param fulls one cluster's aged ones, newest first
     */
    private static Stream<String> spareMerges(
            List<BackupSummary> fulls, View view, Retention retention, Predicate<BackupSummary> isTrusted) {

        Set<String> unproved = fulls.stream()
                .filter(full -> !full.borrows() && !isTrusted.test(full))
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
        if (unproved.isEmpty()) {
            return Stream.of();
        }
        RestorableTimes rest = view.dependable().without(unproved);
        return fulls.stream()
                .skip(1)
                .filter(full -> unproved.contains(full.id()) && rest.reaches(full))
                .map(BackupSummary::id)
                .filter(id -> !retention.inUse().contains(id) && !id.equals(retention.beingProved()));
    }

    /** The test may cost a pass over the backups, so it is put to as few as can be. */
    public static @Nullable BackupSummary baseAmong(
            List<BackupSummary> newestFirst, Predicate<BackupSummary> replacesSome, Evidence evidence) {
        List<BackupSummary> fulls = newestFirst.stream().filter(Pruner::isWhole).toList();
        evidence.askFor(fulls.stream().filter(replacesSome).limit(1).toList());
        // A newer full may have come of age while this one was being read, and so on for ever.
        return fulls.stream()
                .filter(evidence::has)
                .filter(replacesSome)
                .findFirst()
                .orElse(null);
    }

    static boolean isWhole(BackupSummary backup) {
        return backup.startsChain()
                && !backup.borrows()
                && backup.restoreOfAllKeysAt(backup.asOf()).isEmpty();
    }

    /**
     * Leaves out each backup that the store has locked, and all before it back to a usable full. If older ones go, the locked
     * backup loses its way round that full. So they go in favour of that one too.
     */
    private static Deletion unlocked(
            BackupSummary base,
            List<String> ids,
            List<BackupSummary> ofCluster,
            Predicate<String> isLocked,
            Predicate<BackupSummary> isUsable) {
        Set<String> replaced = Set.copyOf(ids);
        Set<String> free = new LinkedHashSet<>();
        List<BackupSummary> locked = new ArrayList<>();
        Set<BackupSummary> heirs = new LinkedHashSet<>(List.of(base));
        BackupSummary nextFull = base;
        BackupSummary lacksItsFull = null;
        for (BackupSummary backup : ofCluster.reversed()) {
            if (lacksItsFull == null && replaced.contains(backup.id())) {
                if (isLocked.test(backup.id())) {
                    lacksItsFull = backup;
                    locked.add(backup);
                } else {
                    free.add(backup.id());
                    heirs.add(nextFull);
                }
            }
            if (lacksItsFull != null && backup.encrypted() == lacksItsFull.encrypted() && isUsable.test(backup)) {
                // A locked full builds on nothing, and its damage must not stop all pruning.
                nextFull = backup.equals(lacksItsFull) ? base : backup;
                lacksItsFull = null;
            }
        }
        if (!locked.isEmpty() && !free.isEmpty()) {
            // One that followed rounds builds on the incremental that has replaced them, which ends after it.
            new RestorableTimes(ofCluster)
                    .only(backup -> !backup.startsChain() || !free.contains(backup.id()))
                    .linksTo(locked)
                    .forEach(link -> free.remove(link.id()));
        }
        return new Deletion(List.copyOf(free), base.asOf(), heirs);
    }

    /**
     * Newest first, so that no remaining incremental is ever without the backups it follows. No plain one can follow an
     * encrypted base, so that replaces the plain backups only once it is past them all. Nor can any follow a successor's, so the
     * chains to its time and to later ones stay.
     */
    public static List<String> replacedBy(
            BackupSummary base, List<BackupSummary> ofCluster, boolean someUnreadable, Retention retention) {
        boolean outlivesPlain = base.encrypted()
                && !someUnreadable
                && ofCluster.stream().allMatch(backup -> backup.encrypted() || backup.asOf() <= base.asOf());
        Set<BackupSummary> needed = neededBeside(base, ofCluster);
        return ofCluster.reversed().stream()
                .filter(backup -> backup.encrypted() == base.encrypted() || outlivesPlain)
                .filter(backup -> !needed.contains(backup))
                .filter(backup -> backup.asOf() <= base.asOf() && !backup.equals(base))
                .map(BackupSummary::id)
                .filter(id -> !retention.inUse().contains(id))
                .toList();
    }

    private static Set<BackupSummary> neededBeside(BackupSummary base, List<BackupSummary> ofCluster) {
        if (ofCluster.isEmpty() || ofCluster.getFirst().clusterId().equals(base.clusterId())) {
            return Set.of();
        }
        RestorableTimes own = new RestorableTimes(ofCluster);
        List<BackupSummary> later =
                ofCluster.stream().filter(backup -> backup.asOf() > base.asOf()).toList();
        Set<BackupSummary> needed = own.linksTo(later);
        ChainOutline toBase =
                later.isEmpty() ? null : own.chainTo(later.getFirst().clusterId(), base.encrypted(), base.asOf());
        needed.addAll(toBase == null ? List.of() : toBase.backups());
        return needed;
    }

    private HeldTimes heldIn(View view, Retention retention) {
        return new HeldTimes(holds.live(retention.now()), view.snapshot().backups());
    }

    private static long oldestNeeded(
            Optional<ReaderHolds.Hold> hold, List<BackupSummary> ofCluster, Retention retention) {
        long held = hold.map(ReaderHolds.Hold::from).orElse(Long.MAX_VALUE);
        return ofCluster.stream()
                .filter(backup -> retention.inUse().contains(backup.id()))
                .mapToLong(BackupSummary::asOf)
                .reduce(Math.min(retention.keepFrom(), held), Math::min);
    }
}
