package io.stillframe.node;

import com.sun.management.OperatingSystemMXBean;
import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.machine.TimeSlice;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node on this machine until it is stopped. If its disk proves old or damaged, it starts again as a new node. */
public final class NodeProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private static final Path MEMO_FOLDER = Path.of("/dev/shm");
    private static final long DEFAULT_MEMORY_BYTES_MIN = 128L << 20;
    private static final long DEFAULT_MEMORY_BYTES_MAX = 4L << 30;

    private final NodeOptions options;
    private final Endpoints endpoints;
    private final DataDirectory directory;
    private final WarmUp warmUp;
    private final CompletableFuture<Void> closing = new CompletableFuture<>();
    private final CompletableFuture<Stop> stopped = new CompletableFuture<>();
    private volatile Run run;

    /** Why the node has stopped, if it has not failed. */
    public enum Stop {
        CLOSED,
        REMOVED
    }

    /** Why a run ends. */
    private sealed interface Ending {
        record Stopped(Stop stop) implements Ending {}

        record UnusableDisk(String evidence) implements Ending {}

        record CannotRun(String reason) implements Ending {}
    }

    private record Run(Incarnation incarnation, CompletableFuture<Ending> ending) {}

    private NodeProcess(NodeOptions options, Endpoints endpoints, DataDirectory directory) throws IOException {
        this.options = options;
        this.endpoints = endpoints;
        this.directory = directory;
        try {
            warmUp = new WarmUp(options);
            String damage = directory.notedDamage();
            if (damage != null) {
                setAside(directory, damage);
            }
            run = startRun();
        } catch (IOException | RuntimeException failure) {
            directory.close();
            throw failure;
        }
    }

    /** Returns once the node listens. Throws {@link StillframeException} if the options or the directory will not do. */
    public static NodeProcess start(NodeOptions options) {
        return start(options, MEMO_FOLDER);
    }

    /** The same with another place for the note that outlives a restart. A node that never restarts need leave none behind. */
    public static NodeProcess start(NodeOptions options, Path memoFolder) {
        Endpoints endpoints = Endpoints.of(options);
        // The node's threads inherit this. Those of the collector and the compiler are running already.
        TimeSlice.shortenForThisThread();
        try {
            NodeProcess process = new NodeProcess(
                    options, endpoints, DataDirectory.open(options.dir(), memoFolder, memoryBytes(options)));
            Thread.ofPlatform().name("rehearsal").daemon().start(() -> {
                Archive.rehearse(options.dir());
                BackupService.rehearse();
                Destinations.rehearse();
            });
            Thread.ofPlatform().name("supervisor").start(process::supervise);
            return process;
        } catch (IOException failure) {
            throw cannotUse(options, failure);
        }
    }

    public Admin.Description describe() {
        return run.incarnation().node().describe();
    }

    /** Blocks until the node has stopped. Throws {@link StillframeException} if it has failed. */
    public Stop awaitStop() {
        return Futures.await(stopped);
    }

    /** Hands the node's leases over, and stops it. */
    @Override
    public void close() {
        closing.complete(null);
        stopped.handle((_, _) -> this).join();
    }

    private Run startRun() {
        CompletableFuture<Ending> ending = new CompletableFuture<>();
        closing.thenRun(() -> ending.complete(new Ending.Stopped(Stop.CLOSED)));
        NodeConfig.Listener listener = new NodeConfig.Listener() {
            @Override
            public void onUnusableDisk(String evidence) {
                ending.complete(new Ending.UnusableDisk(evidence));
            }

            @Override
            public void onRemoved() {
                ending.complete(new Ending.Stopped(Stop.REMOVED));
            }

            @Override
            public void onCannotRun(String reason) {
                ending.complete(new Ending.CannotRun(reason));
            }
        };
        Incarnation incarnation = new Incarnation(options, endpoints, directory, listener);
        warmUp.serve(incarnation.node());
        return new Run(incarnation, ending);
    }

    private void supervise() {
        try {
            stopped.complete(runUntilStopped());
        } catch (IOException failure) {
            stopped.completeExceptionally(cannotUse(options, failure));
        } catch (RuntimeException | Error failure) {
            stopped.completeExceptionally(failure);
        }
    }

    private Stop runUntilStopped() throws IOException {
        try (directory;
                warmUp) {
            while (true) {
                switch (awaitEnd()) {
                    case Ending.Stopped(Stop stop) -> {
                        return stop;
                    }
                    case Ending.CannotRun(String reason) -> throw new StillframeException(ErrorCode.ERR, reason);
                    case Ending.UnusableDisk(String evidence) -> {
                        setAside(directory, evidence);
                        run = startRun();
                    }
                }
            }
        }
    }

    private Ending awaitEnd() {
        Ending ending = run.ending().join();
        if (ending.equals(new Ending.Stopped(Stop.CLOSED))) {
            LOG.info("Handing the leases over, and stopping");
            run.incarnation().handOver();
        }
        run.incarnation().close();
        return ending;
    }

    private static void setAside(DataDirectory directory, String evidence) throws IOException {
        LOG.warn("This node's data cannot be used: {}", evidence);
        LOG.warn(
                "It is now in {}. Keep that until `stillframe status` shows no under-replicated range. Rejoining as a new node",
                directory.setAside());
    }

    private static long memoryBytes(NodeOptions options) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return options.memoryBytes() > 0
                ? options.memoryBytes()
                : defaultMemoryBytes(machineBytes, Runtime.getRuntime().maxMemory());
    }

    /** A large machine holds more data, and so needs more index pages. Only a large heap has room for those. */
    static long defaultMemoryBytes(long machineBytes, long heapBytes) {
        return Math.clamp(
                machineBytes / 8, DEFAULT_MEMORY_BYTES_MIN, Math.max(DEFAULT_MEMORY_BYTES_MAX, heapBytes / 2));
    }

    private static StillframeException cannotUse(NodeOptions options, IOException failure) {
        return new StillframeException(
                ErrorCode.ERR, "cannot use " + options.dir() + " as a data directory: " + failure);
    }
}
