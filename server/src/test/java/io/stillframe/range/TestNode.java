package io.stillframe.range;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.host.RangeHost;
import io.stillframe.range.host.RangeHostConfig;
import io.stillframe.range.host.RangeThreads;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.range.olddisk.Doubts;
import io.stillframe.range.peer.Peers;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimFolder;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.SlowReplay;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;

/** The range layer of one simulated node, with nothing above it. */
final class TestNode implements RangeListener {
    final int id;
    final SimMachine machine;
    SimFolder logFolder = new SimFolder();
    WalOptions logOptions = WalOptions.DEFAULT;
    MemoryDisk storeDisk = new MemoryDisk();
    SimProcess process;
    Store store;
    Wal wal;
    RangeHost ranges;
    String staleEvidence;

    /** Whether its machine would call the disk current at a restart. */
    boolean vouchedFor;

    LongFunction<Duration> replayDelay = _ -> Duration.ZERO;
    Function<Request, CompletableFuture<Response>> carrier = _ -> new CompletableFuture<>();
    UnaryOperator<Store> storeWrapper = UnaryOperator.identity();

    private final Simulator simulator;
    private final Peers peers;
    private Executor writer;
    private List<Runnable> heldWrites;
    private Runnable afterInstantWrite;

    TestNode(int id, Simulator simulator, Peers peers) {
        this.id = id;
        this.simulator = simulator;
        this.peers = peers;
        this.machine = simulator.newMachine("n" + id);
    }

    void start(List<RangeDescriptor> founding, boolean diskInDoubt) {
        process = machine.start();
        vouchedFor = !diskInDoubt;
        RangeThreads threads = RangeThreads.start(process);
        Loop loop = threads.loop();
        writer = process.newWorkers("writer", 1);
        store = storeWrapper.apply(storeDisk.open(process, loop));
        if (!founding.isEmpty()) {
            RangeHost.found(store, founding, false);
        }
        try {
            wal = SlowReplay.wrap(Wal.open(process, loop, logFolder.mount(), logOptions), loop, replayDelay);
            ranges = RangeHost.start(new RangeHostConfig(
                    id,
                    process,
                    new RangeThreads(
                            threads.first(),
                            loop,
                            this::write,
                            Collections.<Executor>nCopies(process.rangeLoops(), this::write)),
                    wal,
                    store,
                    peers,
                    new TestCourier(loop, carrier),
                    diskInDoubt ? DiskAge.UNKNOWN : DiskAge.CURRENT,
                    Long.MAX_VALUE,
                    _ -> true,
                    this));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    void losePower() {
        process.cutPower();
        logFolder.losePower(simulator.random());
        storeDisk.crash(simulator.random());
    }

    /** A power cut that leaves the store with nothing beyond its last flush. */
    void loseAllThatIsUnflushed() {
        storeDisk = storeDisk.copy();
        losePower();
    }

    /** Stops this node from applying entries, while it goes on logging and acknowledging them. */
    void holdWriter() {
        heldWrites = new ArrayList<>();
    }

    void releaseWriter() {
        heldWrites.forEach(writer::execute);
        heldWrites = null;
    }

    /** The writer's thread, and then another, run while the range loop stands still just after giving it work. */
    void overtakeLoopOnEachWrite(Runnable otherThread) {
        afterInstantWrite = otherThread;
    }

    private void write(Runnable task) {
        if (afterInstantWrite != null) {
            task.run();
            afterInstantWrite.run();
        } else if (heldWrites == null) {
            writer.execute(task);
        } else {
            heldWrites.add(task);
        }
    }

    @Override
    public void onMetaLease(MetaLease lease) {}

    /** Whether a restart would put no replica in doubt. */
    boolean isPastDoubt() {
        return vouchedFor && Doubts.assumedAge(wal, DiskAge.CURRENT) == DiskAge.CURRENT;
    }

    @Override
    public void onRangeChanged(long rangeId) {}

    @Override
    public void onVouchedFor() {
        vouchedFor = true;
    }

    @Override
    public void onLogDurable(long position) {}

    @Override
    public void onStaleDisk(String evidence) {
        staleEvidence = evidence;
    }
}
