package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.IncompleteBackups;
import io.stillframe.archive.chain.LostWrites;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Mounts;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.DamagedRecord;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.SealedFiles;
import io.stillframe.archive.inventory.ChainChooser;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.MergeProofs;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.read.Slicer;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Begins, finds and clears up after a collection's merges. See journal/merged-fulls.md.
 *
 * <p>A merge's plan is its first file and its last, so that nothing is left that no plan leads to. Its hold only spares it
 * from failing. What makes it safe is that it is listed by an entry of the log, like any backup.
 */
public final class MergedFulls {
    /** Whoever works on a merge renews its hold this often. */
    public static final Duration RENEW_EVERY = Duration.ofMinutes(10);

    /** A merge that nobody has worked on for so long is deleted. */
    private static final long HOLD_NANOS = ReaderHolds.LIFETIME.toNanos();

    private static final String PLAN_SUFFIX = ".plan";

    /**
     * A full at a time, or the way to it.
     *
     * @param merge null if the collection has that full already
     */
    public record Start(
            String id,
            String clusterId,
            long asOf,
            @Nullable Merge merge) {}

    final Archive archive;
    final Destination destination;
    final Keyring keys;
    final Inventory inventory;
    final SealedFiles sealed;
    private final ReaderHolds holds;

    MergedFulls(Archive archive, Destination destination, Keyring keys, Inventory inventory) {
        this.archive = archive;
        this.destination = destination;
        this.keys = keys;
        this.inventory = inventory;
        sealed = new SealedFiles(destination, keys);
        holds = new ReaderHolds(destination);
    }

    /** For the files through which workers and their cluster speak. An earlier key counts for nothing there. */
    public SealedFiles withPresentKey() {
        return new SealedFiles(destination, new Keyring(keys.given(), _ -> List.of()));
    }

    public MergeProofs proofs() {
        return inventory.proofs();
    }

    /**
     * Begins a merge of the owner's backups, or joins the one that has begun. Given no time, it goes on with one that was
     * given none either, or else takes the newest state.
     *
     * @param parts into how many parts, at least, the work must divide
     */
    public Start begin(@Nullable Long asOf, int parts, long now, RandomGenerator random) {
        return beginFor(null, asOf, parts, now, random);
    }

    /** The same, but given a cluster, it refuses unless that is the owner. */
    public Start beginFor(
            @Nullable String clusterId, @Nullable Long asOf, int parts, long now, RandomGenerator random) {
        return begin(clusterId, asOf, parts, now, random, MergePlan::sliceBytesFor);
    }

    /** Refuses unless the full, be it complete or being merged, holds the keys of this cluster, which owns the collection. */
    public void requireOf(String clusterId, String id, long asOf) {
        requireMayMerge(clusterId);
        String found = isListed(id, asOf)
                ? archive.manifest(id).clusterId()
                : open(id, asOf).plan().clusterId();
        if (!found.equals(clusterId)) {
            throw ArchiveException.refused("backup " + id + " is of another cluster, " + found);
        }
    }

    /** The merge that has begun for the time with this key. */
    public Merge open(String id, long asOf) {
        MergePlan plan = Downloads.present(planOf(asOf), () -> sealed.read(planOf(asOf), MergePlan.class));
        if (plan == null || !plan.id().equals(id)) {
            throw new ArchiveException("merge " + id + " has ended, or was begun with another key", true, null);
        }
        return new Merge(this, plan, archive.chain(plan.chain(), asOf));
    }

    public boolean isListed(String id, long asOf) {
        return inventory.snapshot(Scope.since(asOf)).lists(id);
    }

    /** Keeps the backups that the merge reads for another day. */
    public void renew(Merge merge, long now) {
        MergePlan plan = merge.plan();
        long from =
                Math.min(plan.asOf(), archive.manifest(plan.chain().getFirst()).asOf());
        archive.holdFor(plan.id(), plan.clusterId(), from, now, ReaderHolds.LIFETIME);
        if (!isStored(plan)) {
            clearUp(plan);
        }
    }

    /** Clears up after the merges that are complete, have been given up for a day, or can no longer be of use. */
    public void sweep(long now) {
        plans().forEach((name, plan) -> {
            if (isNeedless(plan) || (plan.startedAt() + HOLD_NANOS <= now && !isHeld(plan, now))) {
                clearUp(name, plan);
            }
        });
    }

    Start begin(@Nullable Long asked, int parts, long now, RandomGenerator random, ToLongFunction<Chain> sliceBytes) {
        return begin(null, asked, parts, now, random, sliceBytes);
    }

    private Start begin(
            @Nullable String clusterId,
            @Nullable Long asked,
            int parts,
            long now,
            RandomGenerator random,
            ToLongFunction<Chain> sliceBytes) {
        for (int attempts = 0; ; attempts++) {
            Inventory.requirePatience(attempts);
            String owner = requireMayMerge(clusterId);
            // This machine's clock may be fast, and the others' merges well under way.
            sweep(Math.min(now, inventory.newestTime()));
            Long asOf = asked != null ? asked : interruptedAt(now);
            Chain chain = asOf != null ? soundChain(asOf, owner) : newestChain(owner);
            Manifest base = chain.backups().getFirst();
            if (base.asOf() == chain.asOf() && !base.borrows()) {
                return new Start(base.id(), base.clusterId(), base.asOf(), null);
            }
            Optional<BackupSummary> existing = fullAt(
                    chain.asOf(),
                    base.clusterId(),
                    inventory.view(Scope.since(chain.asOf())).contents().backups());
            if (existing.isPresent()) {
                return new Start(existing.get().id(), base.clusterId(), chain.asOf(), null);
            }
            String name = planOf(chain.asOf());
            if (destination.read(name, 0, 1) == null) {
                List<Key> starts = MergePlan.startsOf(new LastingRead(archive, chain)
                        .withChain(used -> Slicer.bySections(
                                new DataFiles(destination, keys), used, Span.ALL, sliceBytes.applyAsLong(used))));
                sealed.putIfAbsent(
                        name,
                        new MergePlan(
                                MergeId.create(base.id(), chain.asOf(), random),
                                base.clusterId(),
                                chain.asOf(),
                                chain.ids(),
                                starts,
                                Math.max(parts, starts.size()),
                                chain.logicalBytes(),
                                asked == null,
                                now),
                        Layout.MANIFESTS);
            }
            MergePlan plan = readOrDeleteIfDamaged(name);
            // After a take-over meanwhile, the name may hold the new owner's plan.
            Merge merge = plan == null || !plan.clusterId().equals(base.clusterId()) ? null : join(plan, now);
            if (merge != null) {
                return new Start(merge.id(), base.clusterId(), merge.asOf(), merge);
            }
        }
    }

    /** Why a merge that began with the base must not be listed among these backups; null if it may. */
    static @Nullable String objection(String baseId, long asOf, List<BackupSummary> listed) {
        BackupSummary base = listed.stream()
                .filter(backup -> backup.id().equals(baseId))
                .findFirst()
                .orElse(null);
        if (base == null) {
            return "backup " + baseId + " was deleted while it was being merged";
        }
        // An exported full is the cure for an error, which a later merge of older backups would bring back.
        return listed.stream()
                .filter(full -> full.startsChain()
                        && !MergeId.isMerged(full.id())
                        && full.clusterId().equals(base.clusterId())
                        && full.encrypted() == base.encrypted())
                .filter(full -> base.asOf() < full.asOf() && full.asOf() <= asOf)
                .findFirst()
                .map(full ->
                        "the cluster has exported a newer full, " + full.id() + ", than the one that was being merged")
                .orElse(null);
    }

    /** Gives an unfinished merge up. Without the key to its plan, this only frees its inputs. */
    public void forget(String id) {
        try {
            archive.release(id);
        } catch (SetupException forbidden) {
            holds.expire(id);
            throw forbidden;
        }
        plans().forEach((name, plan) -> {
            if (plan.id().equals(id)) {
                clearUp(name, plan);
            }
        });
    }

    /**
     * The chains that give a merged full's moment without it: from the last exported full, and then from each merged one
     * since, oldest first. A later merge repeats the errors of an earlier one, so the first that can be read counts.
     */
    Iterator<ChainOutline> chainsAround(BackupSummary full) {
        View view = inventory.view(Scope.ALL);
        RestorableTimes all = view.fitFor(Purpose.KEEPING);
        Mounts.requireMounted(destination);
        RestorableTimes exported = all.only(backup -> !MergeId.isMerged(backup.id()));
        // An exported full may have cured an error of the backups before it.
        long exportedAt = exported.backupsOf(full.clusterId()).stream()
                .filter(base ->
                        base.startsChain() && base.encrypted() == full.encrypted() && base.asOf() <= full.asOf())
                .mapToLong(BackupSummary::asOf)
                .reduce(0, Math::max);
        Stream<RestorableTimes> fromMerged = all.backupsOf(full.clusterId()).stream()
                .filter(base -> MergeId.isMerged(base.id()) && exportedAt <= base.asOf() && base.asOf() < full.asOf())
                .map(base -> all.only(backup -> !backup.startsChain() || backup.equals(base)));
        LostWrites lost = view.lostWrites();
        return Stream.concat(Stream.of(exported), fromMerged)
                .flatMap(among -> Stream.ofNullable(lost.chainAround(full, among)))
                .flatMap(route -> Stream.ofNullable(route.completedBy(all::lentTo)))
                .iterator();
    }

    /** Null for a time in a gap, and for keys that were being restored, whose replicas held rows that backups leave out. */
    @Nullable
    Chain comparableChain(String clusterId, Sample sample) {
        Manifests manifests = inventory.manifests();
        Chain chain = new ChainChooser(inventory)
                .chain(
                        Scope.chainsFrom(clusterId, keys.encrypts(), sample.asOf()),
                        view -> view.dependable().chainTo(clusterId, keys.encrypts(), sample.asOf()));
        return chain == null
                        || manifests.restoresAt(chain.backups().getLast(), sample.asOf()).stream()
                                .anyMatch(restore -> restore.span().overlaps(sample.span()))
                ? null
                : chain;
    }

    boolean isMarked(String id) {
        return Downloads.expected(destination, Layout.markOf(id), 0, 1) != null;
    }

    /** The merge no longer holds its inputs, and only one who names its time goes on with it. This deletes nothing. */
    void letGo(MergePlan plan) {
        holds.expire(plan.id());
    }

    void clearUp(MergePlan plan) {
        clearUp(planOf(plan.asOf()), plan);
    }

    /** All of them or, if the backup is listed, those that it does not need. False with a key that may not delete. */
    boolean deleteFiles(String id) {
        try {
            destination.requireRightToDelete();
            // First, so that a merger who adds a file after the listing below learns that it must delete that itself.
            destination.delete(List.of(Layout.markOf(id)));
            archive.deletions().discard(id);
            return true;
        } catch (SetupException forbidden) {
            return false;
        }
    }

    private void clearUp(String name, MergePlan plan) {
        if (deleteFiles(plan.id())) {
            archive.release(plan.id());
            if (plan.equals(sealed.readIfSound(name, MergePlan.class))) {
                destination.delete(List.of(name));
            }
        } else {
            letGo(plan);
        }
    }

    private @Nullable MergePlan readOrDeleteIfDamaged(String name) {
        try {
            return sealed.read(name, MergePlan.class);
        } catch (DamagedRecord damaged) {
            destination.delete(List.of(name));
            return null;
        }
    }

    /** Null if the merge is over, or its backups have gone. */
    private @Nullable Merge join(MergePlan plan, long now) {
        Merge merge;
        try {
            merge = new Merge(this, plan, archive.chain(plan.chain(), plan.asOf()));
        } catch (ArchiveException failure) {
            if (failure.mayPass()) {
                throw failure;
            }
            clearUp(plan);
            return null;
        }
        archive.requireFitStore();
        destination.putIfAbsent(Layout.markOf(plan.id()), "merge\n".getBytes(UTF_8), Layout.MANIFESTS);
        renew(merge, now);
        // Another may have completed this merge, or an earlier one for its time, and cleared up.
        if (isNeedless(plan)) {
            clearUp(plan);
            return null;
        }
        return isMarked(plan.id()) ? merge : null;
    }

    /** Gives the cluster or, given none, the owner if there is one. */
    private @Nullable String requireMayMerge(@Nullable String clusterId) {
        CollectionState head = inventory.head();
        if (head.source() == CollectionState.Source.NO_LOG_YET) {
            throw ArchiveException.refused(
                    "the collection is still as an earlier release wrote it, and such a release would"
                            + " prune on the word of a merge. Its owner's first backup after the upgrade changes that. If no earlier"
                            + " release needs it any more, you can also run `stillframe backup reindex` on it");
        }
        Identity identity = head.entry().identity();
        if (identity == null) {
            return clusterId;
        }
        String owner = Objects.requireNonNullElse(clusterId, identity.cluster());
        archive.ownership().requireMayWrite(owner);
        return owner;
    }

    /** Nothing may be built on a backup beyond the log. Its entry may be just about to come, so the caller tries again. */
    private Chain newestChain(@Nullable String owner) {
        Chain newest = archive.chain(null, owner);
        Chain listed = soundChain(null, owner);
        if (listed.asOf() < newest.asOf()) {
            throw new ArchiveException(
                    "the log lacks the newest backup, "
                            + newest.backups().getLast().id() + ". Unless that is just being"
                            + " completed, run `backup reindex`, or name an earlier moment with --as-of",
                    true,
                    null);
        }
        return listed;
    }

    /** A merged full would pass for sound, whatever doubt there was about its inputs. */
    private Chain soundChain(@Nullable Long asOf, @Nullable String owner) {
        Archive.State state = archive.states().toBuildOn(asOf, owner);
        BackupSummary base = state.chain().route().backups().getFirst();
        if (state.mayLackKeys() || IncompleteBackups.predatesUpgrade(base)) {
            throw ArchiveException.refused(
                    "backup " + base.id() + " or one that follows it may lack keys, since it may be"
                            + " from before version 0.5.0. Take a full backup, and merge a later time");
        }
        return state.chain();
    }

    private @Nullable Long interruptedAt(long now) {
        return plans().entrySet().stream()
                .filter(stored ->
                        stored.getKey().equals(planOf(stored.getValue().asOf())))
                .map(Map.Entry::getValue)
                .filter(plan -> plan.ofNewest() && isHeld(plan, now) && !isNeedlessUpTo(Long.MAX_VALUE, plan))
                .map(MergePlan::asOf)
                .max(Long::compare)
                .orElse(null);
    }

    private boolean isNeedless(MergePlan plan) {
        return isNeedlessUpTo(plan.asOf(), plan);
    }

    /** A full that was exported up to that time counts against it. */
    private boolean isNeedlessUpTo(long time, MergePlan plan) {
        View view = inventory.view(Scope.ALL, Set.of(plan.chain().getFirst()));
        // A share that is away looks empty.
        Mounts.requireMounted(destination);
        if (view.snapshot().source() != CollectionState.Source.LOG
                || view.contents().mayHeal()) {
            return false;
        }
        Identity identity = view.snapshot().entry().identity();
        List<BackupSummary> sound = view.contents().backups();
        return (identity != null && !identity.owner().equals(plan.clusterId()))
                || fullAt(plan.asOf(), plan.clusterId(), sound).isPresent()
                || objection(plan.chain().getFirst(), time, sound) != null;
    }

    private Optional<BackupSummary> fullAt(long asOf, String clusterId, List<BackupSummary> backups) {
        return backups.stream()
                .filter(full -> full.startsChain()
                        && !full.borrows()
                        && full.asOf() == asOf
                        && full.clusterId().equals(clusterId)
                        && full.encrypted() == keys.encrypts())
                .findFirst();
    }

    private boolean isHeld(MergePlan plan, long now) {
        return holds.live(now).stream().anyMatch(hold -> hold.reader().equals(plan.id()));
    }

    private boolean isStored(MergePlan plan) {
        String name = planOf(plan.asOf());
        return plan.equals(Downloads.present(name, () -> sealed.readIfSound(name, MergePlan.class)));
    }

    /** Those that the keys open, by their files' names. */
    private Map<String, MergePlan> plans() {
        Map<String, MergePlan> plans = new TreeMap<>();
        for (String file : destination.list(Layout.MERGES)) {
            String name = Layout.MERGES + "/" + file;
            MergePlan plan = file.endsWith(PLAN_SUFFIX) ? sealed.readIfSound(name, MergePlan.class) : null;
            if (plan != null) {
                plans.put(name, plan);
            }
        }
        return plans;
    }

    private String planOf(long asOf) {
        return Layout.MERGES + "/" + asOf + "-" + Objects.requireNonNullElse(keys.givenId(), "plain") + PLAN_SUFFIX;
    }
}
