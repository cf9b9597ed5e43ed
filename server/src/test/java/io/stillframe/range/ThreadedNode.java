package io.stillframe.range;

import io.stillframe.environment.Environment;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.range.host.RangeHost;
import io.stillframe.range.host.RangeHostConfig;
import io.stillframe.range.host.RangeThreads;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.range.peer.Peers;
import io.stillframe.storage.Store;
import io.stillframe.storage.Stores;
import io.stillframe.wal.LogDirectory;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The range layer of one node on real threads and files, with nothing above it. */
final class ThreadedNode implements RangeListener, AutoCloseable {
    /** So small that the log is cleaned, and old entries are read back, within a second. */
    private static final WalOptions SMALL_LOG = new WalOptions(256 << 10, 32 << 10, 32 << 10, 16 << 10);

    final RangeThreads threads;
    final RangeHost ranges;
    private final NettyEnvironment machine;
    private final Store store;
    private final Wal wal;

    /** Replaces what a method of the {@link Environment} has returned. */
    interface Tampering {
        Object apply(String method, Object[] arguments, Object result);
    }

    ThreadedNode(
            int id, Path folder, RangeDescriptor first, Peers peers, Tampering tampering, Consumer<Throwable> onFailure)
            throws IOException {
        machine = new NettyEnvironment(1, null, onFailure);
        Environment environment = (Environment) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) ->
                        tampering.apply(method.getName(), arguments, method.invoke(machine, arguments)));
        threads = RangeThreads.start(environment);
        store = Stores.open(folder.resolve("store"), 64 << 20, machine, threads.first());
        RangeHost.found(store, List.of(first), false);
        wal = Wal.open(machine, threads.loop(), LogDirectory.at(folder.resolve("log")), SMALL_LOG);
        ranges = RangeHost.start(new RangeHostConfig(
                id,
                environment,
                threads,
                wal,
                store,
                peers,
                new TestCourier(threads.loop(), _ -> new CompletableFuture<>()),
                DiskAge.CURRENT,
                Long.MAX_VALUE,
                _ -> true,
                this));
    }

    @Override
    public void close() {
        ranges.close();
        CompletableFuture.runAsync(() -> {}, threads.loop()).join();
        CompletableFuture.runAsync(() -> {}, threads.writer()).join();
        wal.close();
        machine.close();
        store.close();
    }

    @Override
    public void onMetaLease(MetaLease lease) {}

    @Override
    public void onRangeChanged(long rangeId) {}

    @Override
    public void onVouchedFor() {}

    @Override
    public void onLogDurable(long position) {}

    @Override
    public void onStaleDisk(String evidence) {
        machine.halt(new AssertionError(evidence));
    }
}
