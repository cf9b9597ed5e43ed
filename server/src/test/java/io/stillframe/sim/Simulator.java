package io.stillframe.sim;

import io.stillframe.environment.Tuning;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Virtual time, the events that wait for it, and the source of all randomness. */
public final class Simulator {
    private static final boolean VERBOSE = Boolean.getBoolean("sim.verbose");

    /** Turns a livelock into a failure. */
    private static final long EVENTS_MAX = 50_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<String, Long> counts = new TreeMap<>();
    private final SplittableRandom random;
    private final SimNetwork network;
    private Tuning tuning = Tuning.USUAL;
    private int rangeLoopsMax = 1;
    private double threadPauseRate = 0.01;
    private boolean followsTrails;
    private long nowNanos;
    private long scheduled;
    private long traceHash;

    private record Event(long atNanos, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNanos == other.atNanos ? Long.compare(order, other.order) : Long.compare(atNanos, other.atNanos);
        }
    }

    /** For a choice that must leave the random numbers of other seeds as they are. */
    public final long seed;

    public Simulator(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        network = new SimNetwork(this);
    }

    /** One whose seed also chooses the timeouts and limits. A scripted test has the usual ones. */
    static Simulator withKnobs(long seed) {
        Simulator simulator = new Simulator(seed);
        simulator.tuning = new Knobs(simulator, seed);
        return simulator.withSeveralRangeLoops();
    }

    /** Has each start of a node choose how many range loops it runs, as a move to another machine would. */
    public Simulator withSeveralRangeLoops() {
        rangeLoopsMax = 4;
        return this;
    }

    int chooseRangeLoops() {
        return rangeLoopsMax == 1 ? 1 : 1 + random.nextInt(rangeLoopsMax);
    }

    public Tuning tuning() {
        return tuning;
    }

    /** A machine whose addresses are {@code name:port}. */
    public SimMachine newMachine(String name) {
        return new SimMachine(this, name);
    }

    public SimNetwork network() {
        return network;
    }

    /** True time, which no simulated code can see. */
    public long nowNanos() {
        return nowNanos;
    }

    public SplittableRandom random() {
        return random;
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** A number of nanoseconds in which each order of magnitude is equally likely. */
    public long between(Duration min, Duration max) {
        double ratio = (double) max.toNanos() / min.toNanos();
        return (long) (min.toNanos() * StrictMath.pow(ratio, random.nextDouble()));
    }

    /** For a test that bounds a wait, which the threads' own rare pauses of up to 50 ms would blur. */
    public void stopPausingThreads() {
        threadPauseRate = 0;
    }

    /**
     * From now on each task knows its {@link Trail}. Frames and threads take fixed times, so that the same path is always the
     * slowest: a millisecond for a frame, more for a worker, which stands for the disk, and next to nothing for a loop.
     */
    public void followTrails() {
        followsTrails = true;
    }

    boolean followsTrails() {
        return followsTrails;
    }

    double threadPauseRate() {
        return threadPauseRate;
    }

    public void after(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, scheduled++, action));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Returns whether the condition came true in time. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long deadline = nowNanos + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().atNanos() > deadline) {
                nowNanos = deadline;
                return false;
            }
            if (scheduled > EVENTS_MAX) {
                throw new AssertionError("Livelock: more than " + EVENTS_MAX + " events");
            }
            Event event = events.remove();
            nowNanos = event.atNanos();
            trace(event.atNanos() ^ event.order());
            event.action().run();
        }
        return true;
    }

    /** Runs until the condition is true, and fails if that takes too long. */
    public void await(String what, Duration limit, BooleanSupplier condition) {
        if (!runUntil(condition, limit)) {
            throw new AssertionError("No progress: waited " + limit.toSeconds() + " s for " + what);
        }
    }

    /** Fails the run from a place, such as a future's callback, where a throw would be swallowed. */
    public void fail(String message, Throwable cause) {
        after(0, () -> {
            throw new AssertionError(message, cause);
        });
    }

    /** Mixes a value into the hash that two runs of one seed must agree on. */
    public void trace(long value) {
        traceHash = Long.rotateLeft(traceHash ^ value, 27) * 0x9e3779b97f4a7c15L;
    }

    void traceFrame(byte[] frame) {
        trace(Arrays.hashCode(frame));
    }

    public long traceHash() {
        return traceHash;
    }

    /** Records that something happened, so that a campaign can show which paths it reached. */
    public void count(String event) {
        counts.merge(event, 1L, Long::sum);
    }

    public Map<String, Long> counts() {
        return counts;
    }

    /** Tells the story of a run, when one seed is replayed. */
    public void log(Supplier<String> message) {
        if (VERBOSE) {
            System.out.printf("%11.6f %s%n", nowNanos / 1e9, message.get());
        }
    }
}
