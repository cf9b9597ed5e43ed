package io.stillframe.gateway;

import io.stillframe.client.ScanPage;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.StepResult.Status;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A versioned store that answers at once. Its timestamps count writes, from 1001, and it keeps no deadlines. */
class MemoryBackend implements Backend {
    private final TreeMap<Key, TreeMap<Long, Version>> history = new TreeMap<>();
    private long clock = 1000;

    @Override
    public synchronized CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
        return CompletableFuture.completedFuture(
                keys.stream().map(key -> read(key, asOf)).toList());
    }

    /** Its cursor is a timestamp, and it ignores the limit. */
    @Override
    public synchronized CompletableFuture<ChangePage> changes(
            ReadChanges call, Duration wait, BooleanSupplier abandoned) {
        long from = call.cursor() == null ? call.from() : Long.parseLong(call.cursor());
        List<Version> versions = history.values().stream()
                .flatMap(ofKey -> ofKey.tailMap(from, false).values().stream())
                .filter(version -> call.span().contains(version.key()))
                .toList();
        return CompletableFuture.completedFuture(new ChangePage(Long.toString(clock), clock, versions, false));
    }

    @Override
    public CompletableFuture<ChangePage> startOfChanges(ReadChanges call) {
        long from = call.cursor() == null ? call.from() : Long.parseLong(call.cursor());
        return CompletableFuture.completedFuture(new ChangePage(Long.toString(from), from, List.of(), false));
    }

    @Override
    public synchronized CompletableFuture<ScanPage> scan(Span span, long asOf, int limit, Direction direction) {
        Validation.checkSpan(span);
        long timestamp = asOf == Request.LATEST ? clock : asOf;
        List<Version> rows = direction.arrange(List.copyOf(history.keySet())).stream()
                .filter(span::contains)
                .map(key -> read(key, timestamp))
                .filter(Version::isLive)
                .toList();
        return CompletableFuture.completedFuture(
                rows.size() <= limit
                        ? new ScanPage(timestamp, rows, null)
                        : new ScanPage(
                                timestamp,
                                rows.subList(0, limit),
                                rows.get(direction == Direction.FORWARD ? limit : limit - 1)
                                        .key()));
    }

    @Override
    public synchronized CompletableFuture<Response.Written> write(Write write) {
        Validation.check(write);
        if (!write.conditions().stream().allMatch(this::holds)) {
            return CompletableFuture.completedFuture(new Response.Written(clock, false, List.of()));
        }
        Map<Key, byte[]> changes = new HashMap<>();
        List<StepResult> results = new ArrayList<>();
        for (Step step : write.steps()) {
            StepResult result = apply(step, changes);
            if (!write.continueOnError() && result.status().compareTo(Status.NOT_AN_INTEGER) >= 0) {
                throw new StillframeException(ErrorCode.ERR, "value is not an integer or out of range");
            }
            results.add(result);
        }
        clock++;
        changes.forEach((key, value) ->
                history.computeIfAbsent(key, _ -> new TreeMap<>()).put(clock, new Version(key, clock, value)));
        return CompletableFuture.completedFuture(new Response.Written(clock, true, results));
    }

    @Override
    public synchronized CompletableFuture<Long> now() {
        return CompletableFuture.completedFuture(clock);
    }

    @Override
    public void close() {}

    private Version read(Key key, long asOf) {
        Map.Entry<Long, Version> entry =
                history.getOrDefault(key, new TreeMap<>()).floorEntry(asOf == Request.LATEST ? clock : asOf);
        return entry == null ? Version.absent(key) : entry.getValue();
    }

    private boolean holds(Condition condition) {
        Version newest = read(condition.key(), Request.LATEST);
        return switch (condition) {
            case Condition.HasVersion has -> has.timestamp() == (newest.isLive() ? newest.timestamp() : 0);
            case Condition.AtLeast _ -> throw new UnsupportedOperationException("only real ranges test a bound");
            case Condition.UnchangedSince since -> newest.timestamp() <= since.timestamp();
        };
    }

    private StepResult apply(Step step, Map<Key, byte[]> changes) {
        byte[] current = changes.getOrDefault(
                step.key(), read(step.key(), Request.LATEST).value());
        return switch (step) {
            case Step.Read _ -> new StepResult(Status.DONE, current);
            case Step.Expire _ -> new StepResult(Status.SKIPPED, null);
            case Step.Inspect _ ->
                new StepResult(
                        Status.DONE,
                        current == null ? null : new Step.Inspect.Summary(current.length, Lifetime.UNLIMITED).encode());
            case Step.Append append -> {
                byte[] start = current == null ? new byte[0] : current;
                byte[] value = ByteBuffer.allocate(start.length + append.suffix().length)
                        .put(start)
                        .put(append.suffix())
                        .array();
                changes.put(append.key(), value);
                yield new StepResult(Status.DONE, Integer.toString(value.length).getBytes(StandardCharsets.US_ASCII));
            }
            case Step.Increment increment -> increment(increment, current, changes);
            case Step.Set set -> {
                boolean applies = switch (set.when()) {
                    case ALWAYS -> true;
                    case IF_ABSENT -> current == null;
                    case IF_PRESENT -> current != null;
                    case IF_EQUAL -> Arrays.equals(current, set.expected());
                };
                if (applies) {
                    changes.put(set.key(), set.value());
                }
                yield new StepResult(applies ? Status.DONE : Status.SKIPPED, set.returnPrevious() ? current : null);
            }
        };
    }

    private static StepResult increment(Step.Increment step, byte[] current, Map<Key, byte[]> changes) {
        try {
            long before = current == null ? 0 : Long.parseLong(new String(current, StandardCharsets.US_ASCII));
            byte[] sum = Long.toString(Math.addExact(before, step.delta())).getBytes(StandardCharsets.US_ASCII);
            changes.put(step.key(), sum);
            return new StepResult(Status.DONE, sum);
        } catch (NumberFormatException _) {
            return new StepResult(Status.NOT_AN_INTEGER, null);
        } catch (ArithmeticException _) {
            return new StepResult(Status.OVERFLOW, null);
        }
    }
}
