package io.stillframe.workload;

import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Starts the generators, collects their figures at the end of each window, and stops them. */
final class Timeline {
    private static final long STOP_POLL_MILLIS = 20;

    private final List<Generator> generators;
    private final TrafficOptions traffic;
    private final BooleanSupplier stopRequested;
    private final Tally total = new Tally();

    Timeline(List<Generator> generators, TrafficOptions traffic, BooleanSupplier stopRequested) {
        this.generators = generators;
        this.traffic = traffic;
        this.stopRequested = stopRequested;
    }

    Report run(Consumer<Report.Window> onWindow) throws InterruptedException {
        long windowMillis = traffic.window.toMillis();
        long windowCount = Math.ceilDiv(traffic.duration.toMillis(), windowMillis);
        long startMillis =
                Math.ceilDiv(System.currentTimeMillis() + traffic.warmUp.toMillis(), windowMillis) * windowMillis;
        generators.forEach(Generator::start);
        sleepUntil(startMillis);
        total.problems.add(takeTallies().problems);

        List<Report.Window> windows = new ArrayList<>();
        long unsent = 0;
        for (boolean last = false; !last; startMillis += windowMillis) {
            last = !sleepUntil(startMillis + windowMillis) || windows.size() + 1 == windowCount;
            long millis = Math.clamp(System.currentTimeMillis() - startMillis, 1, windowMillis);
            if (last) {
                // What is still in flight counts in the last window, or a stall at the end would go unseen.
                unsent = stopGenerators();
            }
            Tally tally = takeTallies();
            total.add(tally);
            windows.add(tally.asWindow(startMillis, millis));
            onWindow.accept(windows.getLast());
        }
        Map<Kind, Latency> kinds = new EnumMap<>(Kind.class);
        total.microsByKind.forEach((kind, micros) -> kinds.put(kind, Latency.of(micros)));
        return Report.of(windows, kinds, total.problems, unsent);
    }

    /** Returns false if asked to stop first. */
    private boolean sleepUntil(long wallMillis) throws InterruptedException {
        while (!stopRequested.getAsBoolean()) {
            long leftMillis = wallMillis - System.currentTimeMillis();
            if (leftMillis <= 0) {
                return true;
            }
            Thread.sleep(Math.min(leftMillis, STOP_POLL_MILLIS));
        }
        return false;
    }

    private Tally takeTallies() {
        Tally sum = new Tally();
        Futures.await(Futures.all(generators.stream().map(Generator::takeTally).toList()))
                .forEach(sum::add);
        return sum;
    }

    private long stopGenerators() {
        return Futures.await(
                        Futures.all(generators.stream().map(Generator::stop).toList()))
                .stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
