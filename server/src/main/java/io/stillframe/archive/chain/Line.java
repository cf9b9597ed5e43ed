package io.stillframe.archive.chain;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The plain backups of one cluster, or its encrypted ones: those that one chain may be made of. Each link of a chain
 * costs one search. Any thread may call.
 */
public final class Line {
    record Name(String clusterId, boolean encrypted) {}

    private final List<BackupSummary> allIncrementals;
    private final StartIndex fulls;
    private final StartIndex incrementals;
    private final Moments covered;

    /** By a round's level, the incrementals that may replace it. */
    private final Map<Integer, StartIndex> above = new ConcurrentHashMap<>();

    Line(List<BackupSummary> oldestFirst) {
        List<BackupSummary> allFulls =
                oldestFirst.stream().filter(BackupSummary::startsChain).toList();
        allIncrementals =
                oldestFirst.stream().filter(backup -> !backup.startsChain()).toList();
        fulls = new StartIndex(allFulls);
        incrementals = new StartIndex(allIncrementals);
        covered = coveredFrom(allFulls);
    }

    /** For each line among the backups, its newest full and the incrementals that lead on from that, without the unusable. */
    public static List<BackupSummary> newestChains(List<BackupSummary> oldestFirst, Set<String> unusable) {
        Map<Name, List<BackupSummary>> later = new HashMap<>();
        Set<Name> done = new HashSet<>();
        List<BackupSummary> links = new ArrayList<>();
        for (BackupSummary backup : oldestFirst.reversed()) {
            Name line = new Name(backup.clusterId(), backup.encrypted());
            if (done.contains(line) || unusable.contains(backup.id())) {
                continue;
            }
            List<BackupSummary> newestFirst = later.computeIfAbsent(line, _ -> new ArrayList<>());
            if (backup.startsChain()) {
                done.add(line);
                links.add(backup);
                links.addAll(
                        follow(new StartIndex(List.copyOf(newestFirst.reversed())), backup.asOf(), Long.MAX_VALUE));
            } else {
                newestFirst.add(backup);
            }
        }
        return links;
    }

    /** Exactly the moments that {@link #chainTo} has a chain for. */
    public Moments covered() {
        return covered;
    }

    /** The newest full backup that can serve is enough to try: an older one would have to pass through its time. */
    public @Nullable ChainOutline chainTo(long asOf) {
        return chainFrom(fulls.lastStartingBy(asOf), asOf);
    }

    /** The chain to a full's time that does without it. */
    @Nullable
    ChainOutline chainAround(BackupSummary full) {
        return chainFrom(fulls.lastBesides(full), full.asOf());
    }

    /** The incrementals that lead on from a time, as far as they go without a gap. */
    List<BackupSummary> following(long reached) {
        return follow(incrementals, reached, Long.MAX_VALUE);
    }

    /** The full, and the incrementals that lead on from it. */
    public ChainOutline onwardFrom(BackupSummary full) {
        List<BackupSummary> links = new ArrayList<>(List.of(full));
        links.addAll(following(full.asOf()));
        return new ChainOutline(links, links.getLast().asOf());
    }

    /** As {@link #following} from a time in a round, with only the incrementals that overlap it and are of a higher level. */
    List<BackupSummary> widerThan(RoundId round, long from) {
        StartIndex wider = above.computeIfAbsent(
                round.level(),
                level -> new StartIndex(allIncrementals.stream()
                        .filter(backup -> RoundId.levelOf(backup.id()) > level)
                        .toList()));
        return follow(wider, from, round.asOf() - 1);
    }

    /** Incrementals that together hold every change after one time and up to another. Empty if there are none. */
    public List<BackupSummary> across(long from, long to) {
        List<BackupSummary> links = new ArrayList<>();
        for (long reached = from; reached < to; reached = links.getLast().asOf()) {
            BackupSummary next = incrementals.furthest(reached, reached);
            if (next == null) {
                return List.of();
            }
            links.add(next);
        }
        return links;
    }

    private static List<BackupSummary> follow(StartIndex index, long from, long latestStart) {
        List<BackupSummary> links = new ArrayList<>();
        long reached = from;
        BackupSummary next;
        while ((next = index.furthest(Math.min(reached, latestStart), reached)) != null) {
            links.add(next);
            reached = next.asOf();
        }
        return links;
    }

    private @Nullable ChainOutline chainFrom(@Nullable BackupSummary full, long asOf) {
        List<BackupSummary> links = new ArrayList<>();
        for (BackupSummary last = full; last != null; last = incrementals.furthest(last.asOf(), last.asOf())) {
            links.add(last);
            if (last.asOf() >= asOf) {
                return new ChainOutline(links, asOf);
            }
        }
        return null;
    }

    /** Each walk goes on from where the last one ended, so no incremental is passed twice. */
    private Moments coveredFrom(List<BackupSummary> allFulls) {
        List<Window> windows = new ArrayList<>();
        allFulls.stream()
                .sorted(Comparator.comparingLong(BackupSummary::firstRestorable))
                .forEach(full -> {
                    Window window = Moments.joinedToLast(windows, new Window(full.firstRestorable(), full.asOf()));
                    List<BackupSummary> onward = following(window.last());
                    windows.add(
                            onward.isEmpty()
                                    ? window
                                    : new Window(
                                            window.first(), onward.getLast().asOf()));
                });
        return new Moments(windows);
    }
}
