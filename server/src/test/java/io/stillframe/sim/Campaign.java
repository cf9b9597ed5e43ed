package io.stillframe.sim;

import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Runs many seeds on several threads, for {@code bench/simulate}. */
public final class Campaign {
    private static final int FAILURES_LISTED_MAX = 20;

    private final Scenario scenario;
    private final long first;
    private final long count;
    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
    private final Set<Long> failed = new ConcurrentSkipListSet<>();
    private final AtomicLong started = new AtomicLong();
    private final AtomicLong passed = new AtomicLong();
    private final AtomicLong simulatedNanos = new AtomicLong();
    private final AtomicLong cpuNanos = new AtomicLong();
    private final AtomicLong traceHash = new AtomicLong();

    private Campaign(Scenario scenario, long first, long count) {
        this.scenario = scenario;
        this.first = first;
        this.count = count;
    }

    /** Takes the scenario, the first seed, the number of seeds and the number of threads. */
    public static void main(String[] arguments) {
        Scenario scenario = Scenario.valueOf(arguments[0].toUpperCase(Locale.ROOT));
        Campaign campaign = new Campaign(scenario, Long.parseLong(arguments[1]), Long.parseLong(arguments[2]));
        System.exit(campaign.run(Integer.parseInt(arguments[3])) ? 0 : 1);
    }

    private boolean run(int threads) {
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
                ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            timer.scheduleAtFixedRate(this::printProgress, 1, 1, TimeUnit.MINUTES);
            for (int i = 0; i < threads; i++) {
                pool.execute(this::runSeeds);
            }
        }
        counts.forEach((event, times) -> System.out.printf("%,14d  %s%n", times, event));
        if (!failed.isEmpty()) {
            System.out.println("The first seeds that failed: "
                    + failed.stream().limit(FAILURES_LISTED_MAX).toList());
        }
        System.out.printf(
                "%d of %d seeds passed: %.1f simulated hours, %.3f CPU-seconds a seed, trace %016x%n",
                passed.get(), count, simulatedNanos.get() / 3600e9, cpuNanos.get() / 1e9 / count, traceHash.get());
        return passed.get() == count;
    }

    private void printProgress() {
        System.out.printf("So far %d have passed, and %d have failed%n", passed.get(), failed.size());
    }

    private void runSeeds() {
        for (long next = started.getAndIncrement(); next < count; next = started.getAndIncrement()) {
            runSeed(first + next);
        }
        cpuNanos.addAndGet(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    }

    private void runSeed(long seed) {
        try {
            Simulator run = scenario.run(seed);
            run.counts().forEach((event, times) -> counts.merge(event, times, Long::sum));
            simulatedNanos.addAndGet(run.nowNanos());
            traceHash.addAndGet(run.traceHash());
            passed.incrementAndGet();
        } catch (AssertionError e) {
            failed.add(seed);
            System.out.println(e.getMessage());
            if (count == 1) {
                e.printStackTrace(System.out);
            }
        }
    }
}
