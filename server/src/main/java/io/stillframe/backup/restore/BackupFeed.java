package io.stillframe.backup.restore;

import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores a span in parcels. When one cannot be delivered, as while a member of its range has just gone or is being
 * built, it goes on through the log for a while.
 */
final class BackupFeed implements SpanWriter {
    private static final Logger LOG = LoggerFactory.getLogger(BackupFeed.class);

    /** Long enough for a split or an election. It doubles while parcels keep failing. */
    private static final long DETOUR_NANOS_MIN = Duration.ofMillis(100).toNanos();

    private static final long DETOUR_NANOS_MAX = Duration.ofSeconds(20).toNanos();

    private final Loop loop;
    private final Function<Span, SpanWriter> inParcels;
    private final Function<Span, SpanWriter> throughLog;
    private Span rest;
    private SpanWriter feed;
    private boolean onDetour;
    private long detourNanos;
    private long detourEndNanos;

    BackupFeed(Loop loop, Span span, Function<Span, SpanWriter> inParcels, Function<Span, SpanWriter> throughLog) {
        this.loop = loop;
        this.inParcels = inParcels;
        this.throughLog = throughLog;
        this.rest = span;
        this.feed = inParcels.apply(span);
    }

    @Override
    public CompletableFuture<Step> next(int bytes) {
        return Futures.attempt(() -> feed.next(bytes)).thenApply(this::onStep).exceptionallyCompose(failure -> {
            if (onDetour || !(Futures.unwrap(failure) instanceof StillframeException)) {
                return CompletableFuture.failedFuture(failure);
            }
            beginDetour(failure);
            return next(bytes);
        });
    }

    private Step onStep(Step step) {
        if (step.resume() == null) {
            return step;
        }
        rest = rest.withStart(step.resume());
        if (!onDetour && step.committed().versions() > 0) {
            detourNanos = 0;
        } else if (onDetour && loop.nanoTime() - detourEndNanos >= 0) {
            onDetour = false;
            feed = inParcels.apply(rest);
        }
        return step;
    }

    private void beginDetour(Throwable cause) {
        LOG.debug("Restoring {} through the log: {}", rest, Futures.messageOf(cause));
        onDetour = true;
        detourNanos = Math.clamp(2 * detourNanos, DETOUR_NANOS_MIN, DETOUR_NANOS_MAX);
        detourEndNanos = loop.nanoTime() + detourNanos;
        feed = throughLog.apply(rest);
    }
}
