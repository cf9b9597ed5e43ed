package io.stillframe.sim.cluster;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Scanned;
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
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The production client on a machine of its own. It reports each request to the history. Call it on its loop. */
final class Caller {
    private static final Set<ErrorCode> OUTAGES =
            EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.UNKNOWN);
    private static final Set<ErrorCode> BAD_TIMES = EnumSet.of(ErrorCode.TOOOLD, ErrorCode.FUTURE, ErrorCode.RESTORING);

    final SimMachine machine;
    final Loop loop;

    private final Simulator simulator;
    private final History history;
    private final SimProcess process;
    private final ClientOptions options;
    private final Map<Key, Long> knownVersions = new HashMap<>();
    private AsyncClient client;
    private Runnable afterEachAnswer = () -> {};
    private long newestSeen;
    private int outstanding;
    private int scans;

    Caller(World world, String name, Duration timeout) {
        simulator = world.simulator();
        history = world.history();

        machine = simulator.newMachine(name);
        process = name.equals(NamedUser.NAME) ? NamedUser.start(machine) : machine.start();
        loop = process.newLoop("client");
        options = ClientOptions.of(world.shape().addresses()).withTimeout(timeout);
        client = new AsyncClient(process, loop, options);
    }

    void afterEachAnswer(Runnable listener) {
        afterEachAnswer = listener;
    }

    int outstanding() {
        return outstanding;
    }

    /** The timestamp of the key's value as this caller last saw it, or 0. */
    long knownVersion(Key key) {
        return knownVersions.getOrDefault(key, 0L);
    }

    /** Goes on with a client that knows no routes and no time. Nothing may be outstanding. */
    void reopen() {
        simulator.count("fresh clients");
        client.close();
        client = new AsyncClient(process, loop, options);
        newestSeen = 0;
    }

    CompletableFuture<?> write(Step... steps) {
        return write(List.of(), steps);
    }

    CompletableFuture<?> write(List<Condition> conditions, Step... steps) {
        return write(new Write(conditions, List.of(steps), false));
    }

    CompletableFuture<?> write(Write write) {
        WriteCall call = history.beginWrite(machine.name(), write, newestSeen);

        CompletableFuture<?> answered = client.write(write).whenComplete((answer, failure) -> {
            if (failure == null) {
                history.endWrite(call, answer);
                if (write.crossesGroups()) {
                    simulator.count((write.scans().isEmpty() ? "transactions: " : "transactions with scans: ")
                            + (answer.applied() ? "committed" : "a condition was false"));
                }
                newestSeen = Math.max(newestSeen, answer.timestamp());
                if (answer.applied()) {
                    write.steps().forEach(step -> knownVersions.put(step.key(), answer.timestamp()));
                }
            } else {
                history.failWrite(call, Futures.codeOf(failure));
            }
        });
        track("writes", answered, false, _ -> {});
        return answered;
    }

    void read(List<Key> wanted) {
        Consumer<List<Version>> recorder = history.beginRead(wanted);
        CompletableFuture<List<Version>> answer =
                wanted.size() == 1 ? client.get(wanted.getFirst()).thenApply(List::of) : client.multiGet(wanted);
        track("reads", answer, wanted.size() > 1, recorder.andThen(this::learn));
    }

    void readAsOf(List<Key> wanted, long timestamp) {
        track("reads as of a time", client.multiGet(wanted, timestamp), true, versions -> {
            history.readAsOf(timestamp, versions);
            learn(versions);
        });
    }

    /** Reads the key as of now, and passes on the condition that it has not changed since. */
    void watch(Key key, Consumer<Condition> then) {
        Span span = new Span(key, key.next());
        LongConsumer chosen = history.beginNow("A watch", span);
        CompletableFuture<Long> readAt = client.now(span)
                .thenCompose(now -> client.getAsOf(key, now).thenApply(version -> {
                    chosen.accept(now);
                    history.readAsOf(now, List.of(version));
                    return now;
                }));
        track("watches", readAt, true, since -> then.accept(new Condition.UnchangedSince(key, since)));
    }

    void scan(Span span, long asOf, int limit) {
        LongConsumer chosen = asOf == Request.LATEST ? history.beginNow("A scan", span) : _ -> {};
        Direction direction = scans++ % 2 == 0 ? Direction.FORWARD : Direction.REVERSE;
        track("scans", client.scan(span, asOf, limit, direction), true, page -> {
            chosen.accept(page.timestamp());
            history.scanned(direction.arrange(page.rows()), direction.covered(span, page.resume()), page.timestamp());
            learn(page.rows());
        });
    }

    /** Scans as an interactive transaction does, and passes on the condition that nothing there has changed since. */
    void watch(Span span, Consumer<Scanned> then) {
        LongConsumer chosen = history.beginNow("A transaction's start", Span.ALL);
        CompletableFuture<ScanPage> read = client.send(new Request.Time(span.start(), true))
                .thenCompose(time -> {
                    long timestamp = ((Response.Done) time).timestamp();
                    chosen.accept(timestamp);
                    return client.scan(span, timestamp, 100);
                });
        track("watches of spans", read, true, page -> {
            Span covered = page.resume() == null ? span : span.withEnd(page.resume());
            history.scanned(page.rows(), covered, page.timestamp());
            then.accept(new Scanned(covered, page.timestamp()));
        });
    }

    void now() {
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
            // The history judges whether a write had reason to fail.
            boolean failedWrite = code == ErrorCode.ERR && kind.equals("writes");
            if (code == null) {
                afterEachAnswer.run();
            } else if (!failedWrite && !OUTAGES.contains(code) && !(usesTimestamp && BAD_TIMES.contains(code))) {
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
}
