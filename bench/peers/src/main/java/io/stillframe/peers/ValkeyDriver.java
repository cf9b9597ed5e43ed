package io.stillframe.peers;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.workload.Driver;
import io.stillframe.workload.RedisLink;
import io.stillframe.workload.RedisReply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Valkey's primary. A write counts once the primary and one replica have fsynced it. One WAITAOF covers a batch of
 * writes, and since it holds up its connection, reads have their own.
 */
final class ValkeyDriver implements Driver {
    private final Loop loop;
    private final RedisLink reads;
    private final RedisLink writes;
    private final RedisLink prompts;

    /** Completes when the writes sent since the last WAITAOF are durable. Null if there are none. */
    private @Nullable CompletableFuture<RedisReply> batchDurable;

    private CompletableFuture<?> lastWait = CompletableFuture.completedFuture(true);

    ValkeyDriver(NettyEnvironment environment, Loop loop, String primary, int index) {
        this.loop = loop;
        reads = new RedisLink(environment, loop, List.of(primary), 0);
        writes = new RedisLink(environment, loop, List.of(primary), 0);
        prompts = new RedisLink(environment, loop, List.of(primary), 0);
        if (index == 0) {
            loop.execute(this::promptReplicas);
        }
    }

    @Override
    public CompletableFuture<Version> get(Key key) {
        return reads.call(reply -> new Version(key, NO_TIMESTAMP, reply.isNil() ? null : reply.bytes()), "GET", key);
    }

    @Override
    public CompletableFuture<Long> put(Key key, byte[] value) {
        return write(_ -> NO_TIMESTAMP, "SET", key, value);
    }

    @Override
    public CompletableFuture<Long> increment(Key key) {
        return write(RedisReply::number, "INCR", key);
    }

    @Override
    public void close() {
        reads.close();
        writes.close();
        prompts.close();
    }

    /**
     * A replica tells what it has fsynced only once a second, or when another client starts to wait. So this waits
     * again and again for a millisecond, for more replicas than there are, until the link is closed.
     */
    private void promptReplicas() {
        prompts.call(RedisReply::number, "WAIT", 3, 1).thenRun(this::promptReplicas);
    }

    private CompletableFuture<Long> write(Function<RedisReply, Long> convert, Object... words) {
        CompletableFuture<RedisReply> durable = batchDurable == null ? startBatch() : batchDurable;
        return writes.call(convert, words).thenCombine(durable, (result, _) -> result);
    }

    private CompletableFuture<RedisReply> startBatch() {
        CompletableFuture<RedisReply> durable = new CompletableFuture<>();
        lastWait.whenCompleteAsync((_, _) -> endBatch(durable), loop);
        lastWait = durable;
        batchDurable = durable;
        return durable;
    }

    private void endBatch(CompletableFuture<RedisReply> durable) {
        batchDurable = null;
        writes.call(reply -> reply, "WAITAOF", 1, 1, 0).whenComplete(Futures.into(durable));
    }
}
