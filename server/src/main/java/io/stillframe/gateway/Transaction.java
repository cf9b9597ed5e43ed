package io.stillframe.gateway;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What {@code WATCH} and {@code MULTI} gather, until {@code EXEC} turns it into one atomic write. */
final class Transaction {
    private List<Watch> watches = new ArrayList<>();
    private List<Step> steps = new ArrayList<>();
    private List<Queued> queued = new ArrayList<>();
    private BitSet counting = new BitSet(0);
    private long heldBytes;
    private boolean open;
    private boolean aborted;
    private boolean lostAWatch;

    /** A command that takes its reply from the results of its own steps. */
    private record Queued(int stepCount, Function<List<StepResult>, Reply> reply) {}

    private static final class Watch {
        final List<Key> keys;

        /** Null until the keys have been read, and for good if they could not be. */
        long @Nullable [] timestamps;

        Watch(List<Key> keys) {
            this.keys = keys;
        }
    }

    boolean isOpen() {
        return open;
    }

    void open() {
        open = true;
    }

    /** Drops all that has been gathered. EXEC then runs nothing: it fails if MULTI came first, and else answers nil. */
    void giveUp() {
        aborted = open;
        lostAWatch = true;
        watches = new ArrayList<>();
        steps = new ArrayList<>();
        queued = new ArrayList<>();
        counting = new BitSet(0);
        heldBytes = 0;
    }

    boolean isAborted() {
        return aborted;
    }

    long heldBytes() {
        return heldBytes;
    }

    void hold(long bytes) {
        heldBytes += bytes;
    }

    RedisOperation watch(List<Key> keys) {
        Watch watch = new Watch(keys);
        watches.add(watch);
        return new RedisOperation.Deferred(
                keys,
                backend -> Outlines.unchangedSince(backend, keys).thenApply(timestamps -> {
                    watch.timestamps = timestamps;
                    return Reply.OK;
                }));
    }

    void add(RedisOperation operation) {
        switch (operation) {
            case RedisOperation.Answer(Reply reply) -> queued.add(new Queued(0, _ -> reply));
            case RedisOperation.Change change -> add(change.steps(), change.reply());
            case RedisOperation.Count count -> {
                counting.set(steps.size(), steps.size() + count.keys().size());
                add(count.asRead());
            }
            case RedisOperation.Read read ->
                add(
                        read.keys().stream().<Step>map(Step.Read::new).toList(),
                        results -> read.reply().apply(asVersions(read.keys(), results)));
            case RedisOperation.Commit _, RedisOperation.Deferred _, RedisOperation.Lookup _, RedisOperation.OnSpan _ ->
                throw new IllegalArgumentException("cannot be part of a transaction: " + operation);
        }
    }

    RedisOperation exec() {
        if (aborted) {
            return new RedisOperation.Answer(
                    new Reply.Failure("EXECABORT Transaction discarded because of previous errors."));
        }
        if (lostAWatch) {
            return new RedisOperation.Answer(Reply.NIL_ARRAY);
        }
        List<Key> keys = new ArrayList<>(steps.stream().map(Step::key).toList());
        if (!watches.isEmpty()) {
            // A pipelined WATCH may still be reading. Taking a turn on its keys waits for it.
            watches.forEach(watch -> keys.addAll(watch.keys));
            return new RedisOperation.Deferred(keys, this::writeIfUnchanged);
        }
        if (steps.isEmpty()) {
            return new RedisOperation.Answer(replies(List.of()));
        }
        CountingSteps counted = new CountingSteps(steps, counting);
        if (steps.stream().allMatch(Step.Read.class::isInstance)) {
            Function<List<Version>, Reply> reply = versions -> replies(asResults(versions));
            return counted.mayNotFit()
                    ? new RedisOperation.Lookup(
                            keys, backend -> counted.read(backend).thenApply(reply))
                    : new RedisOperation.Read(keys, Request.LATEST, reply);
        }
        return counted.mayNotFit()
                ? new RedisOperation.Deferred(keys, this::writeIfUnchanged)
                : new RedisOperation.Change(steps, this::replies);
    }

    private void add(List<Step> own, Function<List<StepResult>, Reply> reply) {
        steps.addAll(own);
        queued.add(new Queued(own.size(), reply));
    }

    private CompletableFuture<Reply> writeIfUnchanged(Backend backend) {
        Map<Key, Condition> earliest = new LinkedHashMap<>();
        for (Watch watch : watches) {
            long[] timestamps = watch.timestamps;
            if (timestamps == null) {
                return CompletableFuture.completedFuture(Reply.NIL_ARRAY);
            }
            for (int i = 0; i < timestamps.length; i++) {
                Key key = watch.keys.get(i);
                earliest.putIfAbsent(key, new Condition.UnchangedSince(key, timestamps[i]));
            }
        }
        return new CountingSteps(steps, counting)
                .write(backend, List.copyOf(earliest.values()))
                .thenApply(written -> written.applied() ? replies(written.results()) : Reply.NIL_ARRAY);
    }

    private Reply replies(List<StepResult> results) {
        List<Reply> replies = new ArrayList<>();
        int first = 0;
        for (Queued command : queued) {
            replies.add(command.reply().apply(results.subList(first, first + command.stepCount())));
            first += command.stepCount();
        }
        return new Reply.Array(replies);
    }

    /** Without timestamps, which no command that is allowed in a transaction returns. */
    private static List<Version> asVersions(List<Key> keys, List<StepResult> results) {
        List<Version> versions = new ArrayList<>();
        for (int i = 0; i < keys.size(); i++) {
            versions.add(new Version(keys.get(i), 0, results.get(i).value()));
        }
        return versions;
    }

    private static List<StepResult> asResults(List<Version> versions) {
        return versions.stream()
                .map(version -> new StepResult(StepResult.Status.DONE, version.value()))
                .toList();
    }
}
