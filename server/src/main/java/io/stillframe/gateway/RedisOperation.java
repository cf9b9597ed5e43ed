package io.stillframe.gateway;

import io.stillframe.gateway.Outlines.Outline;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a command asks of the store, and how the outcome becomes its reply. */
sealed interface RedisOperation {
    /** The keys on which it must keep its place among the connection's other commands. */
    List<Key> keys();

    CompletableFuture<Reply> run(Backend backend);

    default boolean writes() {
        return this instanceof OrderedWrite || this instanceof Deferred;
    }

    /** Needs nothing from the store. */
    record Answer(Reply reply) implements RedisOperation {
        static final Answer OK = new Answer(Reply.OK);

        @Override
        public List<Key> keys() {
            return List.of();
        }

        @Override
        public CompletableFuture<Reply> run(Backend backend) {
            return CompletableFuture.completedFuture(reply);
        }
    }

    record Read(List<Key> keys, long asOf, Function<List<Version>, Reply> reply) implements RedisOperation {
        boolean isNewestOfOneKey() {
            return keys.size() == 1 && asOf == Request.LATEST;
        }

        @Override
        public CompletableFuture<Reply> run(Backend backend) {
            return backend.get(keys, asOf).thenApply(reply);
        }
    }

    /** Counts the keys that have a value, however large the values are. */
    record Count(List<Key> keys) implements RedisOperation {
        /** The same as one read, which is limited by the size of the values. */
        Read asRead() {
            return new Read(keys, Request.LATEST, Count::reply);
        }

        @Override
        public CompletableFuture<Reply> run(Backend backend) {
            return Outlines.newest(backend, keys).thenApply(Count::reply);
        }

        private static Reply reply(List<Version> versions) {
            return new Reply.Int(versions.stream().filter(Version::isLive).count());
        }
    }

    /** Answers from one value's length and deadline. */
    record Inspection(Key key, boolean needsTime, Describer describer) implements RedisOperation {
        interface Describer {
            /** The summary is null if the key has no value. */
            Reply describe(Step.Inspect.@Nullable Summary summary, long now);
        }

        /**
         * Gives versions together with a time at which they were the newest, or 0 if none has a deadline. A time from after
         * a read would not do, since a key may have been renewed between the two. So they are then read again.
         */
        static CompletableFuture<Reply> withTime(
                Backend backend,
                Supplier<CompletableFuture<List<Outline>>> read,
                BiFunction<List<Outline>, Long, Reply> reply) {
            return read.get().thenCompose(first -> {
                List<Key> limited = first.stream()
                        .map(Outline::version)
                        .filter(Version::hasDeadline)
                        .map(Version::key)
                        .limit(1)
                        .toList();
                if (!limited.isEmpty() && backend.timeMayLag()) {
                    return Futures.failed(ErrorCode.UNAVAILABLE, Response.Failure.OUTAGE_IN_DOUBT.message());
                }
                return limited.isEmpty()
                        ? CompletableFuture.completedFuture(reply.apply(first, 0L))
                        : backend.now(limited)
                                .thenCompose(now ->
                                        read.get().thenApply(again -> reply.apply(again, latest(now, again))));
            });
        }

        private static long latest(long now, List<Outline> read) {
            return read.stream().mapToLong(each -> each.version().timestamp()).reduce(now, Math::max);
        }

        @Override
        public List<Key> keys() {
            return List.of(key);
        }

        @Override
        public CompletableFuture<Reply> run(Backend backend) {
            Supplier<CompletableFuture<List<Outline>>> read =
                    () -> backend.get(keys(), Request.LATEST).thenApply(Outline::whole);
            BiFunction<List<Outline>, Long, Reply> reply =
                    (found, now) -> describer.describe(found.getFirst().summary(), now);
            return needsTime ? withTime(backend, read, reply) : read.get().thenApply(found -> reply.apply(found, 0L));
        }
    }

    /** A write that the backend keeps in order with others on its keys, so that they can be in flight together. */
    sealed interface OrderedWrite extends RedisOperation {
        Write write();

        Reply replyTo(Response.Written written);

        @Override
        default CompletableFuture<Reply> run(Backend backend) {
            return backend.write(write()).thenApply(this::replyTo);
        }
    }

    /** Steps without conditions, which can join others in a transaction. A failed increment is only its own result. */
    record Change(List<Step> steps, Function<List<StepResult>, Reply> reply) implements OrderedWrite {
        @Override
        public List<Key> keys() {
            return steps.size() == 1
                    ? List.of(steps.getFirst().key())
                    : steps.stream().map(Step::key).toList();
        }

        @Override
        public Write write() {
            return new Write(List.of(), steps, true);
        }

        @Override
        public Reply replyTo(Response.Written written) {
            return reply.apply(written.results());
        }
    }

    /** Puts that take effect only if none of their keys has a value. */
    record SetIfAllAbsent(List<Step> puts) implements OrderedWrite {
        @Override
        public List<Key> keys() {
            return puts.stream().map(Step::key).toList();
        }

        @Override
        public Write write() {
            return new Write(
                    puts.stream()
                            .<Condition>map(put -> new Condition.HasVersion(put.key(), 0))
                            .toList(),
                    puts,
                    true);
        }

        @Override
        public Reply replyTo(Response.Written written) {
            return new Reply.Int(written.applied() ? 1 : 0);
        }
    }

    /** A write that is complete in itself. */
    record Commit(Write write, Function<Response.Written, Reply> reply) implements OrderedWrite {
        @Override
        public List<Key> keys() {
            List<Key> keys =
                    new ArrayList<>(write.conditions().size() + write.steps().size());
            for (Condition condition : write.conditions()) {
                keys.add(condition.key());
            }
            for (Step step : write.steps()) {
                keys.add(step.key());
            }
            return keys;
        }

        @Override
        public Reply replyTo(Response.Written written) {
            return reply.apply(written);
        }
    }

    /** Decides what to do only when its turn comes, and runs alone on its keys. */
    record Deferred(List<Key> keys, Function<Backend, CompletableFuture<Reply>> action) implements RedisOperation {
        @Override
        public CompletableFuture<Reply> run(Backend backend) {
            return action.apply(backend);
        }
    }

    /** Reads that may take several requests. */
    record Lookup(List<Key> keys, Function<Backend, CompletableFuture<Reply>> action) implements RedisOperation {
        @Override
        public CompletableFuture<Reply> run(Backend backend) {
            return action.apply(backend);
        }
    }

    /** Uses a span, so it keeps its place among the commands on any key in there. */
    record OnSpan(Span span, Function<Backend, CompletableFuture<Reply>> action) implements RedisOperation {
        @Override
        public List<Key> keys() {
            return List.of();
        }

        @Override
        public CompletableFuture<Reply> run(Backend backend) {
            return action.apply(backend);
        }
    }
}
