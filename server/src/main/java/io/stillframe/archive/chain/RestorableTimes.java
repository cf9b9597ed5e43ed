package io.stillframe.archive.chain;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.Window;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which times a set of backups can restore, and with which of them. It takes them all for sound: a {@code View} says
 * which ones belong in the set.
 *
 * <p>A chain lies within one {@link Line}. No key opens both plain and encrypted backups, so a moment can be restored if
 * either line covers it alone. Making one of these costs a pass over the backups, so make it once for many questions.
 * Any thread may call.
 */
public final class RestorableTimes {
    private static final int WINDOWS_SHOWN_MAX = 5;

    /** Oldest first within each cluster. */
    private final Map<String, List<BackupSummary>> byCluster;

    private final List<BackupSummary> backups;
    private final List<Period> leftOut;

    /** Each is indexed when it is first asked for. */
    private final Map<Line.Name, Line> lines = new ConcurrentHashMap<>();

    public RestorableTimes(List<BackupSummary> backups) {
        this(backups, List.of());
    }

    /** Its periods leave out these, such as those that {@linkplain LostWrites#spoiltAmong lost writes spoil}. */
    public RestorableTimes(List<BackupSummary> backups, List<Period> leftOut) {
        this.leftOut = leftOut;
        this.backups = backups.stream().sorted(BackupSummary.OLDEST_FIRST).toList();
        byCluster = this.backups.stream()
                .collect(Collectors.groupingBy(BackupSummary::clusterId, TreeMap::new, Collectors.toList()));
    }

    /** One cluster's backups alone. */
    public RestorableTimes of(String clusterId) {
        newestBackup();
        if (!byCluster.containsKey(clusterId)) {
            throw ArchiveException.refused(
                    "the collection has no backup of cluster " + clusterId + ". It has those of " + clusters());
        }
        return new RestorableTimes(backupsOf(clusterId));
    }

    public RestorableTimes only(Predicate<BackupSummary> wanted) {
        return new RestorableTimes(backups.stream().filter(wanted).toList());
    }

    public RestorableTimes without(Set<String> ids) {
        return ids.isEmpty() ? this : only(backup -> !ids.contains(backup.id()));
    }

    /** Without the borrowed fulls whose lenders' moments it cannot restore. */
    public RestorableTimes backed() {
        Set<String> unbacked = backups.stream()
                .filter(backup -> backup.borrows() && !backs(backup))
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
        return unbacked.isEmpty() ? this : without(unbacked).backed();
    }

    /** Whether it covers the moment that the borrowed full holds. */
    public boolean backs(BackupSummary borrowed) {
        BorrowedId loan = borrowed.loan();
        return coversPartOf(loan.lender(), borrowed.encrypted(), loan.asOf(), loan.asOf());
    }

    public @Nullable ChainOutline lentTo(BackupSummary borrowed) {
        return chainTo(
                borrowed.loan().lender(), borrowed.encrypted(), borrowed.loan().asOf());
    }

    /** All that the borrowed fulls among these rest on, at any depth. */
    public Set<BackupSummary> lentToAny(Collection<BackupSummary> some) {
        Set<BackupSummary> lent = new LinkedHashSet<>();
        Queue<BackupSummary> borrowed =
                some.stream().filter(BackupSummary::borrows).collect(Collectors.toCollection(ArrayDeque::new));
        while (!borrowed.isEmpty()) {
            ChainOutline route = lentTo(borrowed.remove());
            for (BackupSummary link : route == null ? List.<BackupSummary>of() : route.backups()) {
                if (lent.add(link) && link.borrows()) {
                    borrowed.add(link);
                }
            }
        }
        return lent;
    }

    /** The time of the cluster's newest borrowed full, or 0. What came between its earlier backups and that is another cluster's history. */
    long bornAt(String clusterId) {
        return backupsOf(clusterId).stream()
                .filter(BackupSummary::borrows)
                .mapToLong(BackupSummary::asOf)
                .max()
                .orElse(0);
    }

    /** The chain to the newest backup. If that is cut off, an older state is not offered in its place. */
    public ChainOutline newest(Keyring keys) {
        BackupSummary newest = newestBackup();
        if (byCluster.size() > 1) {
            throw ArchiveException.refused(
                    "the collection has backups of several clusters: " + clusters() + ". Choose one with --cluster");
        }
        return at(newest.asOf(), keys);
    }

    /** Of two chains that would do, it takes the one that the keys open. */
    public ChainOutline at(long asOf, Keyring keys) {
        newestBackup();
        List<ChainOutline> chains = byCluster.keySet().stream()
                .map(clusterId -> chainTo(clusterId, asOf, keys))
                .filter(Objects::nonNull)
                .toList();
        List<ChainOutline> withState = chains.stream()
                .filter(chain -> restoreOfAllKeysAt(chain).isEmpty())
                .toList();
        if (withState.size() > 1) {
            throw ArchiveException.refused("backups of several clusters cover " + describe(asOf) + ": " + clusters()
                    + ". Choose one with --cluster");
        }
        return withState.isEmpty() ? require(chains.isEmpty() ? null : chains.getFirst(), asOf) : withState.getFirst();
    }

    /** The incrementals that lead on from a time, as far as they go without a gap. Null if there is none. */
    public @Nullable ChainOutline following(String clusterId, long reached) {
        List<BackupSummary> links = furthestOfLines(clusterId, line -> line.following(reached));
        return links.isEmpty() ? null : new ChainOutline(links, links.getLast().asOf());
    }

    /** Wider backups that together hold all of the round's window. Empty if there are none. */
    public List<BackupSummary> replacing(RoundId round) {
        return replacing(round, round.from());
    }

    private List<BackupSummary> replacing(RoundId round, long from) {
        List<BackupSummary> wider = furthestOfLines(round.clusterId(), line -> line.widerThan(round, from));
        return !wider.isEmpty() && wider.getLast().asOf() >= round.asOf() ? wider : List.of();
    }

    /**
     * What to read in place of a deleted round, for its changes after {@code from}. One of the {@code EmptyRounds} gives way
     * to a longer one of its own level.
     */
    public List<BackupSummary> standingInFor(RoundId round, long from) {
        List<BackupSummary> wider = replacing(round, from);
        return !wider.isEmpty()
                ? wider
                : backupsOf(round.clusterId()).reversed().stream()
                        .filter(later -> RoundId.isRound(later.id())
                                && later.from() == round.from()
                                && later.asOf() > round.asOf())
                        .limit(1)
                        .toList();
    }

    private List<BackupSummary> furthestOfLines(String clusterId, Function<Line, List<BackupSummary>> links) {
        List<BackupSummary> plain = links.apply(line(clusterId, false));
        List<BackupSummary> encrypted = links.apply(line(clusterId, true));
        return endOf(encrypted) > endOf(plain) ? encrypted : plain;
    }

    private static long endOf(List<BackupSummary> links) {
        return links.isEmpty() ? Long.MIN_VALUE : links.getLast().asOf();
    }

    /** Whether the line covers any moment of the window, so that an incremental of it extends a chain. */
    public boolean coversPartOf(String clusterId, boolean encrypted, long from, long asOf) {
        return line(clusterId, encrypted).covered().overlaps(from, asOf);
    }

    /** Whether the backup's time has a chain, without the cost of making it. */
    public boolean reaches(BackupSummary backup) {
        return coversPartOf(backup.clusterId(), backup.encrypted(), backup.asOf(), backup.asOf());
    }

    /** The backups after which the cluster's unbroken cover stops, oldest first. The keys choose between equals. */
    List<BackupSummary> endsOfCover(String clusterId, Keyring keys) {
        return covered(clusterId).windows().stream()
                .map(window -> Objects.requireNonNull(chainTo(clusterId, window.last(), keys)))
                .map(chain -> chain.backups().getLast())
                .toList();
    }

    /** The cluster's backups that do not follow a gap, oldest first. */
    List<BackupSummary> reachable(String clusterId) {
        return backupsOf(clusterId).stream().filter(this::reaches).toList();
    }

    /** The periods, with both ends, in which every moment can be restored. */
    public List<Period> restorable() {
        return periods(clusterId -> withState(clusterId).without(unprovenOf(clusterId)));
    }

    /** The periods, with both ends, that have chains but may be from {@linkplain ProvenPast before a recovery}. */
    public List<Period> unproven() {
        return periods(clusterId -> {
            Moments all = withState(clusterId);
            return all.without(all.without(unprovenOf(clusterId)));
        });
    }

    public boolean isUnproven(ChainOutline chain) {
        return unprovenOf(chain.backups().getFirst().clusterId()).overlaps(chain.asOf(), chain.asOf());
    }

    private Moments unprovenOf(String clusterId) {
        List<Window> covered = covered(clusterId).windows();
        long earliest = covered.isEmpty() ? Long.MAX_VALUE : covered.getFirst().first();
        long proven = ProvenPast.start(backupsOf(clusterId), earliest, BackupSummary::soundPast);
        return new Moments(proven > earliest ? List.of(new Window(earliest, proven - 1)) : List.of());
    }

    private List<Period> periods(Function<String, Moments> ofCluster) {
        return byCluster.keySet().stream()
                .flatMap(clusterId -> ofCluster.apply(clusterId).windows().stream()
                        .map(window -> new Period(window.first(), window.last(), clusterId)))
                .sorted(Comparator.comparingLong(Period::to))
                .toList();
    }

    /** The periods, with both ends, that it covers and some of its backups alone do not. */
    public List<Period> coveredBeyond(RestorableTimes some) {
        return periods(clusterId -> covered(clusterId).without(some.covered(clusterId)));
    }

    /** The periods, without their ends, that lie between one cluster's restorable ones. */
    public List<Period> gaps() {
        return byCluster.keySet().stream()
                .flatMap(clusterId -> between(withState(clusterId).windows(), clusterId).stream())
                .toList();
    }

    /** Those of the cluster's gaps that no backup spans. The others are restores, which left no state to save. */
    public List<Period> uncovered(String clusterId) {
        return between(covered(clusterId).windows(), clusterId);
    }

    /** Before a borrowed full, another cluster served. */
    private List<Period> between(List<Window> windows, String clusterId) {
        Set<Long> births = backupsOf(clusterId).stream()
                .filter(BackupSummary::borrows)
                .map(BackupSummary::asOf)
                .collect(Collectors.toSet());
        List<Period> gaps = new ArrayList<>();
        for (int i = 1; i < windows.size(); i++) {
            if (!births.contains(windows.get(i).first())) {
                gaps.add(new Period(windows.get(i - 1).last(), windows.get(i).first(), clusterId));
            }
        }
        return gaps;
    }

    /** Only releases before 0.6.0 took these. */
    public List<BackupSummary> beforeRecovery() {
        Map<String, Long> recoveredAfter = new TreeMap<>();
        backups.forEach(backup -> backup.restoreOfAllKeysAt(0)
                .ifPresent(recovery -> recoveredAfter.merge(backup.clusterId(), recovery.last(), Math::max)));
        return backups.stream()
                .filter(backup -> backup.asOf() <= recoveredAfter.getOrDefault(backup.clusterId(), -1L))
                .toList();
    }

    public Set<String> clusterIds() {
        return byCluster.keySet();
    }

    /** Oldest first. */
    public List<BackupSummary> all() {
        return backups;
    }

    boolean isEmpty() {
        return backups.isEmpty();
    }

    public BackupSummary newestBackup() {
        if (backups.isEmpty()) {
            throw ArchiveException.refused("the collection has no complete backup. Check its location");
        }
        return backups.getLast();
    }

    public List<BackupSummary> backupsOf(String clusterId) {
        return byCluster.getOrDefault(clusterId, List.of());
    }

    /** The backups that give the state at this one's time, or null if it follows a gap. */
    public @Nullable ChainOutline chainTo(BackupSummary backup) {
        return chainTo(backup.clusterId(), backup.encrypted(), backup.asOf());
    }

    public @Nullable ChainOutline chainTo(String clusterId, boolean encrypted, long asOf) {
        return line(clusterId, encrypted).chainTo(asOf);
    }

    /** All that the chains to these backups' times are made of. */
    public Set<BackupSummary> linksTo(Collection<BackupSummary> ends) {
        Set<BackupSummary> links = new LinkedHashSet<>();
        for (BackupSummary end :
                ends.stream().sorted(BackupSummary.OLDEST_FIRST.reversed()).toList()) {
            ChainOutline chain = links.contains(end) ? null : chainTo(end);
            if (chain != null) {
                links.addAll(chain.backups());
            }
        }
        return links;
    }

    /** The backups that give the state at a full's time without it, or null if there are none. */
    public @Nullable ChainOutline chainAround(BackupSummary full) {
        return line(full.clusterId(), full.encrypted()).chainAround(full);
    }

    /** Of the line that the keys are for, if that has one. Otherwise of the other, which they will refuse. */
    private @Nullable ChainOutline chainTo(String clusterId, long asOf, Keyring keys) {
        ChainOutline opened = chainTo(clusterId, keys.encrypts(), asOf);
        return opened != null ? opened : chainTo(clusterId, !keys.encrypts(), asOf);
    }

    public Line lineOf(BackupSummary backup) {
        return line(backup.clusterId(), backup.encrypted());
    }

    public Line line(String clusterId, boolean encrypted) {
        return lines.computeIfAbsent(
                new Line.Name(clusterId, encrypted),
                _ -> new Line(backupsOf(clusterId).stream()
                        .filter(backup -> backup.encrypted() == encrypted)
                        .toList()));
    }

    private ChainOutline require(@Nullable ChainOutline chain, long asOf) {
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

    public Optional<RestoreNote> restoreOfAllKeysAt(ChainOutline chain) {
        return backupsOf(chain.backups().getFirst().clusterId()).reversed().stream()
                .filter(backup -> !backup.restoresRunning().isEmpty())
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

    /** The covered moments, less the spoilt ones and those at which a restore of all keys is known to have been running. */
    private Moments withState(String clusterId) {
        List<Window> holes = new ArrayList<>();
        leftOut.stream()
                .filter(period -> period.clusterId().equals(clusterId))
                .forEach(period -> holes.add(new Window(period.from(), period.to())));
        for (BackupSummary backup : backupsOf(clusterId)) {
            for (RestoreNote restore : backup.restoresRunning()) {
                if (restore.leavesNoState()) {
                    holes.add(new Window(restore.first(), restore.last()));
                }
            }
        }
        return covered(clusterId).without(Moments.of(holes.stream()));
    }

    private String coverage() {
        List<String> windows = restorable().stream()
                .map(period -> period.from() == period.to()
                        ? "exactly " + describe(period.to())
                        : describe(period.from()) + " to " + describe(period.to()))
                .toList();
        if (windows.isEmpty()) {
            return unproven().isEmpty() ? "It has no full backup" : "`backup list` shows what it may cover";
        }
        int hidden = Math.max(0, windows.size() - WINDOWS_SHOWN_MAX);
        return "It covers " + (hidden == 0 ? "" : hidden + " earlier periods; ")
                + String.join("; ", windows.subList(hidden, windows.size()));
    }

    private Moments covered(String clusterId) {
        return Moments.of(Stream.of(line(clusterId, false), line(clusterId, true))
                .flatMap(line -> line.covered().windows().stream()));
    }

    public static String describe(long timestamp) {
        return timestamp + " (" + Instant.EPOCH.plusNanos(timestamp) + ")";
    }
}
