package io.stillframe.imports;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.restore.Loader;
import io.stillframe.backup.restore.ReportRows;
import io.stillframe.backup.restore.SpanWriter;
import io.stillframe.backup.restore.Throttle;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.flow.Reservation;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of an import, from their arrival on a node until they are committed. */
final class Batch {
    /** How long one call loads. The job hears of it after each, and can then stop it. */
    private static final Duration TURN = Duration.ofSeconds(1);

    private static final Duration RATE_WAIT_MAX = Duration.ofMillis(100);

    /** What a batch needs of its node. */
    record Tools(Cluster cluster, Loader loader, Blocking blocking, int batchBytes, int stepBytes) {}

    private final Tools tools;
    private final Loop loop;
    private final Throttle throttle;
    private final ImportCalls.Ticket ticket;
    private final Reservation room;
    private final List<byte[]> parts = new ArrayList<>();
    private long bytes;
    private long usedAtNanos;
    private boolean busy;
    private boolean throttled;
    private @Nullable SpanWriter feed;

    /** What has not been reported. */
    private Span rest = Span.ALL;

    Batch(Tools tools, ImportCalls.Ticket ticket, Reservation room) {
        this.tools = tools;
        this.loop = tools.cluster().loop();
        this.throttle = tools.loader().throttle();
        this.ticket = ticket;
        this.room = room;
        this.usedAtNanos = loop.nanoTime();
    }

    void add(ByteBuffer rows) {
        if (feed != null || bytes >= tools.batchBytes()) {
            throw new StillframeException(ErrorCode.ERR, "the batch takes no more rows");
        }
        byte[] part = new byte[rows.remaining()];
        rows.get(rows.position(), part);
        parts.add(part);
        bytes += part.length;
        room.resize(room.bytes() + Math.max(0, bytes - tools.batchBytes()));
        usedAtNanos = loop.nanoTime();
    }

    /** Takes one turn, and says whether all rows have been committed and reported. It is of no use after a failure. */
    CompletableFuture<Boolean> load(Span span) {
        if (feed == null) {
            rest = span;
            feed = tools.loader()
                    .feedOf(
                            FenceToken.ofRound(ticket.job(), 0),
                            tools.blocking(),
                            from -> new BatchRows(parts, from),
                            span);
        }
        busy = true;
        throttled = false;
        usedAtNanos = loop.nanoTime();
        return step().whenComplete((_, _) -> {
            busy = false;
            usedAtNanos = loop.nanoTime();
        });
    }

    boolean isBusy() {
        return busy;
    }

    boolean isIdleFor(Duration time) {
        return !busy && loop.nanoTime() - usedAtNanos > time.toNanos();
    }

    void close() {
        room.close();
    }

    private CompletableFuture<Boolean> step() {
        if (loop.nanoTime() - usedAtNanos >= TURN.toNanos()) {
            return report(null).thenApply(_ -> false);
        }
        Duration delay = throttle.delay();
        if (!delay.isZero()) {
            throttled = true;
            return Futures.delay(loop, delay.compareTo(RATE_WAIT_MAX) < 0 ? delay : RATE_WAIT_MAX)
                    .thenCompose(_ -> step());
        }
        int paid = throttle.beginStep(tools.stepBytes());
        return Futures.on(loop, Futures.attempt(() -> requireNonNull(feed).next(paid)))
                .thenCompose(step -> {
                    throttle.endStep(paid, step.movedBytes());
                    return after(step);
                });
    }

    private CompletableFuture<Boolean> after(SpanWriter.Step step) {
        Key resume = step.resume();
        if (resume == null) {
            return report(outputOf(rest, step)).thenApply(_ -> true);
        }
        if (step.committed().versions() == 0) {
            return step();
        }
        Span loaded = rest.withEnd(resume);
        rest = rest.withStart(resume);
        return report(outputOf(loaded, step)).thenCompose(_ -> step());
    }

    private static Output outputOf(Span loaded, SpanWriter.Step step) {
        return Output.of(List.of(Extent.of(loaded)), step.committed(), null);
    }

    private CompletableFuture<Call.Ok> report(@Nullable Output loaded) {
        return tools.cluster().callLeader(new ReportRows(ticket, loaded, throttled ? throttle.describe() : null));
    }
}
