package io.stillframe.machine;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the collector, flushes and RocksDB behind requests. Each works in bursts that want a whole core, and would take half
 * of it from a loop. But requests soon wait for them if they starve, and they hold locks, so they are only made nicer, and one
 * that has mostly waited for a core gets its share back. See journal/tail-of-0.8.0.md.
 */
final class Upkeep {
    private static final List<String> NAMES = List.of("ZWorker", "store-flush", "store-tidy", "rocksdb", "wal-files");

    private record Seen(Duration waited, boolean lowered) {}

    private final SpareCores.Scheduler scheduler;
    private Map<Integer, Seen> threads = Map.of();

    Upkeep(SpareCores.Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    static boolean knob(String name) {
        try { return java.nio.file.Files.readString(java.nio.file.Path.of("/tmp/lead/knobs")).contains(name); } catch (java.io.IOException e) { return false; }
    }

    static boolean includes(String threadName) {
        return NAMES.stream().anyMatch(threadName::startsWith);
    }

    /** Takes how long each thread has waited for a core since it began, by its id. */
    void review(Map<Integer, Duration> waits, Duration sinceLastReview, boolean inCrowd) {
        Map<Integer, Seen> now = new HashMap<>();
        waits.forEach((id, waited) -> {
            Seen before = threads.getOrDefault(id, new Seen(waited, false));
            boolean starved = waited.minus(before.waited()).compareTo(sinceLastReview.dividedBy(2)) > 0;
            boolean lowered = inCrowd && !starved && !knob("up=0");
            if (lowered != before.lowered()) {
                scheduler.setLowered(id, lowered);
            }
            now.put(id, new Seen(waited, lowered));
        });
        threads = now;
    }
}
