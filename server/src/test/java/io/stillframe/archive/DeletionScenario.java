package io.stillframe.archive;

import static io.stillframe.archive.History.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.RoundId;
import io.stillframe.sim.Simulator;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Overlapping backups of every kind, some with a wrong bit in their data, are pruned, folded and deleted by name. No kept
 * moment may lose its last sound chain. The check has its own idea of a chain, and tries every one.
 */
public final class DeletionScenario {
    private static final int STEPS = 60;
    private static final int STRIDE_MAX = 8;

    private final Simulator simulator;
    private final RandomGenerator random;
    private final MemoryDestination files = new MemoryDestination();
    private final Archive archive = new Archive(files, null);
    private final History history;
    private final Set<String> damaged = new HashSet<>();
    private long now = 30;

    public DeletionScenario(Simulator simulator) {
        this.simulator = simulator;
        random = simulator.random();
        history = History.random(random.nextLong(), STEPS * STRIDE_MAX, 20);
    }

    public void run() {
        archive.ownership().claim(CLUSTER, false, random);
        history.backUp(archive, full(Kind.FULL, 0));
        for (int step = 0; step < STEPS; step++) {
            List<BackupSummary> listed = archive.list();
            switch (listed.isEmpty() ? -1 : random.nextInt(14)) {
                case 0 -> damage((random.nextBoolean() ? listed.getFirst() : simulator.pick(listed)).id());
                case 1, 2, 3 -> merge();
                case 4 -> delete("folds", 0, false, () -> History.fold(archive, now));
                case 5 -> prune(now - random.nextInt(30));
                case 6, 7 -> deleteSomeOf(listed);
                default -> backUp();
            }
        }
    }

    private void backUp() {
        long last = now;
        long earlier = last - random.nextInt(25);
        now += random.nextInt(1, STRIDE_MAX);
        String round = new RoundId(CLUSTER, 0, last, now).toString();
        history.backUp(
                archive,
                switch (random.nextInt(12)) {
                    case 0 -> full(Kind.FULL, 0);
                    case 1 -> full(Kind.FULL_WITH_HISTORY, earlier);
                    case 2, 3, 4 -> History.incremental(earlier, now);
                    case 5, 6, 7 -> History.incremental(last, now);
                    default -> new BackupSpec(round, CLUSTER, Kind.INCREMENTAL, last, now, List.of());
                });
    }

    /** Without ranges, a full counts as one that may lack keys, and is not merged. */
    private BackupSpec full(Kind kind, long from) {
        return new BackupSpec(
                "full-" + now, CLUSTER, kind, from, now, List.of(), Configuration.NONE.withRanges(RangeStarts.NONE));
    }

    private void merge() {
        List<String> known = archive.list().stream().map(BackupSummary::id).toList();
        try {
            String id = History.merge(archive, now, random);
            if (!known.contains(id)) {
                simulator.count("merges");
                // The merged fulls between these two are then the only sound ones.
                if (simulator.chance(0.2)) {
                    damage(id);
                    damage(archive.list().getFirst().id());
                }
            }
        } catch (ArchiveException _) {
            // Its hold would stop every deletion.
            archive.deletions().unfinished().forEach(archive.deletions()::deleteUnfinished);
        }
    }

    private void damage(String id) {
        History.flipABitOf(files, id);
        try {
            History.drain(new Archive(files, null).dump(id));
            damaged.remove(id);
        } catch (ArchiveException _) {
            damaged.add(id);
        }
    }

    private void prune(long keepFrom) {
        delete("prunes", keepFrom, false, () -> History.prune(archive, CLUSTER, keepFrom));
    }

    private void deleteSomeOf(List<BackupSummary> listed) {
        Set<String> ids = (random.nextBoolean() ? listed.stream() : Stream.generate(() -> simulator.pick(listed)))
                .limit(random.nextInt(1, 4))
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
        delete("deletions", 0, true, () -> archive.deletions().delete(ids, 0, Runnable::run));
    }

    private void delete(String kind, long keepFrom, boolean givesMomentsUp, Runnable deletion) {
        List<BackupSummary> before = archive.list();
        try {
            deletion.run();
        } catch (ArchiveException refusal) {
            boolean forDamage = String.valueOf(refusal.getMessage()).contains("cannot be restored");
            simulator.count(kind + (forDamage ? ": refused for damage" : ": refused"));
        }
        List<BackupSummary> after = archive.list();
        if (after.size() < before.size()) {
            simulator.count(kind + ": done");
        }
        BitSet lost = moments(before, backup -> !damaged.contains(backup.id()));
        lost.clear(0, (int) keepFrom);
        if (givesMomentsUp) {
            lost.and(moments(after, _ -> true));
        }
        lost.andNot(moments(after, backup -> !damaged.contains(backup.id())));
        assertThat(lost.stream())
                .as("the kept moments whose last sound chain went with %s", kind)
                .isEmpty();
        simulator.trace(after.size() * now);
    }

    private static BitSet moments(List<BackupSummary> oldestFirst, Predicate<BackupSummary> usable) {
        BitSet reached = new BitSet();
        for (int before = -1; before < reached.cardinality(); ) {
            before = reached.cardinality();
            oldestFirst.stream().filter(usable).forEach(backup -> {
                int first = (int) backup.firstRestorable();
                int from = backup.startsChain() ? first : reached.nextSetBit(first);
                if (from >= 0 && from <= backup.asOf()) {
                    reached.set(from, (int) backup.asOf() + 1);
                }
            });
        }
        return reached;
    }
}
