package io.stillframe.backup;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Merge;
import io.stillframe.archive.MergeRun;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Those who merge a {@link CollectionScenario}'s collection from outside: workers, and operators who run parts of {@code backup merge}. */
final class Mergers {
    private static final int WORKERS_MAX = 2;

    /** A part that has begun, and goes on at a later step, whatever has happened by then. */
    private record Begun(Archive archive, Merge merge, MergeRun.Part part) {}

    private final Simulator simulator;
    private final CollectionModel model;
    private final MemoryDestination share;
    private final List<SimWorker> workers = new ArrayList<>();
    private final List<Begun> begun = new ArrayList<>();

    Mergers(Simulator simulator, MemoryDestination files, CollectionModel model) {
        this.simulator = simulator;
        this.model = model;
        share = files.withoutFaults();
        double lostAnswers = simulator.pick(List.of(0.0, 0.003));
        share.afterEachCall((_, _) -> {
            if (simulator.chance(lostAnswers)) {
                throw MemoryDestination.outage();
            }
        });
    }

    void doSomething(long now) {
        try {
            simulator
                    .<Runnable>pick(List.of(this::steerWorkers, () -> begin(now), () -> goOn(now), () -> goOn(now)))
                    .run();
        } catch (ArchiveException refusal) {
            simulator.log(() -> "MERGER is told: " + refusal.getMessage());
            simulator.count("merges by hand: refused or interrupted");
        }
    }

    private void steerWorkers() {
        if (!workers.isEmpty() && simulator.chance(0.3)) {
            simulator.pick(workers).freeze(Duration.ofSeconds(simulator.random().nextInt(90)));
        } else if (workers.size() == WORKERS_MAX || (!workers.isEmpty() && simulator.chance(0.3))) {
            workers.removeFirst().kill();
        } else if (!model.restorable().isEmpty()) {
            workers.add(new SimWorker(simulator, model.withPresentKey(share)));
        }
    }

    private void begin(long now) {
        List<Period> periods = model.restorable();
        if (periods.isEmpty()) {
            return;
        }
        Period period = periods.getLast();
        Long asOf = simulator.chance(0.3) ? null : (Long) simulator.random().nextLong(period.from(), period.to() + 1);
        int parts = asOf == null ? 1 : 1 + simulator.random().nextInt(2);
        for (int part = 1; part <= parts; part++) {
            Archive archive = model.withPresentKey(share);
            Merge merge =
                    archive.merges().begin(asOf, parts, now, simulator.random()).merge();
            if (merge != null) {
                simulator.log(() -> "MERGER begins " + merge.id());
                begun.add(new Begun(archive, merge, new MergeRun.Part(part, parts)));
            }
        }
    }

    private void goOn(long now) {
        if (!begun.isEmpty()) {
            Begun next = begun.remove(simulator.random().nextInt(begun.size()));
            int left = new MergeRun(next.archive().merges(), next.merge(), () -> now)
                    .run(next.part(), Runnable::run, 0, simulator.random(), _ -> {});
            simulator.count(left == 0 ? "merges by hand: complete" : "merges by hand: a part");
        }
    }
}
