package io.stillframe.client;

import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fills one page of a scan, from as many ranges as that takes, within limits on its size and time. */
final class PageScan {
    private static final long BYTES_MAX = 4 << 20;
    private static final long NANOS_MAX = Duration.ofSeconds(2).toNanos();

    private final Dispatcher dispatcher;
    private final long asOf;
    private final int limit;
    private final Direction direction;
    private final long startNanos;
    private final List<Version> rows = new ArrayList<>();
    private final CompletableFuture<ScanPage> page = new CompletableFuture<>();
    private final HeldRows held;
    private long bytes;

    PageScan(Dispatcher dispatcher, long asOf, int limit, Direction direction) {
        this.dispatcher = dispatcher;
        this.asOf = asOf;
        this.limit = limit;
        this.direction = direction;
        held = new HeldRows(dispatcher.gathered);
        startNanos = dispatcher.loop.nanoTime();
    }

    CompletableFuture<ScanPage> read(Span span) {
        Request scan = Request.Scan.of(span, asOf, limit - rows.size(), direction);
        dispatcher
                .submit(new RepeatableOperation<>(dispatcher, scan, asOf, Response.Rows.class::cast))
                .thenAccept(found -> add(span, found))
                .whenComplete((unused, failure) -> {
                    if (failure != null) {
                        held.release();
                        page.completeExceptionally(failure);
                    }
                });
        return page;
    }

    private void add(Span span, Response.Rows found) {
        for (Version row : found.versions()) {
            rows.add(row);
            bytes += row.logicalBytes();
        }
        Key resume = found.resume();
        if (resume == null || !span.endsAfter(resume)) {
            end(null);
        } else if (isFull() || !held.tryHold(rows.size(), bytes)) {
            end(resume);
        } else {
            read(direction.rest(span, resume));
        }
    }

    private boolean isFull() {
        return rows.size() >= limit || bytes >= BYTES_MAX || dispatcher.loop.nanoTime() - startNanos >= NANOS_MAX;
    }

    private void end(@Nullable Key resume) {
        held.release();
        page.complete(new ScanPage(asOf, rows, resume));
    }
}
