package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Keyring;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which times a set of backups can restore, and with which of them. Everything that lists, checks, restores, extends or
 * deletes backups asks here.
 *
 * <p>A chain lies within one <i>line</i>: the plain backups of one cluster, or its encrypted ones. No key opens both
 * kinds, so a moment can be restored if either line covers it alone.
 */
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

    /** The encrypted backups alone, or the plain ones. */
    RestorableTimes encrypted(boolean encrypted) {
        return only(backup -> backup.encrypted() == encrypted);
    }

    RestorableTimes only(Predicate<Manifest> wanted) {
        return new RestorableTimes(backups.stream().filter(wanted).toList());
    }

    RestorableTimes without(Set<String> ids) {
        return only(backup -> !ids.contains(backup.id()));
    }

    /** The chain to the newest backup. If that is cut off, an older state is not offered in its place. */
    Chain newest(Keyring keys) {
        Manifest newest = newestBackup();
        if (byCluster.size() > 1) {
            throw ArchiveException.refused(
                    "the collection has backups of several clusters: " + clusters() + ". Choose one with --cluster");
        }
        return at(newest.asOf(), keys);
    }

    /** Of two chains that would do, it takes the one that the keys open. */
    Chain at(long asOf, Keyring keys) {
        newestBackup();
        List<Chain> chains = byCluster.keySet().stream()
                .map(clusterId -> chainTo(clusterId, asOf, keys))
                .filter(Objects::nonNull)
                .toList();
        List<Chain> withState = chains.stream()
                .filter(chain -> restoreOfAllKeysAt(chain).isEmpty())
                .toList();
        if (withState.size() > 1) {
            throw ArchiveException.refused("backups of several clusters cover " + describe(asOf) + ": " + clusters()
                    + ". Choose one with --cluster");
        }
        return withState.isEmpty() ? require(chains.isEmpty() ? null : chains.getFirst(), asOf) : withState.getFirst();
    }

    /** The incrementals that lead on from a time, as far as they go without a gap. Null if there is none. */
    @Nullable
    Chain following(String clusterId, long reached) {
        return linesOf(clusterId)
                .map(line -> followingIn(line, reached))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(Chain::asOf))
                .orElse(null);
    }

    private static @Nullable Chain followingIn(List<Manifest> line, long reached) {
        List<Manifest> chain = new ArrayList<>();
        Manifest next = furthestIncrementalFrom(reached, line);
        while (next != null) {
            chain.add(next);
            next = furthestIncrementalFrom(next.asOf(), line);
        }
        return chain.isEmpty() ? null : new Chain(chain, chain.getLast().asOf());
    }

    /** Wider backups that together hold all of the round's window. Empty if there are none. */
    List<Manifest> replacing(RoundId round) {
        Chain chain = only(round::mayBeReplacedBy).following(round.clusterId(), round.from());
        return chain != null && chain.asOf() >= round.asOf() ? chain.backups() : List.of();
    }

    /** Whether the line covers any moment of the window, so that an incremental of it extends a chain. */
    boolean coversPartOf(String clusterId, boolean encrypted, long from, long asOf) {
        return coveredIn(line(clusterId, encrypted)).stream()
                .anyMatch(window -> window.first() <= asOf && from <= window.last());
    }

    /** The backups after which the cluster's unbroken cover stops, oldest first. The keys choose between equals. */
    List<Manifest> endsOfCover(String clusterId, Keyring keys) {
        return covered(clusterId).stream()
                .map(window -> Objects.requireNonNull(chainTo(clusterId, window.last(), keys)))
                .map(chain -> chain.backups().getLast())
                .toList();
    }

    /** The cluster's backups that do not follow a gap, oldest first. */
    List<Manifest> reachable(String clusterId) {
        List<Window> plain = coveredIn(line(clusterId, false));
        List<Window> encrypted = coveredIn(line(clusterId, true));
        return backupsOf(clusterId).stream()
                .filter(backup -> (backup.encrypted() ? encrypted : plain)
                        .stream().anyMatch(cover -> cover.contains(backup.asOf())))
                .toList();
    }

    /** The periods, with both ends, in which every moment can be restored. */
    List<Period> restorable() {
        List<Period> periods = new ArrayList<>();
        byCluster
                .keySet()
                .forEach(clusterId -> restorableOf(clusterId)
                        .forEach(window -> periods.add(new Period(window.first(), window.last(), clusterId))));
        periods.sort(Comparator.comparingLong(Period::to));
        return periods;
    }

    /** The periods, without their ends, that lie between one cluster's restorable ones. */
    List<Period> gaps() {
        return byCluster.keySet().stream()
                .flatMap(clusterId -> between(restorableOf(clusterId), clusterId).stream())
                .toList();
    }

    /** Those of the cluster's gaps that no backup spans. The others are restores, which left no state to save. */
    List<Period> uncovered(String clusterId) {
        return between(covered(clusterId), clusterId);
    }

    private static List<Period> between(List<Window> windows, String clusterId) {
        List<Period> gaps = new ArrayList<>();
        for (int i = 1; i < windows.size(); i++) {
            gaps.add(new Period(windows.get(i - 1).last(), windows.get(i).first(), clusterId));
        }
        return gaps;
    }

    /** Only releases before 0.6.0 took these. */
    List<Manifest> beforeRecovery() {
        Map<String, Long> recoveredAfter = new TreeMap<>();
        backups.forEach(backup -> backup.restoreOfAllKeysAt(0)
                .ifPresent(recovery -> recoveredAfter.merge(backup.clusterId(), recovery.last(), Math::max)));
        return backups.stream()
                .filter(backup -> backup.asOf() <= recoveredAfter.getOrDefault(backup.clusterId(), -1L))
                .toList();
    }

    /** Oldest first. */
    List<Manifest> all() {
        return backups;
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
        return chainTo(backup.clusterId(), backup.encrypted(), backup.asOf());
    }

    @Nullable
    Chain chainTo(String clusterId, boolean encrypted, long asOf) {
        return chainIn(line(clusterId, encrypted), asOf);
    }

    /** Of the line that the keys are for, if that has one. Otherwise of the other, which they will refuse. */
    private @Nullable Chain chainTo(String clusterId, long asOf, Keyring keys) {
        Chain opened = chainTo(clusterId, keys.encrypts(), asOf);
        return opened != null ? opened : chainTo(clusterId, !keys.encrypts(), asOf);
    }

    private List<Manifest> line(String clusterId, boolean encrypted) {
        return backupsOf(clusterId).stream()
                .filter(backup -> backup.encrypted() == encrypted)
                .toList();
    }

    private Stream<List<Manifest>> linesOf(String clusterId) {
        return Stream.of(line(clusterId, false), line(clusterId, true));
    }

    /** The newest full backup that can serve is enough to try: an older one would have to pass through its time. */
    private static @Nullable Chain chainIn(List<Manifest> line, long asOf) {
        Manifest last = line.reversed().stream()
                .filter(backup -> backup.startsChain() && backup.firstRestorable() <= asOf)
                .findFirst()
                .orElse(null);
        List<Manifest> chain = new ArrayList<>();
        while (last != null) {
            chain.add(last);
            if (last.asOf() >= asOf) {
                return new Chain(chain, asOf);
            }
            last = furthestIncrementalFrom(last.asOf(), line);
        }
        return null;
    }

    private static @Nullable Manifest furthestIncrementalFrom(long reached, List<Manifest> line) {
        for (Manifest backup : line.reversed()) {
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
        restoreOfAllKeysAt(chain).ifPresent(restore -> {
            throw ArchiveException.refused("at " + describe(asOf)
                    + (restore.first() == 0
                            ? " the cluster had yet to be restored. " + coverage()
                            : " the cluster held part of a restore. Choose a time before " + describe(restore.first())
                                    + " or after " + describe(restore.last())));
        });
        return chain;
    }

    private Optional<RestoreNote> restoreOfAllKeysAt(Chain chain) {
        return backupsOf(chain.backups().getFirst().clusterId()).reversed().stream()
                .flatMap(backup -> backup.restoreOfAllKeysAt(chain.asOf()).stream())
                .findFirst();
    }

    private String clusters() {
        return byCluster.entrySet().stream()
                .map(entry -> entry.getKey() + " (up to "
                        + describe(entry.getValue().getLast().asOf()) + ", "
                        + entry.getValue().size() + " in all)")
                .collect(Collectors.joining(" and "));
    }

    private List<Window> restorableOf(String clusterId) {
        List<Window> windows = covered(clusterId);
        for (Manifest backup : backupsOf(clusterId)) {
            for (RestoreNote restore : backup.restoresRunning()) {
                if (restore.leavesNoState()) {
                    windows = without(windows, restore.first(), restore.last());
                }
            }
            if (isEmptyPast(backup)) {
                windows = without(windows, backup.firstRestorable(), backup.asOf());
            }
        }
        return windows;
    }

    /**
     * Restores refuse these, since releases before 0.6.0 saved the time before a recovery in this way. Of an encrypted one,
     * only its key can tell.
     */
    private static boolean isEmptyPast(Manifest backup) {
        return backup.startsChain()
                && backup.versions() == 0
                && !backup.encrypted()
                && Layout.startedAfter(backup.id(), backup.asOf())
                && !Configuration.hasSoundPast(backup, null);
    }

    private static List<Window> without(List<Window> windows, long first, long last) {
        return windows.stream().flatMap(window -> window.without(first, last)).toList();
    }

    private String coverage() {
        List<String> windows = byCluster.keySet().stream()
                .flatMap(clusterId -> restorableOf(clusterId).stream())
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

    private List<Window> covered(String clusterId) {
        List<Window> windows = new ArrayList<>();
        linesOf(clusterId)
                .flatMap(line -> coveredIn(line).stream())
                .sorted(Comparator.comparingLong(Window::first))
                .forEach(window -> windows.add(joinedToLast(windows, window)));
        return windows;
    }

    /** Takes the last window out of the list if this one, which starts no earlier, continues it. */
    private static Window joinedToLast(List<Window> windows, Window window) {
        if (windows.isEmpty() || !windows.getLast().contains(window.first())) {
            return window;
        }
        Window earlier = windows.removeLast();
        return new Window(earlier.first(), Math.max(earlier.last(), window.last()));
    }

    private static List<Window> coveredIn(List<Manifest> line) {
        List<Window> windows = new ArrayList<>();
        List<Manifest> fulls = line.stream()
                .filter(Manifest::startsChain)
                .sorted(Comparator.comparingLong(Manifest::firstRestorable))
                .toList();
        for (Manifest full : fulls) {
            Window window = joinedToLast(windows, new Window(full.firstRestorable(), full.asOf()));
            Manifest next;
            while ((next = furthestIncrementalFrom(window.last(), line)) != null) {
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
