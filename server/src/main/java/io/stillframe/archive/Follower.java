package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.inventory.BeyondTheLog;
import io.stillframe.archive.inventory.ChainChooser;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Descent;
import io.stillframe.archive.inventory.Handover;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.read.LiveKeys;
import io.stillframe.archive.read.ReadAheadShares;
import io.stillframe.archive.read.SharedReads;
import io.stillframe.history.Branches;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a collection for one who has a cluster's state at some time, and keeps up with its backups. The rules of {@link Archive} apply. */
public final class Follower {
    private final Archive archive;
    private final Keyring keys;
    private final Inventory inventory;
    private final ChainChooser judge;
    private final DataFiles files;
    private final SharedReads sharedReads;

    Follower(Archive archive, ChainChooser judge, DataFiles files, SharedReads sharedReads) {
        this.archive = archive;
        this.inventory = judge.inventory();
        this.keys = inventory.keys();
        this.judge = judge;
        this.files = files;
        this.sharedReads = sharedReads;
    }

    /**
     * What a follower of the cluster needs to know that has its state at a time. It may ask every second, since only new
     * manifests are read.
     *
     * @param doubt see {@link Contents#doubtAboutNewest}
     * @param changedHands whether another cluster owns the collection, or has since that time
     */
    public record Latest(long asOf, Optional<String> doubt, boolean changedHands) {}

    /**
     * What a follower looks for.
     *
     * @param reached the time of its state
     * @param quick as for {@link #latest}
     * @param acceptsIncomplete whether backups that may lack keys will do
     * @param avoided the backups that have failed it. Those that are noted as damaged are avoided too. Null to avoid neither
     */
    public record Search(
            String clusterId,
            long reached,
            boolean quick,
            boolean acceptsIncomplete,
            @Nullable Set<String> avoided) {
        public Search accepting(boolean incomplete) {
            return new Search(clusterId, reached, quick, incomplete, avoided);
        }

        public Search avoidingNone() {
            return new Search(clusterId, reached, quick, acceptsIncomplete, null);
        }

        private Purpose purposeIn(View view) {
            Purpose purpose = acceptsIncomplete ? Purpose.RESTORING : Purpose.FOLLOWING;
            if (avoided == null) {
                return purpose.tolerating(Standing.DAMAGED_DATA);
            }
            view.knowingDamaged(avoided);
            return purpose;
        }
    }

    /**
     * If quick, it goes by the log alone. It then misses backups {@linkplain BeyondTheLog beyond that}, and may miss a
     * damaged one whose job was overtaken before there was a log.
     */
    public Latest latest(String clusterId, long reached, boolean quick) {
        View view = judge(quick).view(archive.chainsFrom(clusterId, reached));
        Contents contents = view.contents();
        Identity identity = view.snapshot().entry().identity();
        boolean owns = identity != null && identity.cluster().equals(clusterId);
        return new Latest(
                contents.newestAsOf(clusterId),
                contents.doubtAboutNewest(clusterId, reached, owns, view.mayBeLater(quick)),
                !owns
                        || contents.backups().stream()
                                .anyMatch(backup -> backup.borrows()
                                        && backup.clusterId().equals(clusterId)
                                        && backup.asOf() > reached));
    }

    /** The number of the log's newest entry, or 0 without a log. */
    public long logNumber() {
        return inventory.log().newestNumber();
    }

    /** Far cheaper than {@link #latest}, and blind to all but the log's next entry, such as to a collection that is gone. */
    public boolean logGoesOnAfter(long number) {
        return inventory.log().hasEntryAfter(number);
    }

    /**
     * The incrementals that lead on: the first few, and as many more as it takes to reach a time. The first may start before
     * the follower's time. Null if none does.
     */
    public @Nullable Chain following(Search search, int count, long leastAsOf) {
        return judge(search.quick()).chain(archive.chainsFrom(search.clusterId(), search.reached()), view -> {
            ChainOutline all = view.fitFor(search.purposeIn(view)).following(search.clusterId(), search.reached());
            return all == null ? null : all.start(count, leastAsOf);
        });
    }

    /** The same up to the first that lacks a file, as the newest do in a copy of a bucket. The very first always stays. */
    public Chain withTheirFiles(Chain incrementals) {
        int count = incrementals.ids().size() == 1
                ? 1
                : archive.states()
                        .firstLackingFiles(incrementals.backups(), Span.ALL)
                        .map(id -> Math.max(1, incrementals.ids().indexOf(id)))
                        .orElse(incrementals.ids().size());
        return incrementals.start(count);
    }

    /**
     * A chain to a later state than the follower's, from a full that is later than a time. Null if there is none.
     *
     * @param turn 0 for the newest such full, 1 for the one before, and so on round them all. One that leads nowhere is passed over
     * @param shortest whether it ends at the first later state, or goes as far as it can
     */
    public @Nullable Chain fromFull(Search search, long fullsAfter, int turn, boolean shortest) {
        return judge(search.quick()).chain(archive.chainsFrom(search.clusterId(), fullsAfter), view -> {
            Purpose purpose = search.purposeIn(view);
            RestorableTimes fit = view.fitFor(purpose);
            List<BackupSummary> fulls = fit.backupsOf(search.clusterId()).reversed().stream()
                    .filter(full -> full.startsChain() && full.asOf() > fullsAfter)
                    .toList();
            return IntStream.range(0, fulls.size())
                    .mapToObj(index -> fulls.get((turn + index) % fulls.size()))
                    .map(full -> view.onwardFrom(full, purpose))
                    .map(route -> shortest ? route.start(1, search.reached() + 1) : route)
                    // Its keys may be the last sound copy of their time, so they never give way to older ones.
                    .filter(route -> route.asOf() > search.reached()
                            && fit.restoreOfAllKeysAt(route).isEmpty())
                    .findFirst()
                    .orElse(null);
        });
    }

    /** Refuses if the next incremental needs another key, or may lack keys. */
    public void requireNextIsOpen(Search search) {
        ChainChooser.Chosen next = judge(search.quick())
                .choose(archive.chainsFrom(search.clusterId(), search.reached()), view -> {
                    ChainOutline all = view.fitFor(Purpose.READING).following(search.clusterId(), search.reached());
                    return all == null ? null : all.start(1, 0);
                });
        if (next != null && !search.acceptsIncomplete()) {
            next.view().incomplete().requireNoneIn(next.chain());
        }
    }

    /** Refuses as a restore of the newest state would, by the manifests and the notes. */
    public void requireNewestIsOpen(Search search) {
        ChainChooser.Chosen newest = judge(search.quick())
                .require(
                        archive.chainsFrom(search.clusterId(), search.reached()),
                        view -> view.route(Purpose.READING, null, search.clusterId(), search.quick()));
        if (!search.acceptsIncomplete()) {
            newest.view().incomplete().requireNoneIn(newest.chain());
        }
    }

    /**
     * Whether the incrementals would leave a follower with writes that a repair has lost, if each of its keys is as of some
     * time in the window. The backup that brought it those may have been deleted.
     */
    public boolean keepLostWrites(Chain incrementals, Window held) {
        List<BackupSummary> links = incrementals.route().backups();
        Stream<Window> saved = incrementals.backups().stream()
                .flatMap(backup -> Stream.ofNullable(Configuration.in(backup, keys.keyOf(backup))))
                .flatMap(configuration -> configuration.lost().stream());
        if (hasTimeOfLostNodes(incrementals.backups().getLast(), held)) {
            return true;
        }
        return Stream.concat(saved, notedLosses(links.getFirst().clusterId(), held.first()))
                .distinct()
                .filter(loss -> loss.last() < incrementals.asOf())
                .anyMatch(loss -> (loss.first() <= held.last() && held.first() <= loss.last())
                        || links.stream().anyMatch(link -> loss.contains(link.asOf())));
    }

    /** The lost nodes' time may have been ahead of the repair's, and so beyond its window. Their timestamps still have their tag. */
    private boolean hasTimeOfLostNodes(Manifest later, Window held) {
        Configuration saved = Configuration.in(later, keys.keyOf(later));
        Branches branches = new Branches(later.clusterId(), saved == null ? List.of() : saved.branches());
        return LongStream.of(held.first(), held.last())
                .anyMatch(time -> branches.hasRepairBy(time) && branches.tags().isForeign(time));
    }

    /** The backups of version 0.7.0 tell of no loss. */
    private Stream<Window> notedLosses(String clusterId, long since) {
        Set<String> noted = archive.notes().read().lost().all();
        return noted.isEmpty()
                ? Stream.of()
                : inventory.snapshot(Scope.since(since)).backups().stream()
                        .filter(backup -> noted.contains(backup.id())
                                && backup.clusterId().equals(clusterId))
                        .map(backup -> new Window(backup.asOf(), backup.asOf()));
    }

    /** The next step from the cluster's history, as it was at that time, towards the owner's. Empty if that is the same, or does not come from it. */
    public Optional<Handover> handover(String clusterId, long reached) {
        View view = judge.view(Scope.ALL);
        Identity identity = view.snapshot().entry().identity();
        if (identity == null) {
            return Optional.empty();
        }
        Descent descent = new Descent(view, identity.cluster());
        return descent.handoverFrom(clusterId, reached).filter(_ -> descent.follows(clusterId));
    }

    /**
     * A chain from a full of the owner's, for a follower that has nothing which the owner lacks, and that no backup leads to the fork.
     * Null if there is none. The other parameters are as for {@link #fromFull}.
     */
    public @Nullable Chain fromOwnersFull(Search search, int turn, boolean shortest) {
        View view = judge.view(Scope.ALL);
        Identity identity = view.snapshot().entry().identity();
        if (identity == null || identity.cluster().equals(search.clusterId())) {
            return null;
        }
        Descent descent = new Descent(view, identity.cluster());
        boolean isBehind = descent.follows(search.clusterId())
                && descent.handoverFrom(search.clusterId(), search.reached())
                        .filter(next -> next.birth().asOf() >= search.reached())
                        .isPresent();
        if (!isBehind) {
            return null;
        }
        long before = descent.tenures().getFirst().from() - 1;
        Search ofOwner =
                new Search(identity.cluster(), before, search.quick(), search.acceptsIncomplete(), search.avoided());
        return fromFull(ofOwner, before, turn, shortest);
    }

    /** Refuses if the owner's newest backup needs another key, without which no {@link #handover} shows. */
    public void requireOwnerIsOpen() {
        CollectionState all = inventory.snapshot(Scope.ALL);
        Identity identity = all.entry().identity();
        all.backups().reversed().stream()
                .filter(backup -> identity != null && backup.clusterId().equals(identity.cluster()))
                .findFirst()
                .ifPresent(keys::requireOpens);
    }

    /** Whether the cluster's backups show that it wrote nothing after the first time, and up to the second. */
    public boolean wroteNothing(String clusterId, long after, long until) {
        if (after == until) {
            return true;
        }
        Chain between = judge.chain(Scope.ALL, view -> {
            List<BackupSummary> links = view.fitFor(Purpose.FOLLOWING)
                    .line(clusterId, keys.encrypts())
                    .across(after, until);
            return links.isEmpty() ? null : new ChainOutline(links, until);
        });
        return between != null && !changes(between, after, Span.ALL).hasNext();
    }

    /** Opens incrementals that {@link #following} chose earlier. */
    public Chain incrementals(List<String> ids) {
        RoundId last = RoundId.parse(ids.getLast());
        // Not the time of the newest of them, which may have replaced a round and reach further.
        Chain chain = judge.reopen(
                ids, backups -> new ChainOutline(backups, last == null ? timeOf(ids.getLast(), backups) : last.asOf()));
        // Unlike the round that it replaced, a wider backup has the half-loaded keys of a restore at the round's end.
        if (chain.backups().stream()
                .anyMatch(backup -> backup.asOf() > chain.asOf()
                        && backup.restoresAt(chain.asOf()).findAny().isPresent())) {
            throw ArchiveException.refused("backup " + ids.getLast() + " has been folded into a wider one");
        }
        return chain;
    }

    /**
     * What takes the span from its state at one backup's time to that at the end of the incrementals which follow: the
     * newest version of each key that changed, be it a delete. The rows of a restore that was running at the first time
     * count from its end, so they are changes however old their timestamps.
     */
    public VersionSource changes(Chain incrementals, long after, Span span) {
        List<Span> restored = incrementals.backups().stream()
                .flatMap(backup -> inventory.manifests().restoresAt(backup, after).stream())
                .map(RunningRestore::span)
                .toList();
        return new LiveKeys(
                files.through((section, stored) -> sharedReads.open(incrementals, section, stored)),
                incrementals,
                span,
                List.of(),
                // Shared reads mostly come from memory, and are not worth a thread.
                new LiveKeys.Fetching(
                        ReadAheadShares.bytesLeast(incrementals.backups().size()),
                        SharedReads.holdsAll(incrementals) ? Runnable::run : files.fetcher()),
                version -> version.timestamp() > after
                        || restored.stream().anyMatch(keys -> keys.contains(version.key())));
    }

    private ChainChooser judge(boolean quick) {
        return quick ? judge : judge.lookingFurther(null);
    }

    private static long timeOf(String id, List<BackupSummary> backups) {
        return backups.stream()
                .filter(backup -> backup.id().equals(id))
                .findFirst()
                .orElseThrow()
                .asOf();
    }
}
