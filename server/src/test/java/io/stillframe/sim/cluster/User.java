package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.History;
import io.stillframe.sim.history.WriteCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** An application: it makes random requests through the production client, and reports them to the history. */
final class User {
    private static final Set<ErrorCode> OUTAGES =
            EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.UNKNOWN);
    private static final Set<ErrorCode> BAD_TIMES = EnumSet.of(ErrorCode.TOOOLD, ErrorCode.FUTURE, ErrorCode.RESTORING);
    private static final int OUTSTANDING_MAX = 6;
    private static final int LARGE_VALUE_BYTES = 17 << 10;

    final SimMachine machine;

    private final Simulator simulator;
    private final RandomGenerator random;
    private final History history;
    private final Keyspace keys;
    private final Shape shape;
    private final Loop loop;
    private final AsyncClient client;
    private final Map<Key, Long> knownVersions = new HashMap<>();
    private long newestSeen;
    private int outstanding;
    private int largeValuesLeft;
    private boolean stopped;
    private List<User> others = List.of();

    User(World world, String name) {
        simulator = world.simulator();
        random = simulator.random();
        history = world.history();
        keys = world.keys();
        shape = world.shape();
        largeValuesLeft = switch (shape.settings().get("export.rate")) {
            case "unlimited" -> 50;
            case "32KiB" -> 2;
            default -> 0;
        };
        machine = simulator.newMachine(name);
        SimProcess process = machine.start();
        loop = process.newLoop("client");
        Duration timeout = Duration.ofMillis(simulator.pick(List.of(300, 2_000, 20_000)));
        client = new AsyncClient(
                process, loop, ClientOptions.of(shape.addresses()).withTimeout(timeout));
        loop.execute(this::act);
    }

    /** Lets the users tell each other of their answers at once, by a way that the cluster does not see. */
    static void introduce(List<User> users) {
        users.forEach(user ->
                user.others = users.stream().filter(other -> other != user).toList());
    }

    void stop() {
        stopped = true;
    }

    boolean isIdle() {
        return outstanding == 0;
    }

    private void act() {
        if (stopped) {
            return;
        }
        if (outstanding < OUTSTANDING_MAX) {
            makeRequest();
        }
        loop.schedule(Duration.ofNanos(random.nextLong(shape.thinkTimeMax().toNanos())), this::act);
    }

    /** A write that may have been caused by another user's answer, and so must be stamped above it. */
    private void react() {
        if (!stopped && outstanding < OUTSTANDING_MAX) {
            write(List.of(), Step.put(simulator.pick(keys.registers), newValue()));
        }
    }

    private void makeRequest() {
        Key register = simulator.pick(keys.registers);
        Key counter = simulator.pick(keys.counters);
        switch (random.nextInt(20)) {
            case 0, 1 -> write(List.of(), Step.put(register, newValue()));
            case 2 -> write(List.of(), Step.delete(random.nextBoolean() ? register : counter));
            case 3 -> write(List.of(unchanged(register)), Step.put(register, newValue()));
            case 4 -> write(List.of(), new Step.Set(register, newValue(), Step.When.IF_ABSENT, null, true));
            case 5, 6 -> write(List.of(), newIncrement(counter));
            case 7 -> pipeline(register, counter);
            case 8 -> writeGroup(simulator.pick(keys.groups));
            case 9, 10 -> read(List.of(simulator.pick(keys.all)));
            case 11 -> read(someKeys());
            case 12 -> read(simulator.pick(keys.groups));
            case 13 -> readAsOf(someKeys(), someTimestamp());
            case 14 -> scan(random.nextBoolean() ? Request.LATEST : someTimestamp());
            case 15 -> watch(simulator.pick(keys.groups));
            case 16 -> flicker(simulator.pick(keys.groups).get(2));
            case 17 -> incrementText(register);
            case 18 -> swapLargeValue(register);
            default -> now();
        }
    }

    private void pipeline(Key register, Key counter) {
        for (int i = random.nextInt(2, 5); i > 0; i--) {
            write(List.of(), random.nextBoolean() ? newIncrement(counter) : Step.put(register, newValue()));
        }
    }

    private void writeGroup(List<Key> group) {
        Key watched = group.get(1);
        Condition unchangedSince = new Condition.UnchangedSince(watched, knownVersions.getOrDefault(watched, 0L));
        List<Condition> conditions =
                simulator.pick(List.of(List.of(), List.of(), List.of(unchanged(watched)), List.of(unchangedSince)));
        Step last = random.nextInt(4) == 0 ? Step.delete(group.get(2)) : Step.put(group.get(2), newValue());
        write(
                conditions,
                new Step.Read(group.get(1)),
                newIncrement(group.get(0)),
                Step.put(group.get(1), newValue()),
                last);
    }

    /** As WATCH and EXEC do, on a key that is often deleted. */
    private void watch(List<Key> group) {
        Key watched = group.get(2);
        Span span = new Span(watched, watched.next());
        LongConsumer chosen = history.beginNow("A watch", span);
        CompletableFuture<Long> readAt = client.now(span)
                .thenCompose(now -> client.getAsOf(watched, now).thenApply(version -> {
                    chosen.accept(now);
                    history.readAsOf(now, List.of(version));
                    return now;
                }));
        track("watches", readAt, true, since -> {
            if (random.nextInt(4) == 0) {
                flicker(watched);
            }
            write(List.of(new Condition.UnchangedSince(watched, since)), newIncrement(group.get(0)));
        });
    }

    /** It fails while the key holds text. A retry after the delete would succeed, were it applied again. */
    private void incrementText(Key register) {
        write(List.of(), newIncrement(register));
        if (random.nextBoolean()) {
            write(List.of(), Step.delete(register));
        }
    }

    /** The second write returns more than a receipt keeps. */
    private void swapLargeValue(Key register) {
        if (largeValuesLeft-- > 0) {
            write(List.of(), Step.put(register, Arrays.copyOf(newValue(), LARGE_VALUE_BYTES)));
        }
        write(List.of(), new Step.Set(register, newValue(), Step.When.ALWAYS, null, true));
    }

    private void flicker(Key key) {
        write(List.of(), Step.put(key, newValue()));
        write(List.of(), Step.delete(key));
    }

    private void write(List<Condition> conditions, Step... steps) {
        Write write = new Write(conditions, List.of(steps), false);
        WriteCall call = history.beginWrite(machine.name(), write, newestSeen);
        CompletableFuture<?> answered = client.write(write).whenComplete((answer, failure) -> {
            if (failure == null) {
                history.endWrite(call, answer);
                newestSeen = Math.max(newestSeen, answer.timestamp());
                if (answer.applied()) {
                    write.steps().forEach(step -> knownVersions.put(step.key(), answer.timestamp()));
                }
            } else {
                history.failWrite(call, Futures.codeOf(failure));
            }
        });
        track("writes", answered, false, _ -> {});
    }

    private void read(List<Key> wanted) {
        Consumer<List<Version>> recorder = history.beginRead(wanted);
        CompletableFuture<List<Version>> answer =
                wanted.size() == 1 ? client.get(wanted.getFirst()).thenApply(List::of) : client.multiGet(wanted);
        track("reads", answer, wanted.size() > 1, recorder.andThen(this::learn));
    }

    private void readAsOf(List<Key> wanted, long timestamp) {
        track("reads as of a time", client.multiGet(wanted, timestamp), true, versions -> {
            history.readAsOf(timestamp, versions);
            learn(versions);
        });
    }

    private void scan(long asOf) {
        List<Key> bounds = Stream.generate(() -> simulator.pick(keys.all))
                .limit(2)
                .sorted()
                .toList();
        Span span = random.nextInt(4) == 0
                ? Span.ALL
                : new Span(bounds.getFirst(), bounds.getLast().next());
        LongConsumer chosen = asOf == Request.LATEST ? history.beginNow("A scan", span) : _ -> {};
        track("scans", client.scan(span, asOf, random.nextInt(1, 30)), true, page -> {
            chosen.accept(page.timestamp());
            Span covered = page.resume() == null ? span : span.withEnd(page.resume());
            history.scanned(page.rows(), covered, page.timestamp());
            learn(page.rows());
        });
    }

    private void now() {
        LongConsumer chosen = history.beginNow("A request for the time", Span.ALL);
        track("requests for the time", client.now(), false, timestamp -> {
            chosen.accept(timestamp);
            newestSeen = Math.max(newestSeen, timestamp);
        });
    }

    private <T> void track(String kind, CompletableFuture<T> request, boolean usesTimestamp, Consumer<T> onAnswer) {
        outstanding++;
        request.thenAccept(onAnswer).whenComplete((_, failure) -> {
            outstanding--;
            ErrorCode code = failure == null ? null : Futures.codeOf(failure);
            simulator.count(kind + ": " + (code == null ? "answered" : code));
            if (code == null && !others.isEmpty() && simulator.chance(0.2)) {
                User other = simulator.pick(others);
                other.loop.execute(other::react);
            }
            // The history judges whether a write had reason to fail.
            boolean failedWrite = code == ErrorCode.ERR && kind.equals("writes");
            if (code != null
                    && !failedWrite
                    && !OUTAGES.contains(code)
                    && !(usesTimestamp && BAD_TIMES.contains(code))) {
                simulator.fail(
                        machine.name() + "'s " + kind + " must not fail with " + Futures.messageOf(failure), failure);
            }
        });
    }

    private void learn(List<Version> versions) {
        for (Version version : versions) {
            knownVersions.put(version.key(), version.isLive() ? version.timestamp() : 0);
            newestSeen = Math.max(newestSeen, version.timestamp());
        }
    }

    private Condition unchanged(Key key) {
        return new Condition.HasVersion(key, knownVersions.getOrDefault(key, 0L));
    }

    private List<Key> someKeys() {
        List<Key> chosen = new ArrayList<>();
        for (int i = random.nextInt(1, 5); i > 0; i--) {
            chosen.add(simulator.pick(keys.all));
        }
        return chosen.stream().distinct().toList();
    }

    /** Near the newest write, where sealing matters, or seconds before it, where GC does. */
    private long someTimestamp() {
        long offsetNanos = simulator.between(Duration.ofNanos(1), Duration.ofSeconds(8));
        return Math.max(1, history.newestAcknowledged() + (random.nextBoolean() ? -offsetNanos : offsetNanos / 16));
    }

    /** Values and deltas are unique, so that a version shows which write made it. */
    private byte[] newValue() {
        return (random.nextLong() + " ".repeat(random.nextInt(shape.valueBytesMax()))).getBytes(UTF_8);
    }

    private Step newIncrement(Key key) {
        return new Step.Increment(key, random.nextLong(1, 1L << 40));
    }
}
