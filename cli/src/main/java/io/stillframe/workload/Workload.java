package io.stillframe.workload;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Threads and connections with which to load a store, run traffic on it and check it. Its methods block. */
public final class Workload implements AutoCloseable {
    private static final int CLOSED_LOOP_IN_FLIGHT = 2048;
    private static final int OPEN_LOOP_IN_FLIGHT = 16_384;
    private static final int IN_FLIGHT_BYTES_MAX = 64 << 20;
    private static final long PROGRESS_MILLIS = 200;

    /** A load writes at this many places in turn, so that it keeps all ranges busy and not just the last. */
    private static final int LOAD_STREAMS = 256;

    private final WorkloadOptions options;
    private final Keys keys;
    private final NettyEnvironment environment;
    private final List<Lane> lanes = new ArrayList<>();

    /** One thread and its connections. */
    record Lane(Loop loop, List<Driver> drivers) {}

    public Workload(WorkloadOptions options, @Nullable Tls tls, Driver.Factory factory) {
        options.check();
        this.options = options;
        keys = new Keys(options.keyBytes);
        environment = NettyEnvironment.forClient(tls);
        int connections = options.connections == 0 ? options.threads : options.connections;
        int threads = Math.min(options.threads, connections);
        while (lanes.size() < (options.inFlight == 0 ? threads : Math.min(threads, options.inFlight))) {
            lanes.add(new Lane(environment.newLoop("workload"), new ArrayList<>()));
        }
        for (int index = 0; index < connections; index++) {
            Lane lane = lanes.get(index % lanes.size());
            lane.drivers().add(factory.open(environment, lane.loop(), index));
        }
    }

    /** The keys in this part at which to split, so that all parts together make this many equal ranges. */
    public List<Key> splitKeys(Part part, int ranges) {
        return LongStream.range(1, ranges)
                .map(range -> range * options.keys / ranges)
                .filter(number -> number >= part.firstOf(options.keys) && number < part.endOf(options.keys))
                .distinct()
                .mapToObj(keys::account)
                .toList();
    }

    /** Writes each key of the part, and tells now and then how many are done. */
    public void load(Part part, LongConsumer onProgress) throws InterruptedException {
        long first = part.firstOf(options.keys);
        long count = part.sizeOf(options.keys);
        long streamKeys = count / LOAD_STREAMS;
        Sweep.Step put = (driver, index) -> {
            boolean leftOver = index >= streamKeys * LOAD_STREAMS;
            long number = first + (leftOver ? index : index % LOAD_STREAMS * streamKeys + index / LOAD_STREAMS);
            return driver.put(keys.account(number), Values.create(number, Values.LOADED, options.valueBytes));
        };
        sweep(count, put, onProgress);
    }

    /** Runs traffic for its duration, or until asked to stop. */
    public Report run(TrafficOptions traffic, BooleanSupplier stopRequested, Consumer<Report.Window> onWindow)
            throws IOException, InterruptedException {
        traffic.check(options);
        requireReachable();
        prepareDrivers();
        try (Run run = new Run(options, traffic)) {
            int inFlight = inFlightPerLane(traffic.rate == 0 ? CLOSED_LOOP_IN_FLIGHT : OPEN_LOOP_IN_FLIGHT);
            List<Generator> generators = lanes.stream()
                    .map(lane -> new Generator(run, lane.loop(), lane.drivers(), traffic.rate / lanes.size(), inFlight))
                    .toList();
            Loop.Timer clock = traffic.mix.getOrDefault(Kind.ASOF, 0) > 0 ? followClock(run) : () -> {};
            try {
                return new Timeline(generators, traffic, stopRequested).run(onWindow);
            } finally {
                clock.cancel();
            }
        }
    }

    /** Reads every key that the check knows of, as of a timestamp or, if that is 0, as it is now. */
    public void readInto(RecordCheck check, long asOf, LongConsumer onProgress) throws InterruptedException {
        List<Key> recorded = check.keys();
        Sweep.Step get = (driver, index) -> {
            Key key = recorded.get((int) index);
            return (asOf == 0 ? driver.get(key) : driver.getAsOf(key, asOf)).thenAccept(check::accept);
        };
        sweep(recorded.size(), get, onProgress);
    }

    /** A timestamp at or after every acknowledged write. */
    public long now() {
        return Futures.await(onFirstDriver(Driver::now));
    }

    /** Adds up every account's balance and the fees. {@link Request#LATEST} is right only while no transfer runs. */
    public Books audit(long asOf, LongConsumer onProgress) throws InterruptedException {
        AtomicReference<Books> books = new AtomicReference<>(Books.EMPTY);
        Sweep.Step add = (driver, index) -> driver.balance(index == options.keys ? Keys.FEES : keys.funds(index), asOf)
                .thenAccept(balance -> books.updateAndGet(before -> before.with(balance)));
        sweep(options.keys + 1L, add, onProgress);
        return Objects.requireNonNull(books.get());
    }

    @Override
    public void close() {
        lanes.forEach(lane -> lane.loop().execute(() -> lane.drivers().forEach(Driver::close)));
        environment.close();
    }

    private void sweep(long count, Sweep.Step step, LongConsumer onProgress) throws InterruptedException {
        requireReachable();
        Sweep sweep = new Sweep(count, step);
        sweep.start(lanes, inFlightPerLane(CLOSED_LOOP_IN_FLIGHT));
        while (!sweep.outcome.isDone()) {
            TimeUnit.MILLISECONDS.sleep(PROGRESS_MILLIS);
            onProgress.accept(sweep.done());
        }
        Futures.await(sweep.outcome);
    }

    /** A wrong address then gives one clear error, and not a run full of them. */
    private void requireReachable() {
        Futures.await(onFirstDriver(driver -> driver.ping(keys.account(0))));
    }

    private void prepareDrivers() {
        lanes.stream()
                .flatMap(lane -> lane.drivers().stream()
                        .map(driver -> CompletableFuture.completedFuture(driver)
                                .thenComposeAsync(Driver::prepare, lane.loop())))
                .toList()
                .forEach(Futures::await);
    }

    private Loop.Timer followClock(Run run) {
        run.pastTimestamp = now();
        AtomicLong latest = new AtomicLong(run.pastTimestamp);
        Runnable advance =
                () -> onFirstDriver(Driver::now).thenAccept(now -> run.pastTimestamp = latest.getAndSet(now));
        return lanes.getFirst().loop().repeat(Duration.ofSeconds(1), advance);
    }

    private <T> CompletableFuture<T> onFirstDriver(Function<Driver, CompletableFuture<T>> call) {
        Lane lane = lanes.getFirst();
        return CompletableFuture.completedFuture(lane.drivers().getFirst()).thenComposeAsync(call, lane.loop());
    }

    private int inFlightPerLane(int usual) {
        int total =
                options.inFlight == 0 ? Math.min(usual, IN_FLIGHT_BYTES_MAX / options.valueBytes) : options.inFlight;
        return Math.max(1, total / lanes.size());
    }
}
