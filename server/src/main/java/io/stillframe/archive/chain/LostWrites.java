package io.stillframe.archive.chain;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The backups that are noted for writes which a repair has lost.
 *
 * @param sound those from before the loss. The cluster had their states, but no later one that builds on them
 * @param merged the fulls that version 0.7.0 merged for such later states
 */
public record LostWrites(Set<String> sound, Set<String> merged) {
    /** Whether the chain gives a state that the cluster never had. */
    public boolean spoil(List<String> chain) {
        return !Collections.disjoint(merged, chain)
                || (!sound.contains(chain.getLast()) && !Collections.disjoint(sound, chain));
    }

    public Set<String> all() {
        Set<String> all = new HashSet<>(sound);
        all.addAll(merged);
        return all;
    }

    /** As {@link RestorableTimes#chainAround}, but like a merge it goes round lost writes if it can. */
    public @Nullable ChainOutline chainAround(BackupSummary full, RestorableTimes among) {
        ChainOutline shortest = among.chainAround(full);
        ChainOutline other =
                shortest != null && spoil(shortest.ids()) ? among.without(all()).chainAround(full) : null;
        return other != null ? other : shortest;
    }

    /** The periods, with both ends, whose shortest chains are spoilt and have no way round. */
    public List<Period> spoiltAmong(List<BackupSummary> backups) {
        Set<String> noted = all();
        return backups.stream()
                .filter(backup -> noted.contains(backup.id()))
                .map(backup -> new Line.Name(backup.clusterId(), backup.encrypted()))
                .distinct()
                .flatMap(line -> spoiltIn(line, new RestorableTimes(backups)).stream())
                .toList();
    }

    private List<Period> spoiltIn(Line.Name name, RestorableTimes timeline) {
        Line line = timeline.line(name.clusterId(), name.encrypted());
        Line around = timeline.without(all()).line(name.clusterId(), name.encrypted());
        // A moment's chain changes only where a backup begins or ends.
        NavigableSet<Long> ends = new TreeSet<>();
        timeline.all().forEach(backup -> ends.addAll(List.of(backup.firstRestorable() - 1, backup.asOf())));
        List<Period> spoilt = new ArrayList<>();
        for (Window doubtful : line.covered().without(around.covered()).windows()) {
            long first = doubtful.first();
            for (long last : ends.subSet(first, true, doubtful.last(), true)) {
                if (spoil(Objects.requireNonNull(line.chainTo(last)).ids())) {
                    spoilt.add(new Period(first, last, name.clusterId()));
                }
                first = last + 1;
            }
        }
        return spoilt;
    }

    /** The same with the merged fulls that only lost writes lead to. */
    public LostWrites withMergesAmong(RestorableTimes timeline) {
        LostWrites known = new LostWrites(new HashSet<>(sound), new HashSet<>(merged));
        for (BackupSummary backup : timeline.all()) {
            ChainOutline inputs = MergeId.isMerged(backup.id()) ? known.chainAround(backup, timeline) : null;
            if (inputs != null && !Collections.disjoint(known.all(), inputs.ids())) {
                (known.spoil(inputs.ids()) ? known.merged : known.sound).add(backup.id());
            }
        }
        return known;
    }
}
