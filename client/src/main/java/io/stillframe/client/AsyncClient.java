package io.stillframe.client;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.Call;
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
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.CallAttempts;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client. Each method means what the {@link StillframeClient} method of the same name does.
 *
 * <p>Any thread may call it, and no method blocks or throws: a failure is a {@link StillframeException} in the future.
 * Futures complete on the client's loop, so what is chained to them must not block. A write's arrays and lists are
 * copied before its method returns. A read's must not change until its future completes. Ending a write's future, as
 * with {@code cancel} or {@code orTimeout}, does not recall what has been sent.
 *
 * <p>Writes to one key that one thread makes take effect in that order, even when all are in flight at once. A read is
 * not ordered with a write that has not completed. Nor is a write across groups ordered with another write on a key
 * that both only increment, so transfers that share an account run side by side.
 */
public final class AsyncClient implements AutoCloseable {
    final Loop loop;
    final ClientOptions options;
    final RunLine runLine;
    final Attachments attachments;
    private final Anchors anchors = new Anchors();
    private final Queue<Runnable> onClose = new ConcurrentLinkedQueue<>();
    private volatile boolean closed;

    /** A node never reuses the arrays of a write, and its budgets allow for no copy of them. */
    private final boolean inNode;

    /** A client that runs on the given loop. It connects when first used. */
    public AsyncClient(ClientEnvironment environment, Loop loop, ClientOptions options) {
        this(environment, loop, options, Self.CLIENT);
    }

    /** A client inside a node. It says which cluster it belongs to, so nodes of any other refuse it. */
    public AsyncClient(ClientEnvironment environment, Loop loop, ClientOptions options, Self self) {
        this(environment, loop, options, self, new AtomicLong());
    }

    /** One of several clients that each stamp their writes above every timestamp that any of them has seen. */
    public AsyncClient(
            ClientEnvironment environment, Loop loop, ClientOptions options, Self self, AtomicLong highestSeen) {
        this(environment, loop, options, self, highestSeen, loop);
    }

    AsyncClient(
            ClientEnvironment environment,
            Loop loop,
            ClientOptions options,
            Self self,
            AtomicLong highestSeen,
            Executor listenerThread) {
        this.loop = loop;
        this.options = options;
        runLine = new RunLine(loop);
        inNode = self != Self.CLIENT;
        attachments = new Attachments(environment, loop, options, self, highestSeen, listenerThread);
    }

    /** Fetches the first routes in the background, so that the first requests need not wait for them. */
    public void prefetchRoutes() {
        loop.execute(() -> attachments.current().dispatcher().locator.refresh(Key.EMPTY));
    }

    /** Fetches all routes in key order. For a busy client of many ranges that is far cheaper than finding each in turn. */
    public CompletableFuture<Void> fetchAllRoutes() {
        return onLoop(attachment -> attachment.dispatcher().locator.fetchAll());
    }

    /**
     * For a proxy that has just turned a large request away for lack of memory. The large ones that wait here for their
     * nodes then count as overloaded too, so they are refused after a short wait and not after seconds.
     */
    public void shedLargeRequests() {
        loop.execute(() -> attachments.current().dispatcher().shedLarge());
    }

    /**
     * For two clients on one loop that stay with one cluster. Whenever this one finds that a node has lost its leases, the
     * other mends its routes too, and need not wait for that node first.
     */
    public void tellOfFailovers(AsyncClient other) {
        loop.execute(() -> attachments
                .current()
                .dispatcher()
                .successors
                .addCompanion(other.attachments.current().dispatcher().successors));
    }

    /** For a proxy that stays with one cluster. */
    public void reportDelaysTo(Delays delays) {
        attachments.current().dispatcher().delays = delays;
    }

    /** See {@link StillframeClient#get}. */
    public CompletableFuture<Version> get(Key key) {
        return getAsOf(key, Request.LATEST);
    }

    /** See {@link StillframeClient#getAsOf}. */
    public CompletableFuture<Version> getAsOf(Key key, long asOf) {
        return repeatable(
                new Request.Get(List.of(key), asOf), asOf, AsyncClient::onlyVersion, Operation.OnPause.FOLLOW);
    }

    /** See {@link StillframeClient#multiGet(List)}. */
    public CompletableFuture<List<Version>> multiGet(List<Key> keys) {
        return multiGet(keys, Request.LATEST);
    }

    /** See {@link StillframeClient#multiGet(List, long)}. */
    public CompletableFuture<List<Version>> multiGet(List<Key> keys, long asOf) {
        return readAcrossSwitchovers(attachment -> {
            Validation.check(new Request.Get(keys, asOf));
            attachment.checkIsOwn(asOf);
            return new MultiGet(attachment.dispatcher(), attachment.clock(), keys).read(asOf);
        });
    }

    /** See {@link StillframeClient#snapshot}. */
    public CompletableFuture<Snapshot> snapshot(List<Key> keys) {
        return readAcrossSwitchovers(attachment -> {
            Validation.check(new Request.Get(keys, Request.LATEST));
            return new MultiGet(attachment.dispatcher(), attachment.clock(), keys).snapshot();
        });
    }

    /** See {@link StillframeClient#scan(Span, int)}. */
    public CompletableFuture<ScanPage> scan(Span span, int limit) {
        return scan(span, Request.LATEST, limit);
    }

    /** See {@link StillframeClient#scan(Span, long, int)}. */
    public CompletableFuture<ScanPage> scan(Span span, long asOf, int limit) {
        return scan(span, asOf, limit, Direction.FORWARD);
    }

    /** See {@link StillframeClient#scan(Span, int, Direction)}. */
    public CompletableFuture<ScanPage> scan(Span span, int limit, Direction direction) {
        return scan(span, Request.LATEST, limit, direction);
    }

    /** See {@link StillframeClient#scan(Span, long, int, Direction)}. */
    public CompletableFuture<ScanPage> scan(Span span, long asOf, int limit, Direction direction) {
        Objects.requireNonNull(direction);
        return readAcrossSwitchovers(attachment -> {
            Validation.check(new Request.Scan(span, asOf, limit, Request.NO_JOB));
            attachment.checkIsOwn(asOf);
            Dispatcher dispatcher = attachment.dispatcher();
            CompletableFuture<Long> snapshot = asOf == Request.LATEST
                    ? attachment
                            .clock()
                            .now(
                                    span,
                                    Request.Scan.of(span, asOf, limit, direction)
                                            .routingKey())
                    : CompletableFuture.completedFuture(asOf);
            return snapshot.thenCompose(timestamp -> new PageScan(dispatcher, timestamp, limit, direction).read(span));
        });
    }

    /** See {@link StillframeClient#put(Key, byte[])}. */
    public CompletableFuture<Long> put(Key key, byte[] value) {
        return write(List.of(), Step.put(key, Objects.requireNonNull(value)), AsyncClient::timestamp);
    }

    /** See {@link StillframeClient#put(Key, byte[], Duration)}. */
    public CompletableFuture<Long> put(Key key, byte[] value, Duration lifetime) {
        return write(
                List.of(), Step.put(key, Objects.requireNonNull(value), Lifetime.of(lifetime)), AsyncClient::timestamp);
    }

    /** See {@link StillframeClient#delete}. */
    public CompletableFuture<Long> delete(Key key) {
        return write(List.of(), Step.delete(key), AsyncClient::timestamp);
    }

    /** See {@link StillframeClient#putIfVersion(Key, byte[], long)}. */
    public CompletableFuture<OptionalLong> putIfVersion(Key key, byte[] value, long version) {
        return writeIfVersion(Step.put(key, Objects.requireNonNull(value)), version);
    }

    /** See {@link StillframeClient#putIfVersion(Key, byte[], long, Duration)}. */
    public CompletableFuture<OptionalLong> putIfVersion(Key key, byte[] value, long version, Duration lifetime) {
        return writeIfVersion(Step.put(key, Objects.requireNonNull(value), Lifetime.of(lifetime)), version);
    }

    /** See {@link StillframeClient#deleteIfVersion}. */
    public CompletableFuture<OptionalLong> deleteIfVersion(Key key, long version) {
        return writeIfVersion(Step.delete(key), version);
    }

    /** See {@link StillframeClient#increment}. */
    public CompletableFuture<Long> increment(Key key, long delta) {
        return write(List.of(), new Step.Increment(key, delta), AsyncClient::newNumber);
    }

    /** See {@link StillframeClient#write}. */
    public CompletableFuture<Response.Written> write(Write write) {
        return writeFor(Operation.PRESENT, write);
    }

    /**
     * For a proxy, which says for how long its own caller may have been gone, or {@code Long.MAX_VALUE} once that is
     * certain. The write expires no later than one timeout after the caller may have left. It is then dropped, unless a
     * leader may have it already. Unlike cancelling, this leaves the future open until the client has let go of the write.
     */
    public CompletableFuture<Response.Written> writeFor(LongSupplier goneNanos, Write write) {
        return write(write, goneNanos, Response.Written.class::cast);
    }

    /** See {@link StillframeClient#changes(Span, long, int, Duration)}. */
    public CompletableFuture<ChangePage> changes(Span span, long from, int limit, Duration wait) {
        return changesFor(Operation.PRESENT, new ReadChanges(span, from, null, limit, false), wait);
    }

    /** See {@link StillframeClient#changes(Span, String, int, Duration)}. */
    public CompletableFuture<ChangePage> changes(Span span, String cursor, int limit, Duration wait) {
        return changesFor(Operation.PRESENT, new ReadChanges(span, 0, cursor, limit, false), wait);
    }

    /** For a proxy, as {@link #writeFor} is. The wait ends once its caller may have been gone for a timeout. */
    public CompletableFuture<ChangePage> changesFor(LongSupplier goneNanos, ReadChanges call, Duration wait) {
        CompletableFuture<ChangePage> page = failingOnClose();
        onLoop(attachment -> {
                    attachment.checkIsOwn(call.from());
                    LongSupplier gone = () -> page.isDone() ? Long.MAX_VALUE : goneNanos.getAsLong();
                    return new ChangePoll(attachment.dispatcher(), call.span(), call.limit(), wait, gone)
                            .read(call.from(), call.cursor());
                })
                .whenComplete(Futures.into(page));
        return page;
    }

    /** See {@link StillframeClient#now}. */
    public CompletableFuture<Long> now() {
        return now(Span.ALL);
    }

    /** A timestamp at or after every write acknowledged so far in the span. A narrow span asks fewer nodes. */
    public CompletableFuture<Long> now(Span span) {
        return readAcrossSwitchovers(attachment -> {
            Validation.checkSpan(span);
            return attachment.clock().now(span);
        });
    }

    /**
     * Sends a request as it is to the leader of its routing key's range, with retries, so it must be safe to repeat. A
     * refusal fails the future. A get whose keys lie in several ranges is answered with the first range's redirect.
     */
    public CompletableFuture<Response> send(Request request) {
        return repeatable(request, 0, Function.identity(), Operation.OnPause.FAIL);
    }

    /** Makes a control call, once, to the first of the configured nodes that can be reached. */
    public <R> CompletableFuture<R> call(Call<R> call, Duration timeout) {
        return onLoop(
                attachment -> CallAttempts.once(call, attachment.control().wayTo(attachment.addresses(), timeout)));
    }

    /** Makes a control call, once, to one node. */
    public <R> CompletableFuture<R> call(String address, Call<R> call, Duration timeout) {
        return onLoop(attachment -> CallAttempts.once(call, attachment.control().wayTo(List.of(address), timeout)));
    }

    /**
     * Fails what is outstanding, and closes the connections. A write that a leader may have keeps its future open until
     * it is answered or has expired, so the loop must be left running until then.
     */
    @Override
    public void close() {
        drain();
    }

    /** Closes the client. The future completes once nothing is outstanding. */
    CompletableFuture<Void> drain() {
        CompletableFuture<Void> drained = attachments.close();
        closed = true;
        onClose.forEach(Runnable::run);
        return drained;
    }

    CompletableFuture<Void> pause(Duration duration) {
        CompletableFuture<Void> over = failingOnClose();
        Futures.delay(loop, duration).whenComplete(Futures.into(over));
        return over;
    }

    /** Tells whether the event came within the duration. */
    CompletableFuture<Boolean> pauseUntil(CompletableFuture<?> event, Duration duration) {
        CompletableFuture<Boolean> over = failingOnClose();
        Futures.withTimeout(loop, event.copy(), duration, "a pause")
                .whenComplete((unused, failure) -> over.complete(failure == null));
        return over;
    }

    /** For a wait on a timer, which a closed loop drops. */
    private <T extends @Nullable Object> CompletableFuture<T> failingOnClose() {
        CompletableFuture<T> future = new CompletableFuture<>();
        Runnable giveUp =
                () -> future.completeExceptionally(new StillframeException(ErrorCode.UNAVAILABLE, Dispatcher.CLOSED));
        onClose.add(giveUp);
        future.whenComplete((unused, unusedFailure) -> onClose.remove(giveUp));
        if (closed) {
            giveUp.run();
        }
        return future;
    }

    private CompletableFuture<OptionalLong> writeIfVersion(Step step, long version) {
        return write(List.of(new Condition.HasVersion(step.key(), version)), step, AsyncClient::timestampIfApplied);
    }

    private <T> CompletableFuture<T> write(List<Condition> conditions, Step step, Function<Response, T> toResult) {
        return write(new Write(conditions, List.of(step), false), Operation.PRESENT, toResult);
    }

    private <T> CompletableFuture<T> write(Write write, LongSupplier goneNanos, Function<Response, T> toResult) {
        return attachments.request(attachment -> {
            Validation.checkWatches(write);
            Write own = attachment.withOwnConditions(inNode ? write : WriteCopy.of(write));
            Dispatcher dispatcher = attachment.dispatcher();
            Operation<T> operation = new WriteOperation<>(dispatcher, anchors.choose(own), !inNode, toResult);
            operation.goneNanos = goneNanos;
            return dispatcher.submit(operation);
        });
    }

    private <T> CompletableFuture<T> repeatable(
            Request request, long usersTimestamp, Function<Response, T> toResult, Operation.OnPause onPause) {
        return attachments.request(attachment -> {
            attachment.checkIsOwn(usersTimestamp);
            Dispatcher dispatcher = attachment.dispatcher();
            return dispatcher.submit(new RepeatableOperation<>(dispatcher, request, usersTimestamp, toResult, onPause));
        });
    }

    /** For a read of several requests, which must all go to one cluster. */
    private <T> CompletableFuture<T> readAcrossSwitchovers(Function<Attachment, CompletableFuture<T>> read) {
        return readAcrossSwitchovers(read, loop.nanoTime());
    }

    private <T> CompletableFuture<T> readAcrossSwitchovers(
            Function<Attachment, CompletableFuture<T>> read, long startNanos) {
        long interruptions = attachments.interruptions();
        CompletableFuture<T> result = new CompletableFuture<>();
        onLoop(read).whenComplete((value, failure) -> {
            if (failure != null
                    && attachments.isFromInterruption(failure, interruptions)
                    && loop.nanoTime() - startNanos < options.timeout().toNanos()) {
                readAcrossSwitchovers(read, startNanos).whenComplete(Futures.into(result));
            } else {
                Futures.into(result).accept(value, failure);
            }
        });
        return result;
    }

    private <T> CompletableFuture<T> onLoop(Function<Attachment, CompletableFuture<T>> action) {
        return attachments.request(attachment -> onLoop(attachment, action));
    }

    private <T> CompletableFuture<T> onLoop(Attachment attachment, Function<Attachment, CompletableFuture<T>> action) {
        Dispatcher dispatcher = attachment.dispatcher();
        if (dispatcher.isClosed()) {
            return Futures.failed(ErrorCode.UNAVAILABLE, Dispatcher.CLOSED);
        }
        if (loop.inLoop()) {
            return Futures.attempt(() -> action.apply(attachment));
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        dispatcher.handOver(() -> onLoop(attachment, action).whenComplete(Futures.into(result)), result);
        return result;
    }

    private static Version onlyVersion(Response response) {
        return ((Response.Values) response).versions().getFirst();
    }

    private static long timestamp(Response response) {
        return ((Response.Written) response).timestamp();
    }

    private static OptionalLong timestampIfApplied(Response response) {
        return ((Response.Written) response).applied() ? OptionalLong.of(timestamp(response)) : OptionalLong.empty();
    }

    private static long newNumber(Response response) {
        byte[] digits = ((Response.Written) response).results().getFirst().value();
        return Long.parseLong(new String(Objects.requireNonNull(digits), StandardCharsets.US_ASCII));
    }
}
