package io.stillframe.sim.cluster;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.FeedRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Follows a change feed through any of the nodes, and starts another whenever its own has become too old. */
final class FeedConsumer {
    private static final Duration PAUSE_MAX = Duration.ofMillis(150);

    private final World world;
    private final Simulator simulator;
    private final AsyncClient client;
    private final Span span;
    private final int limit;
    private final long grainNanos;
    private final List<FeedRecord> feeds = new ArrayList<>();
    private @Nullable String cursor;
    private long givenBytes;
    private boolean hurrying;
    private boolean stopped;

    private FeedConsumer(World world, String name, Span span, long grainNanos) {
        this.grainNanos = grainNanos;
        this.world = world;
        this.simulator = world.simulator();

        this.span = span;
        limit = simulator.pick(List.of(2, 20, 1000));
        SimProcess process = simulator.newMachine(name).start();
        client = new AsyncClient(
                process,
                process.newLoop("client"),
                ClientOptions.of(world.shape().addresses()));
        begin();
    }

    static List<FeedConsumer> startAll(World world) {
        return startAll(world, 1);
    }

    /** A feed starts a multiple of the grain before the present. A restored cluster takes only whole microseconds. */
    static List<FeedConsumer> startAll(World world, long grainNanos) {
        if (!world.shape().has(Extra.FEEDS)) {
            return List.of();
        }
        Span some = world.keys().randomSpan(world.simulator().random());
        return List.of(
                new FeedConsumer(world, "consumer1", Span.ALL, grainNanos),
                new FeedConsumer(world, "consumer2", some, grainNanos));
    }

    /**
     * On the healed cluster the feed must catch up. A pass is in key order, so one node's {@code export.rate} can bound all
     * consumers together. The wait is therefore longer by the time that this rate takes for the bytes that they do get.
     */
    void finish(Terminal terminal, List<FeedConsumer> all) {
        hurrying = true;
        long now = terminal.await("the time", AsyncClient::now);
        long rate = new Settings(0, new TreeMap<>(world.shape().settings())).get(Setting.EXPORT_RATE);
        BooleanSupplier hasCaughtUp = () -> !feeds.isEmpty() && feeds.getLast().resolved() > now;
        long startNanos = simulator.nowNanos();
        long bytesBefore = givenBytes(all);
        Duration allowed = Terminal.PATIENCE;
        while (!simulator.runUntil(hasCaughtUp, allowed.minusNanos(simulator.nowNanos() - startNanos))) {
            long bytes = givenBytes(all) - bytesBefore;
            Duration earned = Terminal.PATIENCE.plusSeconds(bytes / rate);
            simulator.log(() -> "FEEDS were given %d bytes, so they may take %s".formatted(bytes, earned));
            if (earned.equals(allowed)) {
                throw new AssertionError("No progress: waited %d s for a feed to catch up, and the feeds got %d bytes"
                        .formatted(allowed.toSeconds(), bytes));
            }
            allowed = earned;
        }
        stopped = true;
        feeds.forEach(feed -> feed.check(world.ledger()));
    }

    private static long givenBytes(List<FeedConsumer> consumers) {
        return consumers.stream().mapToLong(consumer -> consumer.givenBytes).sum();
    }

    private void begin() {
        client.now().whenComplete((now, failure) -> {
            if (failure == null) {
                cursor = null;
                long backNanos = simulator.between(Duration.ofMillis(5), Duration.ofSeconds(1));
                feeds.add(new FeedRecord(span, now - backNanos / grainNanos * grainNanos));
            }
            later(failure == null ? this::read : this::begin);
        });
    }

    private void read() {
        FeedRecord feed = feeds.getLast();
        int wanted = hurrying ? 1000 : limit;
        ask(new ReadChanges(span, cursor == null ? feed.resolved() : 0, cursor, wanted, false))
                .whenComplete((page, failure) -> later(() -> {
                    if (failure == null) {
                        onPage(feed, page, wanted);
                    } else {
                        onFailure(feed, failure);
                    }
                }));
    }

    /** Half of the calls go to a random node, and are given up early. */
    private CompletableFuture<ChangePage> ask(ReadChanges call) {
        return simulator.chance(0.5)
                ? client.changesFor(() -> 0, call, Duration.ofMillis(simulator.pick(List.of(0, 300))))
                : client.call(simulator.pick(world.shape().addresses()), call, Duration.ofSeconds(1));
    }

    private void onPage(FeedRecord feed, ChangePage page, int wanted) {
        if (page.versions().size() > wanted) {
            throw new AssertionError("A feed's page has more than " + wanted + " versions");
        }
        // A consumer that dies before it has saved a page's cursor asks with the one before.
        if (simulator.chance(0.9)) {
            feed.add(page);
            cursor = page.cursor();
            givenBytes +=
                    page.versions().stream().mapToLong(Version::logicalBytes).sum();
            simulator.log(() -> "FEED of %s at %d: %d versions"
                    .formatted(span, page.resolved(), page.versions().size()));
            simulator.count(page.awaitsRestore() ? "feed pages: awaiting a restore" : "feed pages: given");
            page.versions().forEach(_ -> simulator.count("feed versions: given"));
        }
        read();
    }

    private void onFailure(FeedRecord feed, Throwable failure) {
        ErrorCode code = Futures.codeOf(failure);
        simulator.count("feed pages: " + code);
        simulator.log(() -> "FEED of %s at %d: %s".formatted(span, feed.resolved(), Futures.messageOf(failure)));
        if (code == ErrorCode.TOOOLD) {
            boolean forRepair = Futures.messageOf(failure).contains("repair");
            client.now().thenAccept(now -> later(() -> requireTooOld(feed, now, forRepair)));
            begin();
        } else if (Futures.isTransient(failure)) {
            read();
        } else {
            throw new AssertionError("A feed failed with " + code + ": " + Futures.messageOf(failure), failure);
        }
    }

    /** A younger feed must have started in the middle of a restore, where reads are refused too. */
    private void requireTooOld(FeedRecord feed, long now, boolean forRepair) {
        if (now - feed.resolved() >= world.shape().retention().toNanos()) {
            return;
        }
        if (forRepair && world.history().isBeforeRepair(feed.resolved())) {
            simulator.count("feeds: ended by a repair");
            return;
        }
        if (feed.resolved() != feed.from() || !span.overlaps(Keyspace.RESTORED)) {
            throw new AssertionError("A feed at %d was called too old by %d".formatted(feed.resolved(), now));
        }
        requireUnreadable(span.intersect(Keyspace.RESTORED), feed.from());
    }

    private void requireUnreadable(Span keys, long start) {
        client.scan(keys, start, 1000)
                .whenComplete((page, failure) -> later(() -> {
                    if (failure == null && page.resume() == null) {
                        throw new AssertionError(
                                "A feed from %d was refused, though that time can be read".formatted(start));
                    } else if (failure == null) {
                        requireUnreadable(keys.withStart(page.resume()), start);
                    } else if (Futures.codeOf(failure) == ErrorCode.RESTORING) {
                        simulator.count("feeds: started in a restore");
                    } else if (Futures.codeOf(failure) != ErrorCode.TOOOLD) {
                        requireUnreadable(keys, start);
                    }
                }));
    }

    /** Also takes the step out of its future, which would swallow a failed check. */
    private void later(Runnable step) {
        simulator.after(simulator.between(Duration.ofMillis(5), PAUSE_MAX), () -> {
            if (!stopped) {
                step.run();
            }
        });
    }
}
