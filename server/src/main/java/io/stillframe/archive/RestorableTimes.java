package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which times a set of backups can restore, and with which of them. Backups of two clusters never combine. */
final class RestorableTimes {
    private static final int WINDOWS_SHOWN_MAX = 5;

    /** Oldest first within each cluster. */
    private final Map<String, List<Manifest>> byCluster;

    private final List<Manifest> backups;

    RestorableTimes(List<Manifest> backups) {
        this.backups = backups.stream().sorted(Manifests.OLDEST_FIRST).toList();
        byCluster = this.backups.stream()
                .collect(Collectors.groupingBy(Manifest::clusterId, TreeMap::new, Collectors.toList()));
    }

    /** One cluster's backups alone. */
    RestorableTimes of(String clusterId) {
        newestBackup();
        if (!byCluster.containsKey(clusterId)) {
            throw ArchiveException.refused(
                    "the collection has no backup of cluster " + clusterId + ". It has those of " + clusters());
        }
        return new RestorableTimes(backupsOf(clusterId));
    }

    RestorableTimes without(Set<String> ids) {
        return new RestorableTimes(
                backups.stream().filter(backup -> !ids.contains(backup.id())).toList());
    }

    /** The chain to the newest backup. If that is cut off, an older state is not offered in its place. */
    Chain newest() {
        Manifest newest = newestBackup();
        if (byCluster.size() > 1) {
            throw ArchiveException.refused(
                    "the collection has backups of several clusters: " + clusters() + ". Choose one with --cluster");
        }
        return require(chainTo(newest), newest.asOf());
    }

    Chain at(long asOf) {
        newestBackup();
        List<Chain> chains = byCluster.values().stream()
                .map(ofCluster -> chainIn(ofCluster, asOf))
                .filter(Objects::nonNull)
                .toList();
        if (chains.size() > 1) {
            throw ArchiveException.refused("backups of several clusters cover " + describe(asOf) + ": " + clusters()
                    + ". Choose one with --cluster");
        }
        return require(chains.isEmpty() ? null : chains.getFirst(), asOf);
    }

    /** The incrementals that lead on from a time, as far as they go without a gap. Null if there is none. */
    @Nullable
    Chain following(String clusterId, long reached) {
        List<Manifest> chain = new ArrayList<>();
        Manifest next = furthestIncrementalFrom(reached, backupsOf(clusterId));
        while (next != null) {
            chain.add(next);
            next = furthestIncrementalFrom(next.asOf(), backupsOf(clusterId));
        }
        return chain.isEmpty() ? null : new Chain(chain, chain.getLast().asOf());
    }

    /** Wider backups that together hold all of the round's window. Empty if there are none. */
    List<Manifest> replacing(RoundId round) {
        Chain chain = new RestorableTimes(
                        backups.stream().filter(round::mayBeReplacedBy).toList())
                .following(round.clusterId(), round.from());
        return chain != null && chain.asOf() >= round.asOf() ? chain.backups() : List.of();
    }

    /** Whether the cluster's backups cover any moment of the window, so that an incremental of it extends a chain. */
    boolean coversPartOf(String clusterId, long from, long asOf) {
        return covered(backupsOf(clusterId)).stream()
                .anyMatch(window -> window.first() <= asOf && from <= window.last());
    }

    /** The backups after which the cluster's unbroken cover stops, oldest first. */
    List<Manifest> endsOfCover(String clusterId) {
        List<Manifest> ofCluster = backupsOf(clusterId);
        return covered(ofCluster).stream()
                .map(window -> Objects.requireNonNull(chainIn(ofCluster, window.last())))
                .map(chain -> chain.backups().getLast())
                .toList();
    }

    /** The periods, with both ends, in which every moment can be restored. */
    List<Period> restorable() {
        List<Period> periods = new ArrayList<>();
        byCluster.forEach((clusterId, ofCluster) -> restorableIn(ofCluster)
                .forEach(window -> periods.add(new Period(window.first(), window.last(), clusterId))));
        periods.sort(Comparator.comparingLong(Period::to));
        return periods;
    }

    /** The periods, without their ends, that lie between one cluster's restorable ones. */
    List<Period> gaps() {
        List<Period> gaps = new ArrayList<>();
        byCluster.forEach((clusterId, ofCluster) -> {
            List<Window> windows = restorableIn(ofCluster);
            for (int i = 1; i < windows.size(); i++) {
                gaps.add(new Period(windows.get(i - 1).last(), windows.get(i).first(), clusterId));
            }
        });
        return gaps;
    }

    boolean isEmpty() {
        return backups.isEmpty();
    }

    Manifest newestBackup() {
        if (backups.isEmpty()) {
            throw ArchiveException.refused("the collection has no complete backup. Check its location");
        }
        return backups.getLast();
    }

    List<Manifest> backupsOf(String clusterId) {
        return byCluster.getOrDefault(clusterId, List.of());
    }

    /** The backups that give the state at this one's time, or null if it follows a gap. */
    @Nullable
    Chain chainTo(Manifest backup) {
        return chainTo(backup.clusterId(), backup.asOf());
    }

    @Nullable
    Chain chainTo(String clusterId, long asOf) {
        return chainIn(backupsOf(clusterId), asOf);
    }

    /** The newest full backup that can serve is enough to try: an older one would have to pass through its time. */
    private static @Nullable Chain chainIn(List<Manifest> ofCluster, long asOf) {
        Manifest last = ofCluster.reversed().stream()
                .filter(backup -> backup.startsChain() && backup.firstRestorable() <= asOf)
                .findFirst()
                .orElse(null);
        List<Manifest> chain = new ArrayList<>();
        while (last != null) {
            chain.add(last);
            if (last.asOf() >= asOf) {
                return new Chain(chain, asOf);
            }
            last = furthestIncrementalFrom(last.asOf(), ofCluster);
        }
        return null;
    }

    private static @Nullable Manifest furthestIncrementalFrom(long reached, List<Manifest> ofCluster) {
        for (Manifest backup : ofCluster.reversed()) {
            if (!backup.startsChain() && backup.from() <= reached && reached < backup.asOf()) {
                return backup;
            }
        }
        return null;
    }

    private Chain require(@Nullable Chain chain, long asOf) {
        if (chain == null) {
            throw ArchiveException.refused("the collection cannot restore " + describe(asOf) + ": no full backup"
                    + " and unbroken run of the same cluster's incrementals reaches that time. " + coverage());
        }
        for (Manifest backup : backupsOf(chain.backups().getFirst().clusterId()).reversed()) {
            backup.restoreOfAllKeysAt(asOf).ifPresent(restore -> {
                throw ArchiveException.refused("at " + describe(asOf) + " the cluster held part of a restore."
                        + " Choose a time before " + describe(restore.first()) + " or after "
                        + describe(restore.last()));
            });
        }
        return chain;
    }

    private String clusters() {
        return byCluster.entrySet().stream()
                .map(entry -> entry.getKey() + " (up to "
                        + describe(entry.getValue().getLast().asOf()) + ", "
                        + entry.getValue().size() + " in all)")
                .collect(Collectors.joining(" and "));
    }

    private static List<Window> restorableIn(List<Manifest> ofCluster) {
        List<Window> windows = covered(ofCluster);
        for (Manifest backup : ofCluster) {
            for (RestoreNote restore : backup.restoresRunning()) {
                if (restore.leavesNoState()) {
                    windows = windows.stream()
                            .flatMap(window -> window.without(restore.first(), restore.last()))
                            .toList();
                }
            }
        }
        return windows;
    }

    private String coverage() {
        List<String> windows = byCluster.values().stream()
                .flatMap(ofCluster -> restorableIn(ofCluster).stream())
                .sorted(Comparator.comparingLong(Window::last))
                .map(window -> window.first() == window.last()
                        ? "exactly " + describe(window.last())
                        : describe(window.first()) + " to " + describe(window.last()))
                .toList();
        if (windows.isEmpty()) {
            return "It has no full backup";
        }
        int hidden = Math.max(0, windows.size() - WINDOWS_SHOWN_MAX);
        return "It covers " + (hidden == 0 ? "" : hidden + " earlier periods; ")
                + String.join("; ", windows.subList(hidden, windows.size()));
    }

    private static List<Window> covered(List<Manifest> ofCluster) {
        List<Window> windows = new ArrayList<>();
        List<Manifest> fulls = ofCluster.stream()
                .filter(Manifest::startsChain)
                .sorted(Comparator.comparingLong(Manifest::firstRestorable))
                .toList();
        for (Manifest full : fulls) {
            Window window = new Window(full.firstRestorable(), full.asOf());
            if (!windows.isEmpty() && windows.getLast().contains(window.first())) {
                Window earlier = windows.removeLast();
                window = new Window(earlier.first(), Math.max(earlier.last(), window.last()));
            }
            Manifest next;
            while ((next = furthestIncrementalFrom(window.last(), ofCluster)) != null) {
                window = new Window(window.first(), next.asOf());
            }
            windows.add(window);
        }
        return windows;
    }

    static String describe(long timestamp) {
        return timestamp + " (" + Instant.EPOCH.plusNanos(timestamp) + ")";
    }
}
