package io.stillframe.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.switchover.WarmUpNode;
import io.stillframe.disk.Folders;
import io.stillframe.machine.Niceness;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.range.Ranges;
import io.stillframe.range.ReplicaStatus;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the code that serves requests before a standby's first one comes, by running {@link WarmUpTraffic} on a
 * {@link ScratchCluster}. It goes on only while the metadata leader keeps asking, so it ends when the cluster opens. No failure of
 * it harms the node. See journal/warm-standby.md.
 */
final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private static final Duration WANTED_FOR = Duration.ofSeconds(3);
    private static final Duration AFTER_THE_PAUSE = Duration.ofSeconds(1);
    private static final Duration TIME_MAX = Duration.ofSeconds(60);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

    /** The optimising compiler takes a method after some 15,000 calls, and each kind of request is only a share. */
    private static final long REQUESTS_MIN = 100_000;

    /** A former source that has served fewer warms up like any standby. */
    private static final long SERVED_MIN = 20_000;

    /** Of one core. It never reaches zero. */
    private static final double QUIET_COMPILERS = 0.25;

    private final Path folder;
    private final boolean usesTls;
    private volatile long askedNanos;
    private volatile boolean isOver;
    private volatile long answered;
    private @Nullable Thread thread;

    WarmUp(NodeOptions options) throws IOException {
        folder = options.dir().resolve("warm-up");
        usesTls = options.certsDir() != null;
        deleteFolder();
    }

    void serve(Node node) {
        node.cluster().thenAccept(cluster -> cluster.loop().execute(() -> attach(node, cluster)));
    }

    private void attach(Node node, Cluster cluster) {
        cluster.handle(WarmUpNode.class, Role.NODE, _ -> completedFuture(new WarmUpNode.State(goOn())));
        cluster.watchSettings(settings -> {
            FindSuccessor.Reply fence = settings.fence();
            if (fence != null && fence.closedBecause() == null && fence.successor() != null) {
                // A source has paused for a switchover, and has better things to do just now.
                cluster.loop().schedule(AFTER_THE_PAUSE, () -> noteIfServed(node.ranges()));
            }
        });
    }

    private void noteIfServed(@Nullable Ranges ranges) {
        if (ranges != null && !isOver) {
            ranges.replicas().thenAccept(all -> {
                if (all.stream().mapToLong(ReplicaStatus::requests).sum() >= SERVED_MIN) {
                    isOver = true;
                }
            });
        }
    }

    /** Returns whether there is nothing more to wait for. */
    synchronized boolean goOn() {
        askedNanos = System.nanoTime();
        boolean isRunning = thread != null && thread.isAlive();
        if (!isOver && !isRunning) {
            thread = Thread.ofPlatform().name("warm-up").daemon().start(this::run);
            return false;
        }
        return !isRunning;
    }

    /** How many requests its last run has made. */
    long answered() {
        return answered;
    }

    private boolean isWanted() {
        return !isOver && System.nanoTime() - askedNanos < WANTED_FOR.toNanos();
    }

    private void run() {
        // Its threads inherit this.
        Niceness.lowerThisThread();
        LOG.info("Warming up. Lines about other nodes, at {}, are of a scratch cluster", ScratchCluster.HOST);
        try {
            try (ScratchCluster cluster = new ScratchCluster(folder)) {
                cluster.form(usesTls);
                drive(cluster);
            } finally {
                deleteFolder();
            }
        } catch (IOException | InterruptedException | RuntimeException failure) {
            isOver = true;
            LOG.warn("The node could not warm up, and may be slow for its first seconds: {}", failure.toString());
        }
    }

    private void drive(ScratchCluster cluster) throws InterruptedException {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        long startNanos = System.nanoTime();
        WarmUpTraffic traffic = WarmUpTraffic.start(cluster);
        while (isWanted()) {
            long compiledMillis = compilers.getTotalCompilationTime();
            cluster.pause(LOOK_EVERY);
            double compiling = (double) (compilers.getTotalCompilationTime() - compiledMillis) / LOOK_EVERY.toMillis();
            answered = traffic.answered();
            Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
            if ((answered >= REQUESTS_MIN && compiling < QUIET_COMPILERS) || took.compareTo(TIME_MAX) > 0) {
                isOver = true;
                LOG.info("Warmed up with {} requests in {} s", answered, took.toSeconds());
            }
        }
    }

    private void deleteFolder() throws IOException {
        if (Files.exists(folder)) {
            Folders.deleteTree(folder);
        }
    }

    /** The next start deletes what an unfinished one leaves. */
    @Override
    public void close() {
        isOver = true;
    }
}
