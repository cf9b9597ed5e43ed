package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.format.Window;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a collection for one who has a cluster's state at some time, and keeps up with its backups. The rules of {@link Archive} apply. */
public final class Follower {
    private final Archive archive;
    private final Keyring keys;
    private final Inventory inventory;
    private final Chooser chooser;
    private final Chooser furthestChooser;
    private final DataFiles files;
    private final SharedReads sharedReads;

    Follower(
            Archive archive,
            Keyring keys,
            Inventory inventory,
            Chooser chooser,
            Chooser furthestChooser,
            DataFiles files,
            SharedReads sharedReads) {
        this.archive = archive;
        this.keys = keys;
        this.inventory = inventory;
        this.chooser = chooser;
        this.furthestChooser = furthestChooser;
        this.files = files;
        this.sharedReads = sharedReads;
    }

    /**
     * What a follower of the cluster needs to know that has its state at a time. It may ask every second, since only new
     * manifests are read.
     *
     * @param doubt see {@link Contents#doubtAboutNewest}
     */
    public record Latest(Contents contents, Optional<String> doubt) {}

    /**
     * If quick, it goes by the log alone. It then misses backups {@linkplain BeyondTheLog beyond that}, and may miss a
     * damaged one whose job was overtaken before there was a log.
     */
    public Latest latest(String clusterId, long reached, boolean quick) {
        View view = chooser(quick).views().view(archive.chainsFrom(clusterId, reached));
        return new Latest(
                view.contents(), view.contents().doubtAboutNewest(clusterId, reached, chooser.mayBeLater(view, quick)));
    }

    /** The cluster's newest state, with as much care as {@link #latest} takes. */
    public Chain newestChain(String clusterId, boolean quick) {
        Chooser.Chosen shortest =
                chooser(quick).at(archive.chainsFrom(clusterId, Long.MAX_VALUE), null, clusterId, quick);
        DamageNotes notes = archive.notes();
        return notes.avoidLostWrites(notes.avoid(shortest, chooser(quick)), chooser(quick))
                .chain();
    }

    /**
     * What to try after a chain has failed. It takes turns with the chains from earlier fulls that are later than a time,
     * newest first. Each of those goes as far as it can.
     */
    public Chain inTurnWith(Chain newest, long fullsAfter, int turn) {
        BackupSummary base = newest.route().backups().getFirst();
        LostWrites lost = archive.notes().lostWrites();
        Chooser.Chosen chosen = chooser.choose(Scope.ALL, view -> {
            RestorableTimes timeline = view.dependable().only(keys::opens);
            IncompleteBackups incomplete = view.contents().incomplete();
            List<BackupSummary> fulls = timeline.backupsOf(base.clusterId()).reversed().stream()
                    .filter(full -> full.startsChain() && fullsAfter < full.asOf() && full.asOf() < base.asOf())
                    .toList();
            int index = turn % (fulls.size() + 1) - 1;
            if (index < 0) {
                return null;
            }
            List<BackupSummary> links = new ArrayList<>(List.of(fulls.get(index)));
            links.addAll(timeline.lineOf(base).following(links.getFirst().asOf()));
            Route route = new Route(links, links.getLast().asOf());
            boolean unfit = lost.spoil(route.ids())
                    || links.stream().anyMatch(incomplete::mayLackKeys)
                    || timeline.restoreOfAllKeysAt(route).isPresent();
            return unfit ? null : route;
        });
        return chosen == null ? newest : chosen.chain();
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
        return Stream.concat(saved, notedLosses(links.getFirst().clusterId(), held.first()))
                .distinct()
                .filter(loss -> loss.last() < incrementals.asOf())
                .anyMatch(loss -> (loss.first() <= held.last() && held.first() <= loss.last())
                        || links.stream().anyMatch(link -> loss.contains(link.asOf())));
    }

    /** The backups of version 0.7.0 tell of no loss. */
    private Stream<Window> notedLosses(String clusterId, long since) {
        Set<String> noted = archive.notes().lostWrites().all();
        return noted.isEmpty()
                ? Stream.of()
                : inventory.snapshot(Scope.since(since)).backups().stream()
                        .filter(backup -> noted.contains(backup.id())
                                && backup.clusterId().equals(clusterId))
                        .map(backup -> new Window(backup.asOf(), backup.asOf()));
    }

    /**
     * The incrementals that lead on from a time, of those that this key opens: the first few, and as many more as it takes
     * to reach another time. The first may start before it. Null if none does.
     */
    public @Nullable Chain following(String clusterId, long reached, int count, long leastAsOf, boolean quick) {
        Chooser.Chosen chosen = chooser(quick).choose(Scope.since(reached), view -> {
            Route all = new RestorableTimes(view.contents().backups())
                    .only(keys::opens)
                    .following(clusterId, reached);
            return all == null ? null : all.start(count, leastAsOf);
        });
        return chosen == null ? null : chosen.chain();
    }

    /** Opens incrementals that {@link #following} chose earlier. */
    public Chain incrementals(List<String> ids) {
        RoundId last = RoundId.parse(ids.getLast());
        // Not the time of the newest of them, which may have replaced a round and reach further.
        Chain chain = chooser.reopen(
                ids, backups -> new Route(backups, last == null ? timeOf(ids.getLast(), backups) : last.asOf()));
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

    private Chooser chooser(boolean quick) {
        return quick ? chooser : furthestChooser;
    }

    private static long timeOf(String id, List<BackupSummary> backups) {
        return backups.stream()
                .filter(backup -> backup.id().equals(id))
                .findFirst()
                .orElseThrow()
                .asOf();
    }
}
