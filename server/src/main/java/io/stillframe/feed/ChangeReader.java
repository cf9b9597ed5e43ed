package io.stillframe.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.work.JobRate;
import io.stillframe.environment.Knob;
import io.stillframe.feed.Reading.Known;
import io.stillframe.feed.Reading.Ready;
import io.stillframe.feed.Reading.Unread;
import io.stillframe.history.Break;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.Ranges;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads changes from this node's replicas, in an export's order: wait for the seals, wait for admission, then read. Quiet
 * ranges need none of that. All feeds together are one job in the export queue, so more of them take no more turns.
 */
final class ChangeReader {
    private static final long JOB = Long.MAX_VALUE;

    /** A rate of their own keeps feeds from using up the backups', and from waiting for theirs. */
    private static final JobRate RATE = new JobRate(16 << 20, 0);

    private static final Knob PATIENCE = Knob.time("a feed's wait for seals or a slot", Duration.ofMillis(750));

    /** The time of a pass can be ahead of a node's clock by the clocks' uncertainty, and until then no range is quiet. */
    private static final Duration CLOCK_WAIT_MAX = Duration.ofMillis(100);

    /**
     * Asks for the versions up to {@code to} in stretches that each lie in one range, in key order.
     *
     * @param mayOverflow whether the first version is wanted even if it is larger than {@code bytes}
     * @param urgent whether it waits only for a slot, and for no rate
     */
    record ReadStretches(
            List<Stretch> stretches,
            long to,
            int versions,
            int bytes,
            boolean mayOverflow,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean urgent)
            implements Call<Findings> {}

    /** For as many of the first stretches as the limits allowed. None, if the node's exports are held back. */
    record Findings(List<Finding> findings) {}

    private final Loop loop;
    private final Ranges ranges;
    private final SealedData data;
    private final Admission admission;
    private final Duration patience;

    ChangeReader(Cluster cluster, Ranges ranges, Admission admission) {
        this.loop = cluster.loop();
        this.ranges = ranges;
        this.data = ranges.sealedData();
        this.admission = admission;
        patience = cluster.tuning().durationOf(PATIENCE);
    }

    CompletableFuture<Findings> answer(ReadStretches call) {
        long aheadNanos = Math.min(call.to() + 1 - ranges.now(), CLOCK_WAIT_MAX.toNanos());
        return (aheadNanos > 0 ? Futures.delay(loop, Duration.ofNanos(aheadNanos)) : CompletableFuture.allOf())
                .thenCompose(_ -> prepare(call))
                .thenCompose(ready -> read(new Reading(call, ready), loop.nanoTime() + patience.toNanos()))
                .thenApply(Findings::new);
    }

    /** Prepares all stretches side by side, and gives those before the first that fails or is late. */
    private CompletableFuture<List<Ready>> prepare(ReadStretches call) {
        Map<Long, CompletableFuture<NavigableMap<Key, Span>>> quietSince = new HashMap<>();
        List<CompletableFuture<Ready>> all = call.stretches().stream()
                .map(stretch -> quietSince
                        .computeIfAbsent(stretch.from(), from -> quietSpans(from, call.to()))
                        .thenCompose(quiet -> prepare(stretch, call.to(), quiet)))
                .toList();
        return Futures.withTimeout(loop, Futures.all(all), patience, "sealing")
                .handle((_, _) -> all.getFirst().isDone())
                .thenCompose(inTime -> inTime
                        ? all.getFirst()
                        : Futures.failed(ErrorCode.UNAVAILABLE, "a range has no leader, or waits for a transaction"))
                .thenApply(_ -> all.stream()
                        .takeWhile(ready -> ready.isDone() && !ready.isCompletedExceptionally())
                        .map(CompletableFuture::resultNow)
                        .toList());
    }

    private CompletableFuture<NavigableMap<Key, Span>> quietSpans(long from, long to) {
        return Futures.on(loop, ranges.activity(from, to)).thenApply(activity -> {
            NavigableMap<Key, Span> byStart = new TreeMap<>();
            activity.quiet().forEach(span -> byStart.put(span.start(), span));
            return byStart;
        });
    }

    private CompletableFuture<Ready> prepare(Stretch stretch, long to, NavigableMap<Key, Span> quiet) {
        Span span = stretch.span();
        // A long restore is looked at in every pass, which should not log a seal each time.
        Ready unsealed = inViewOfRestores(stretch, data.closuresAt(span.start()), to);
        if (!(unsealed instanceof Unread unread)) {
            return completedFuture(unsealed);
        }
        Map.Entry<Key, Span> around = quiet.floorEntry(span.start());
        if (around != null && around.getValue().contains(span)) {
            return completedFuture(new Known(unread.found(List.of(), unread.rest())));
        }
        return Futures.on(loop, data.awaitSealed(span.start(), span, to)).thenApply(_ -> {
            SealedData.Closures closures = data.closuresAt(span.start());
            if (closures.appliedAt() < to) {
                throw new StillframeException(ErrorCode.NOT_HERE, "the replica of " + span.start() + " has changed");
            }
            return inViewOfRestores(stretch, closures, to);
        });
    }

    private static Ready inViewOfRestores(Stretch stretch, SealedData.Closures closures, long to) {
        stretch.requirePassable(closures.periods(), to);
        Span open = stretch.span().intersect(closures.span());
        for (Break period : closures.periods()) {
            if (period.contains(to) && period.span().contains(open.start())) {
                return new Known(new Finding.Closed(open.intersect(period.span())));
            } else if (period.contains(to) && period.span().overlaps(open)) {
                open = open.withEnd(period.span().start());
            }
        }
        return new Unread(stretch, open, closures.periods());
    }

    /** A consumer gets a short page rather than wait long, since its call would time out. */
    private CompletableFuture<List<Finding>> read(Reading reading, long endNanos) {
        long leftNanos = endNanos - loop.nanoTime();
        if (!reading.wantsPermit() || leftNanos <= 0) {
            return completedFuture(reading.finish());
        }
        if (reading.isUrgent()) {
            return admission
                    .submitPaid(data, reading::readWith)
                    .thenCompose(goesOn -> goesOn ? read(reading, endNanos) : completedFuture(reading.finish()));
        }
        admission.setRate(JOB, RATE);
        CompletableFuture<Boolean> turn = admission.submit(JOB, reading::readWith);
        Loop.Timer impatience = loop.schedule(Duration.ofNanos(leftNanos), () -> {
            // A backup's page can outlast any one call.
            if (admission.withdrawKeepingPlace(JOB, turn)) {
                turn.complete(false);
            }
        });
        return turn.whenComplete((_, _) -> impatience.cancel())
                .thenComposeAsync(goesOn -> goesOn ? read(reading, endNanos) : completedFuture(reading.finish()), loop);
    }
}
