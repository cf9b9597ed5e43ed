package io.stillframe.machine;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoopGroup;
import io.stillframe.environment.Environment;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.ServerNetwork;
import io.stillframe.net.Dialler;
import io.stillframe.net.NettyLoop;
import io.stillframe.net.Threads;
import io.stillframe.net.Tls;
import io.stillframe.runtime.Loop;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The real machine. Threads start when first used, and are daemons. */
public final class NettyEnvironment implements Environment, AutoCloseable {
    /** A loop needs a writer, and a share of the network loops. */
    private static final int CORES_PER_RANGE_LOOP = 3;

    /** Each has batches in flight, whose replies may be large. */
    private static final long HEAP_BYTES_PER_RANGE_LOOP = 320 << 20;

    private static final int RANGE_LOOPS_MAX = 8;

    private final Consumer<Throwable> onFailure;
    private final @Nullable Tls tls;
    private final Threads threads;
    private final List<Loop> networkLoops;
    private final NodeMemory memory;
    private final NettyNetwork network;
    private final LoopProbe probe = new LoopProbe(this::onAnyNetworkLoop);
    private final Crowd crowd = new Crowd();
    private final SpareCores spareCores = new SpareCores(new LinuxScheduler(), crowd::isPresent);
    private final SteadyClock steadyClock = SteadyClock.ofThisMachine();

    /**
     * Makes an environment whose owner decides what a failure does.
     *
     * @param networkThreads how many loops serve accepted connections
     * @param onFailure hears of {@link #halt}, and of anything that a task or a receiver throws
     */
    public NettyEnvironment(int networkThreads, @Nullable Tls tls, Consumer<Throwable> onFailure) {
        this(networkThreads, tls, NodeMemory.ofThisProcess(), onFailure);
    }

    public NettyEnvironment(int networkThreads, @Nullable Tls tls, NodeMemory memory, Consumer<Throwable> onFailure) {
        this.memory = memory;
        this.onFailure = onFailure;
        this.tls = tls;
        threads = new Threads(onFailure);
        EventLoopGroup group = threads.newLoops("network", networkThreads, this::pollGapNanos);
        networkLoops = new ServerLoops(group, onFailure).all();
        network = new NettyNetwork(group, threads, tls, memory, crowd, onFailure);
        Executor reviewer = threads.newWorkers("spare-cores", 1);
        crowd.afterEachReview(() -> spareCores.reviewOn(reviewer));
    }

    /** For a process that is no node, in which an uncaught exception is only logged. */
    public static NettyEnvironment forClient(@Nullable Tls tls) {
        return new NettyEnvironment(1, tls, Threads::logFailure);
    }

    @Override
    public Loop newLoop(String name) {
        return threads.newLoop(name);
    }

    @Override
    public Loop newServingLoop(String name) {
        return new NettyLoop(
                threads.newLoops(name, 1, () -> spareCores.areScarce() ? pollGapNanos() : 0)
                        .next(),
                onFailure);
    }

    @Override
    public int rangeLoops() {
        long byCores = (Runtime.getRuntime().availableProcessors() + 1L) / CORES_PER_RANGE_LOOP;
        return Math.clamp(Math.min(byCores, memory.heapBytes() / HEAP_BYTES_PER_RANGE_LOOP), 1, RANGE_LOOPS_MAX);
    }

    @Override
    public Executor newWorkers(String name, int count) {
        return threads.newWorkers(name, count);
    }

    @Override
    public Executor newBackgroundWorkers(String name, int count) {
        spareCores.addBackgroundThreads(name + "-");
        AtomicInteger started = new AtomicInteger();
        return threads.newWorkers(
                count, work -> new BackgroundThread(name + "-" + started.incrementAndGet(), work, probe));
    }

    @Override
    public Executor newUrgentWorker(String name) {
        return threads.newWorkers(
                1,
                work -> Thread.ofPlatform().name(name + "-1").daemon().unstarted(() -> {
                    Niceness.set(Niceness.THIS_THREAD, Niceness.URGENT);
                    work.run();
                }));
    }

    private long pollGapNanos() {
        return crowd.isPresent() && !spareCores.areAmple() ? Crowd.POLL_GAP.toNanos() : 0;
    }

    /** Not the group's own choice, which is the one that shares out connections. */
    private void onAnyNetworkLoop(Runnable task) {
        networkLoops
                .get(ThreadLocalRandom.current().nextInt(networkLoops.size()))
                .execute(task);
    }

    @Override
    public RandomGenerator newRandom() {
        return new SplittableRandom(new SecureRandom().nextLong());
    }

    @Override
    public long steadyNanos() {
        return steadyClock.nanos();
    }

    @Override
    public String boot() {
        return SteadyClock.BOOT;
    }

    @Override
    public boolean isWallClockSynchronised() {
        return TimeService.isSynchronised();
    }

    @Override
    public long wallNanos() {
        return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public ServerNetwork network() {
        return network;
    }

    @Override
    public NodeMemory memory() {
        return memory;
    }

    @Override
    public void halt(Throwable cause) {
        onFailure.accept(cause);
    }

    public @Nullable Tls tls() {
        return tls;
    }

    /** A bootstrap for speaking another protocol on one of this environment's loops. */
    public Bootstrap bootstrap(Loop loop) {
        return Dialler.bootstrap((NettyLoop) loop);
    }

    /** Starts loops for serving another protocol, whose load then does not delay the network's own. */
    public ServerLoops newServerLoops(String name, int count) {
        return new ServerLoops(threads.newLoops(name, count, Threads.NO_POLL_GAP), onFailure);
    }

    /** Closes every connection and ends every thread, after the tasks already queued. It waits a few seconds at most. */
    @Override
    public void close() {
        threads.close();
    }
}
