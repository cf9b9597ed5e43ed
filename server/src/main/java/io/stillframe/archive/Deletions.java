package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.BeyondTheLog;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Descent;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Tenure;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Eraser;
import io.stillframe.archive.prune.Evidence;
import io.stillframe.archive.prune.FoldedRounds;
import io.stillframe.archive.prune.NamedDeletion;
import io.stillframe.archive.prune.Past;
import io.stillframe.archive.prune.Pins;
import io.stillframe.archive.prune.Pruner;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.archive.prune.Surplus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Every way in which backups and their files leave a collection. The rules of {@link Archive} apply. */
public final class Deletions {
    private final Archive archive;
    private final Destination destination;
    private final Keyring keys;
    private final Inventory inventory;
    private final DataFiles files;
    private final ReaderHolds holds;
    private final Eraser eraser;
    private final DroppedWrites droppedWrites;

    /** The time up to which the last complete pass has folded, or 0. */
    private volatile long foldedBy;

    Deletions(
            Archive archive,
            Destination destination,
            Keyring keys,
            Inventory inventory,
            DataFiles files,
            ReaderHolds holds,
            Eraser eraser) {
        this.archive = archive;
        this.destination = destination;
        this.keys = keys;
        this.inventory = inventory;
        this.files = files;
        this.holds = holds;
        this.eraser = eraser;
        droppedWrites = new DroppedWrites(archive);
    }

    /** Deletes the cluster's backups that nothing needs, and returns their ids. The newest state always stays. */
    public List<String> prune(Retention retention, Evidence evidence, Sanction sanction) {
        return pruner().prune(retention, evidence, sanction);
    }

    /** Why pruning leaves backups that the retention would let go if it kept only what follows the time. */
    public Optional<Surplus> surplus(Retention retention, long before) {
        return pruner().surplus(inventory.view(Scope.ALL), retention, before);
    }

    /** Once this returns, no deletion that has been chosen takes effect, unless it has already. */
    public void shutOutEarlierChoices() {
        inventory.fence();
    }

    /** What the backups say of the history of a cluster that has this configuration now. */
    public Past pastOf(String clusterId, @Nullable Configuration present) {
        return pastOf(clusterId, present, inventory.view(Scope.ALL));
    }

    /** The same by this view of all backups. */
    public Past pastOf(String clusterId, @Nullable Configuration present, View all) {
        List<Past.Turn> turns = new ArrayList<>();
        for (Tenure tenure : new Descent(all, clusterId, present).tenures()) {
            List<BackupSummary> made =
                    all.snapshot().backups().stream().filter(tenure::made).toList();
            SortedSet<Long> times = made.stream()
                    .filter(backup -> !RoundId.isRound(backup.id()))
                    .map(BackupSummary::asOf)
                    .collect(Collectors.toCollection(TreeSet::new));
            boolean hasEnded = !turns.isEmpty();
            turns.add(new Past.Turn(
                    tenure,
                    hasEnded ? all.newestConfigurationAmong(tenure::made) : present,
                    hasEnded && droppedWrites.areIn(all, tenure),
                    times,
                    made.isEmpty() ? tenure.from() : made.getLast().asOf()));
        }
        Identity identity = all.snapshot().entry().identity();
        return new Past(identity == null ? null : identity.id(), turns);
    }

    public Pins pins() {
        return eraser.pins();
    }

    /** What readers have asked to be kept. The clock may be fast, so a hold ends only once some backup is later too. */
    public List<ReaderHolds.Hold> holds(long now) {
        return holds.live(Math.min(now, inventory.newestTime()));
    }

    private Pruner pruner() {
        return new Pruner(holds, eraser, archive.merges().proofs(), Ownership::mayDelete);
    }

    /** Deletes backups, unless another needs one of them or a reader {@linkplain #holds holds} one. It finishes an attempt that was interrupted. */
    public void delete(Set<String> ids, long now, Executor executor) {
        inventory.manifests().forget();
        CollectionState before = inventory.snapshot(Scope.ALL);
        Set<String> known = before.ids();
        known.addAll(before.entry().erasing());
        ids.stream().filter(id -> !known.contains(id)).sorted().findFirst().ifPresent(id -> {
            throw Manifests.noSuchBackup(id);
        });
        before.requireLog();
        pins().requireSpared(before, ids);
        eraser.eraseIfBarred(ids);
        new BeyondTheLog(destination, inventory).requireNoneNeeds(ids);
        NamedDeletion deletion = new NamedDeletion(holds, eraser, ids, Math.min(now, before.newestTime()));
        readingBackHere(executor, evidence -> {
            deletion.run(evidence);
            return ids;
        });
    }

    /** Tries a deletion until it has all the evidence that it wants, which this process reads. */
    public <T> T readingBackHere(Executor executor, Function<Evidence, T> deletion) {
        Set<String> read = new HashSet<>();
        while (true) {
            Evidence evidence = new Evidence(read);
            T deleted = deletion.apply(evidence);
            if (evidence.wanted().isEmpty()) {
                return deleted;
            }
            for (String id : evidence.wanted()) {
                ReadBack reading = readBack(id);
                Evidence.require(id, () -> reading.checkAll(executor));
            }
            read.addAll(evidence.wanted());
        }
    }

    public ReadBack readBack(String id) {
        Manifest backup = inventory.manifests().get(id);
        ChainOutline alone = new ChainOutline(List.of(inventory.manifests().summaryOf(backup)), backup.asOf());
        return new ReadBack(archive.merges(), files.forChecking(backup), new Chain(alone, _ -> backup));
    }

    /**
     * Deletes the rounds of continuous backup that wider backups, which end by the time, have replaced. Once that has been
     * done for the whole collection, asking again costs only what is recent.
     */
    public List<String> deleteFoldedRounds(String clusterId, long endedBy, Evidence evidence) {
        boolean mayDelete = Ownership.mayDelete(inventory.head(), clusterId);
        List<String> folded = !mayDelete
                ? List.of()
                : new FoldedRounds(destination, keys, holds, eraser, Ownership::mayDelete)
                        .delete(clusterId, Math.max(0, foldedBy - Scope.RECENT_NANOS), endedBy, evidence);
        if (mayDelete && evidence.wanted().isEmpty()) {
            foldedBy = endedBy;
        }
        return folded;
    }

    /** Deletes the files of backups whose deletion was cut short. */
    public void finishDeleting() {
        eraser.finishDeleting();
    }

    /** Once no plain backup is left in the cluster's encrypted collection, deletes the plain files of unfinished ones. */
    public void deletePlainLeftovers(String clusterId) {
        if (keys.givenId() != null
                && archive.ownership().hasGivenKey()
                && Ownership.mayDelete(inventory.head(), clusterId)) {
            new PlainLeftovers(destination, eraser).delete(archive::contents);
        }
    }

    /** Deletes a complete backup's files that its manifest does not name, and counts them. */
    public int removeLeftovers(String backupId) {
        return eraser.removeLeftovers(backupId);
    }

    /** Deletes the files of a job that has failed or was cancelled, and counts them. */
    public int discard(String backupId) {
        return eraser.discard(backupId);
    }

    /** The same for those of the chosen ids that have no manifest, if the cluster may delete here. */
    public void discardUnfinished(String clusterId, Predicate<String> chosen) {
        if (Ownership.mayDelete(inventory.head(), clusterId)) {
            unfinished().stream()
                    .filter(chosen.and(id -> !eraser.hasManifestThatCounts(id)))
                    .forEach(eraser::discard);
        }
    }

    /** Deletes data without a manifest on an operator's word. If its job still runs, that job fails. */
    public void deleteUnfinished(String backupId) {
        eraser.eraseUnfinished(backupId);
        if (MergeId.isMerged(backupId)) {
            archive.merges().forget(backupId);
        }
    }

    /** Ids with files that are not listed: running and failed jobs, of any cluster, and backups half pruned. */
    public List<String> unfinished() {
        return eraser.unfinished();
    }

    /** Why deleting backups frees no space here, and the remedy; null if it does. Ask after reading something. */
    public @Nullable String whyDeletesFreeNothing() {
        return destination.whyDeletesFreeNothing();
    }

    /**
     * What the store's own rules do to backups that are needed, and the remedy; null if nothing.
     *
     * @param keepNanos for how long backups are kept. If that is 0 they pile up, and only the newest chain counts
     */
    public @Nullable String whyFilesMayBeLost(Contents contents, long keepNanos, long now) {
        List<Long> fulls = contents.backups().stream()
                .filter(full -> full.startsChain() && !full.borrows())
                .map(BackupSummary::asOf)
                .toList();
        long oldestNeeded = fulls.isEmpty() ? now : keepNanos > 0 ? fulls.getFirst() : fulls.getLast();
        return destination.whyFilesMayBeLost(Duration.ofNanos(Math.max(keepNanos, now - oldestNeeded)));
    }
}
