package io.stillframe.gateway;

import io.stillframe.gateway.Outlines.Outline;
import io.stillframe.gateway.cuts.Suspicion;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What {@code WATCH} and {@code MULTI} gather, until {@code EXEC} turns it into one atomic write. */
final class Transaction {
    static final Reply ABORTED =
            Reply.Failure.ofRedis("EXECABORT", "Transaction discarded because of previous errors.");

    private List<Watch> watches = new ArrayList<>();
    private List<Step> steps = new ArrayList<>();
    private List<Queued> queued = new ArrayList<>();
    private BitSet counting = new BitSet(0);
    private SetsIfAbsent setsIfAbsent = new SetsIfAbsent();
    private Reply unmet = Reply.NIL_ARRAY;
    private boolean inherits;
    private long heldBytes;
    private boolean open;
    private boolean aborted;
    private boolean lostAWatch;

    /** A command that takes its reply from the results of its own steps, and from the transaction's time. */
    private record Queued(int stepCount, BiFunction<List<StepResult>, Long, Reply> reply) {}

    private static final class Watch {
        final List<Key> keys;

        /** Null until the keys have been read, and for good if they could not be. */
        long @Nullable [] timestamps;

        /** See {@link WatchedWrites}. */
        int historyTag;

        Watch(List<Key> keys) {
            this.keys = keys;
        }
    }

    boolean isOpen() {
        return open;
    }

    /** Whether it has begun, with WATCH or MULTI. One that was given up counts, since its client does not know. */
    boolean isUnderWay() {
        return open || hasWatches();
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
        setsIfAbsent = new SetsIfAbsent();
        heldBytes = 0;
    }

    /** A MULTI that gets an error has opened nothing. Watches stay, but are lost. */
    void refuseMulti() {
        boolean hadWatches = hasWatches();
        open = false;
        giveUp();
        lostAWatch = hadWatches;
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

    boolean hasWatches() {
        return lostAWatch || !watches.isEmpty();
    }

    /** It is answered once {@code noted} is complete. The listener hears its timestamps first, or null if it failed, and its tag of history. */
    RedisOperation watch(List<Key> keys, CompletableFuture<?> noted, ObjIntConsumer<long @Nullable []> listener) {
        Watch watch = new Watch(keys);
        watches.add(watch);
        return new RedisOperation.Deferred(
                keys,
                backend -> Outlines.unchangedSince(backend, keys)
                        .thenCombine(noted, (timestamps, _) -> {
                            watch.timestamps = timestamps;
                            watch.historyTag = backend.watchedWrites().presentTag();
                            return Reply.OK;
                        })
                        .whenComplete((_, _) -> listener.accept(watch.timestamps, watch.historyTag)));
    }

    /** In place of EXEC. Only a program that has watched keys looks for nil. */
    RedisOperation refuse(Reply withoutWatches) {
        return aborted ? exec() : new RedisOperation.Answer(hasWatches() ? Reply.NIL_ARRAY : withoutWatches);
    }

    /** EXEC under watches of other connections too, one of which may be its own. */
    RedisOperation execUnder(List<Suspicion.Watch> inherited, Reply ifOnlyThoseFail) {
        if (!hasWatches()) {
            unmet = ifOnlyThoseFail;
        }
        boolean staysInGroup = !inherited.isEmpty() && fitsOnlyInItsGroup();
        for (Suspicion.Watch other : inherited) {
            if (staysInGroup && !other.key().isInGroupOf(steps.getFirst().key())) {
                continue;
            }
            inherits = true;
            Watch watch = new Watch(List.of(other.key()));
            watch.timestamps = new long[] {other.since()};
            watch.historyTag = other.historyTag();
            watches.add(watch);
        }
        return exec();
    }

    /** If so, no watch in another group can be its own, since with that it could never have run. */
    private boolean fitsOnlyInItsGroup() {
        if (steps.isEmpty() || new Write(List.of(), steps, true).crossesGroups()) {
            return false;
        }
        Key elsewhere = Key.of(Key.of("a").isInGroupOf(steps.getFirst().key()) ? "b" : "a");
        try {
            Validation.check(new Write(List.of(new Condition.UnchangedSince(elsewhere, 1)), steps, true));
            return false;
        } catch (StillframeException refusal) {
            return refusal.code() == ErrorCode.TOOLARGE;
        }
    }

    void add(RedisOperation operation) {
        switch (operation) {
            case RedisOperation.Answer(Reply reply) -> queued.add(new Queued(0, (_, _) -> reply));
            case RedisOperation.Inspection inspection -> addInspection(inspection);
            case RedisOperation.SetIfAllAbsent all -> addIfAllAbsent(all);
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
            return new RedisOperation.Answer(ABORTED);
        }
        if (lostAWatch) {
            return new RedisOperation.Answer(Reply.NIL_ARRAY);
        }
        List<Key> keys = new ArrayList<>(steps.stream().map(Step::key).toList());
        if (!watches.isEmpty() || !setsIfAbsent.isEmpty()) {
            // A pipelined WATCH may still be reading. Taking a turn on its keys waits for it.
            watches.forEach(watch -> keys.addAll(watch.keys));
            return new RedisOperation.Deferred(keys, this::writeIfUnchanged);
        }
        if (steps.isEmpty()) {
            return new RedisOperation.Answer(replies(List.of(), 0));
        }
        CountingSteps counted = new CountingSteps(steps, counting);
        if (steps.stream().allMatch(Step.Read.class::isInstance)) {
            Function<List<Outline>, Reply> reply = read -> replies(asResults(read), 0);
            return counted.mayNotFit()
                    ? new RedisOperation.Lookup(
                            keys, backend -> counted.read(backend).thenApply(reply))
                    : new RedisOperation.Read(keys, Request.LATEST, reply.compose(Outline::whole));
        }
        if (steps.stream().allMatch(Step.ReadOnly.class::isInstance)) {
            return new RedisOperation.Lookup(keys, this::readWithTime);
        }
        return counted.mayNotFit()
                ? new RedisOperation.Deferred(keys, this::writeIfUnchanged)
                : new RedisOperation.Commit(new Write(List.of(), steps, true), this::replyTo);
    }

    private void add(List<Step> own, Function<List<StepResult>, Reply> reply) {
        steps.addAll(own);
        queued.add(new Queued(own.size(), (results, _) -> reply.apply(results)));
    }

    private void addInspection(RedisOperation.Inspection inspection) {
        steps.add(new Step.Inspect(inspection.key()));
        queued.add(new Queued(1, (results, now) -> {
            byte[] summary = results.getFirst().value();
            return inspection.describer().describe(summary == null ? null : Step.Inspect.Summary.decode(summary), now);
        }));
    }

    private void addIfAllAbsent(RedisOperation.SetIfAllAbsent all) {
        setsIfAbsent.add(steps.size(), all.keys().size());
        add(all.puts(), results -> new Reply.Int(results.getFirst().status() == StepResult.Status.DONE ? 1 : 0));
    }

    /** A get returns whole values, so here those of inspections may not fit either. */
    private CompletableFuture<Reply> readWithTime(Backend backend) {
        BitSet valueless = new BitSet();
        for (int place = 0; place < steps.size(); place++) {
            valueless.set(place, counting.get(place) || steps.get(place) instanceof Step.Inspect);
        }
        CountingSteps counted = new CountingSteps(steps, valueless);
        return RedisOperation.Inspection.withTime(
                backend, () -> counted.read(backend), (read, now) -> replies(asResults(read), now));
    }

    private CompletableFuture<Reply> writeIfUnchanged(Backend backend) {
        Map<Key, Long> earliest = new LinkedHashMap<>();
        for (Watch watch : watches) {
            long[] timestamps = watch.timestamps;
            if (timestamps == null || watch.historyTag != watches.getFirst().historyTag) {
                return CompletableFuture.completedFuture(unmet);
            }
            for (int i = 0; i < timestamps.length; i++) {
                Key key = watch.keys.get(i);
                earliest.merge(key, timestamps[i], Math::min);
            }
        }
        List<Condition> conditions = new ArrayList<>();
        earliest.forEach((key, since) -> conditions.add(new Condition.UnchangedSince(key, since)));
        Supplier<CompletableFuture<Reply>> write =
                () -> Futures.attempt(() -> setsIfAbsent.write(backend, new CountingSteps(steps, counting), conditions))
                        .thenApply(this::replyTo)
                        // Others' watches may be what is too much, and a retry has none of them.
                        .exceptionallyCompose(failure -> inherits && Futures.codeOf(failure) == ErrorCode.TOOLARGE
                                ? CompletableFuture.completedFuture(unmet)
                                : CompletableFuture.failedFuture(failure));
        return watches.isEmpty()
                ? write.get()
                : backend.watchedWrites().runUnder(watches.getFirst().historyTag, write, unmet);
    }

    private Reply replyTo(Response.Written written) {
        return written.applied() ? replies(written.results(), written.timestamp()) : unmet;
    }

    private Reply replies(List<StepResult> results, long now) {
        List<Reply> replies = new ArrayList<>();
        int first = 0;
        for (Queued command : queued) {
            replies.add(command.reply().apply(results.subList(first, first + command.stepCount()), now));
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

    private List<StepResult> asResults(List<Outline> read) {
        List<StepResult> results = new ArrayList<>(read.size());
        for (Outline outline : read) {
            Step.Inspect.Summary summary = steps.get(results.size()) instanceof Step.Inspect ? outline.summary() : null;
            results.add(new StepResult(
                    StepResult.Status.DONE, summary == null ? outline.version().value() : summary.encode()));
        }
        return results;
    }
}
