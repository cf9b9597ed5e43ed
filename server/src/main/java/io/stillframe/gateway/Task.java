package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operation on its way through the {@link Sequencer}, with the reads that take their answers through it. */
final class Task {
    final RedisOperation operation;
    final List<Key> keys;
    final List<KeyLane> lanes = new ArrayList<>(1);
    int grantedLanes;
    boolean started;

    /** Set if it could not start at once. */
    boolean queued;

    long queuedNanos;

    private final Consumer<Reply> onReply;
    private final boolean orderedWrite;

    /** The next of the reads of the same key that share this read's answer. */
    private @Nullable Task sharer;

    /** A read that came before this write. */
    private @Nullable Task passed;

    Task(RedisOperation operation, Consumer<Reply> onReply) {
        this.operation = operation;
        this.keys = operation.keys();
        this.onReply = onReply;
        this.orderedWrite = operation instanceof RedisOperation.OrderedWrite ordered
                && (keys.size() == 1 || !ordered.write().crossesGroups());
    }

    /** The backend orders no write across groups, or all connections would wait for each other on a hot key. */
    boolean isOrderedWrite() {
        return orderedWrite;
    }

    boolean canShareRead() {
        return operation instanceof RedisOperation.Read read && read.isNewestOfOneKey();
    }

    /** Only a write that gets a timestamp whatever the key holds. A failed increment in SF.TXN gets none, nor does a forbidden write. */
    boolean canPassRead(Backend backend) {
        return keys.size() == 1
                && operation instanceof RedisOperation.OrderedWrite ordered
                && (ordered.write().continueOnError() || ordered.write().steps().getFirst() instanceof Step.Set)
                && backend.mayWrite(ordered.write());
    }

    void addSharer(Task read) {
        read.sharer = sharer;
        sharer = read;
    }

    void pass(Task read) {
        passed = read;
    }

    /** Calls back once this and the reads that depend on it have been answered. */
    void run(Backend backend, Runnable whenDone) {
        if (canShareRead()) {
            read(backend, Request.LATEST, whenDone);
        } else if (passed != null && operation instanceof RedisOperation.OrderedWrite write) {
            writeAndReadBefore(backend, write, passed, whenDone);
        } else {
            Futures.attempt(() -> operation.run(backend)).whenComplete((reply, failure) -> {
                onReply.accept(failure == null ? reply : Reply.failure(failure));
                whenDone.run();
            });
        }
    }

    /** Answers this, and the reads that depend on it, without running any. */
    void refuse(Reply reply) {
        for (Task task = this; task != null; task = task.sharer) {
            task.onReply.accept(reply);
        }
        if (passed != null) {
            passed.refuse(reply);
        }
    }

    /** The instant before the write is after the read arrived, and after the connection's earlier writes of the key. */
    private void writeAndReadBefore(Backend backend, RedisOperation.OrderedWrite write, Task read, Runnable whenDone) {
        Futures.attempt(() -> backend.write(write.write())).whenComplete((written, failure) -> {
            if (failure == null) {
                onReply.accept(write.replyTo(written));
                read.read(backend, written.timestamp() - 1, whenDone);
            } else {
                read.refuse(failedRead(failure));
                onReply.accept(Reply.failure(failure));
                whenDone.run();
            }
        });
    }

    private void read(Backend backend, long asOf, Runnable whenDone) {
        Futures.attempt(() -> backend.get(keys, asOf)).whenComplete((versions, failure) -> {
            if (failure == null) {
                answerReads(versions);
            } else {
                refuse(Futures.codeOf(failure) == ErrorCode.NOPERM ? Reply.failure(failure) : failedRead(failure));
            }
            whenDone.run();
        });
    }

    private void answerReads(List<Version> versions) {
        for (Task read = this; read != null; read = read.sharer) {
            read.onReply.accept(((RedisOperation.Read) read.operation).reply().apply(versions));
        }
    }

    /** A read of the newest value is always safe to retry, whatever became of a write that it depended on. */
    private static Reply failedRead(Throwable failure) {
        return Futures.codeOf(failure) == ErrorCode.OVERLOADED
                ? Reply.failure(failure)
                : new Reply.Failure(ErrorCode.UNAVAILABLE, Futures.messageOf(failure));
    }
}
