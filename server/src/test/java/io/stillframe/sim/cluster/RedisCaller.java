package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.History;
import io.stillframe.sim.history.Start;
import io.stillframe.sim.history.Watch;
import io.stillframe.sim.history.WriteCall;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends commands on one Redis connection, and tells the history what they and their replies mean. */
final class RedisCaller {
    private static final Set<ErrorCode> OUTAGES =
            EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.UNKNOWN);

    final RedisLink link;

    /** Whether it has named a library whose EXEC may be refused for another connection's sake. */
    boolean mayBeInDoubt;

    private final Simulator simulator;
    private final History history;
    private final Keyspace keys;
    private final String name;
    private final Map<Key, Long> knownVersions = new HashMap<>();
    private @Nullable PendingWatch pendingWatch;

    /** The answer is null if the WATCH failed. */
    private record PendingWatch(Key key, CompletableFuture<@Nullable Watch> answer) {}

    RedisCaller(World world, String name, RedisLink link) {
        simulator = world.simulator();
        history = world.history();
        keys = world.keys();

        this.name = name;
        this.link = link;
    }

    @Nullable
    Key watchedKey() {
        return pendingWatch == null ? null : pendingWatch.key();
    }

    /** Goes on as if the other's WATCH had been sent on this connection. */
    void takeWatchOf(RedisCaller other) {
        pendingWatch = other.pendingWatch;
    }

    void get(List<Key> wanted) {
        Consumer<List<Version>> recorder = history.beginRead(wanted, history.start(name, wanted));
        read(words(wanted.size() == 1 ? "GET" : "MGET", wanted), reply -> {
            List<?> values = wanted.size() == 1 ? Stream.of(reply).toList() : list(reply);
            recorder.accept(IntStream.range(0, values.size())
                    .mapToObj(i -> new Version(wanted.get(i), 0, bytes(values.get(i))))
                    .toList());
        });
    }

    void getVersion(Key key) {
        Consumer<List<Version>> recorder = history.beginRead(List.of(key), history.start(name, List.of(key)));
        read(List.of("SF.GET", text(key)), reply -> {
            Version version = reply == null ? Version.absent(key) : version(key, list(reply));
            knownVersions.put(key, version.timestamp());
            recorder.accept(List.of(version));
        });
    }

    void scan(Span span, int limit) {
        Start start =
                history.start(name, keys.all.stream().filter(span::contains).toList());
        LongConsumer chosen = history.beginNow("SF.SCAN", span, start);
        read(List.of("SF.SCAN", text(span.start()), text(span.end()), "LIMIT", "" + limit), reply -> {
            List<?> page = list(reply);
            List<Version> rows = list(page.get(2)).stream()
                    .map(RedisCaller::list)
                    .map(row -> version(Key.of((String) row.getFirst()), row.subList(1, row.size())))
                    .toList();
            chosen.accept(number(page.getFirst()));
            Span covered = page.get(1) instanceof String resume ? span.withEnd(Key.of(resume)) : span;
            history.scanned(rows, covered, number(page.getFirst()), start);
        });
    }

    /** As the Redis command of that meaning, whose reply has no timestamp. */
    void run(Step step) {
        write(
                command(step),
                List.of(),
                List.of(step),
                (call, reply) -> history.endWrite(call, List.of(result(step, reply))));
    }

    /** With {@code ifUnchanged}, the first step's key must have the version that SF.GET last showed. */
    void commit(boolean ifUnchanged, Step... steps) {
        Key first = steps[0].key();
        long known = knownVersions.getOrDefault(first, 0L);
        List<String> words = new ArrayList<>(List.of("SF.TXN"));
        words.addAll(ifUnchanged ? List.of("IFVERSION", text(first), "" + known) : List.of());
        for (Step step : steps) {
            List<String> command = command(step);
            words.add(command.getFirst().equals("SET") ? "PUT" : command.getFirst());
            words.addAll(command.subList(1, command.size()));
        }
        List<Condition> conditions = ifUnchanged ? List.of(new Condition.HasVersion(first, known)) : List.of();
        write(words, conditions, List.of(steps), (call, reply) -> {
            if (reply == null) {
                history.endUnmet(call);
                return;
            }
            var items = list(reply).iterator();
            long timestamp = number(items.next());
            List<StepResult> results = Stream.of(steps)
                    .map(step -> step instanceof Step.Increment ? result(step, items.next()) : StepResult.DONE)
                    .toList();
            history.endWrite(call, new Response.Written(timestamp, true, results));
        });
    }

    void watch(Key key) {
        Start start = history.start(name, List.of(key));
        PendingWatch watch = new PendingWatch(key, new CompletableFuture<>());
        pendingWatch = watch;
        link.add(
                List.of("WATCH", text(key)),
                reply -> watch.answer()
                        .complete(
                                succeeded("WATCH", reply, Set.of(ErrorCode.TOOOLD))
                                        ? history.watched(key, start)
                                        : null));
    }

    /** MULTI, the steps and EXEC, under the pending watch if there is one. */
    void exec(Step... steps) {
        PendingWatch pending = pendingWatch;
        pendingWatch = null;
        link.add(List.of("MULTI"), _ -> {});
        Stream.of(steps).forEach(step -> link.add(command(step), _ -> {}));
        List<Key> watched = pending == null ? List.of() : List.of(pending.key());
        write(List.of("EXEC"), List.of(), List.of(steps), watched, (call, reply) -> {
            Watch watch = pending == null ? null : pending.answer().join();
            if (pending != null && watch == null) {
                require(reply == null, "EXEC ran although its WATCH had failed");
                history.failWrite(call, ErrorCode.UNAVAILABLE);
            } else if (reply == null && mayBeInDoubt && watch != null) {
                history.failWrite(call, ErrorCode.UNAVAILABLE);
            } else if (reply == null) {
                simulator.count("Redis EXEC: nil");
                history.refuseTransaction(call, requireNonNull(watch, "only a watch makes EXEC answer nil"));
            } else {
                List<StepResult> results = IntStream.range(0, steps.length)
                        .mapToObj(i -> result(steps[i], list(reply).get(i)))
                        .toList();
                if (watch == null) {
                    history.endWrite(call, results);
                } else {
                    history.endTransaction(call, watch, results);
                }
            }
        });
    }

    private void read(List<String> words, Consumer<@Nullable Object> then) {
        link.add(words, reply -> {
            if (succeeded(words.getFirst(), reply, Set.of(ErrorCode.TOOOLD))) {
                then.accept(reply);
            }
        });
    }

    private void write(
            List<String> words,
            List<Condition> conditions,
            List<Step> steps,
            BiConsumer<WriteCall, @Nullable Object> then) {
        write(words, conditions, steps, List.of(), then);
    }

    private void write(
            List<String> words,
            List<Condition> conditions,
            List<Step> steps,
            List<Key> watched,
            BiConsumer<WriteCall, @Nullable Object> then) {
        Start start = history.start(
                name,
                Stream.concat(steps.stream().map(Step::key), watched.stream()).toList());
        WriteCall call = history.beginWrite(name, new Write(conditions, steps, false), 0, start);

        link.add(words, reply -> {
            // The history judges whether a write had reason to fail.
            if (succeeded(words.getFirst(), reply, Set.of(ErrorCode.ERR))) {
                then.accept(call, reply);
            } else {
                history.failWrite(call, ((RedisLink.Failure) requireNonNull(reply)).code());
            }
        });
    }

    private boolean succeeded(String command, @Nullable Object reply, Set<ErrorCode> alsoAllowed) {
        if (reply instanceof RedisLink.Failure(ErrorCode code, String text)) {
            simulator.count("Redis commands: " + code);
            require(OUTAGES.contains(code) || alsoAllowed.contains(code), command + " must not fail with " + text);
            return false;
        }
        simulator.count("Redis commands: answered");
        return true;
    }

    private void require(boolean holds, String fault) {
        if (!holds) {
            throw new AssertionError(name + "'s " + fault);
        }
    }

    private static List<String> command(Step step) {
        String key = text(step.key());
        return switch (step) {
            case Step.Expire _, Step.Append _, Step.Inspect _ ->
                throw new IllegalArgumentException("only tenants take this step");
            case Step.Read _ -> List.of("GET", key);
            case Step.Increment increment -> List.of("INCRBY", key, "" + increment.delta());
            case Step.Set set when set.value() == null -> List.of("DEL", key);
            case Step.Set set -> {
                List<String> words = new ArrayList<>(List.of("SET", key, new String(set.value(), ISO_8859_1)));
                words.addAll(set.when() == Step.When.IF_ABSENT ? List.of("NX") : List.of());
                words.addAll(set.returnPrevious() ? List.of("GET") : List.of());
                yield words;
            }
        };
    }

    private static StepResult result(Step step, @Nullable Object reply) {
        if (step instanceof Step.Set set && !set.returnPrevious()) {
            boolean ran = "OK".equals(reply) || Long.valueOf(1).equals(reply);
            return StepResult.of(ran ? StepResult.Status.DONE : StepResult.Status.SKIPPED, null);
        }
        return StepResult.of(StepResult.Status.DONE, bytes(reply));
    }

    private static List<String> words(String command, List<Key> keys) {
        return Stream.concat(Stream.of(command), keys.stream().map(RedisCaller::text))
                .toList();
    }

    private static Version version(Key key, List<?> items) {
        long expires = items.size() > 2 ? number(items.get(2)) : Version.NEVER;
        return new Version(key, number(items.get(1)), bytes(items.getFirst()), expires);
    }

    private static String text(Key key) {
        return new String(key.bytes(), ISO_8859_1);
    }

    private static byte @Nullable [] bytes(@Nullable Object reply) {
        return reply == null ? null : reply.toString().getBytes(ISO_8859_1);
    }

    private static long number(Object reply) {
        return Long.parseLong((String) reply);
    }

    private static List<?> list(@Nullable Object reply) {
        return (List<?>) requireNonNull(reply);
    }
}
