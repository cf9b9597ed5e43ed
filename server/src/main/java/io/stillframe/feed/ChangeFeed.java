package io.stillframe.feed;

import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.api.ChangeCalls;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.environment.Knob;
import io.stillframe.feed.ChangeReader.ReadStretches;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.history.RoleKind;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Validation;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers consumers' calls for pages of changes. */
public final class ChangeFeed {
    /** After this long a page is sent as it is. */
    private static final Knob PAGE_TIME = Knob.time("filling a feed's page", Duration.ofMillis(500));

    /** A pass logs a seal in each range that has changed, so a consumer that would wait anyway gets no more than one in this time. */
    private static final Duration PASS_PERIOD = Duration.ofMillis(200);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final Duration MEMORY_PATIENCE = Duration.ofSeconds(1);

    /** Calls that wait take room from the node's other calls. */
    private static final int WAITING_MAX = 64;

    private final Cluster cluster;
    private final Loop loop;
    private final MemoryBudget memory;
    private final Clock clock;
    private int waiting;

    /**
     * The two ends of the history.
     *
     * @param oldest the oldest timestamp that can be read, as this node knows it
     * @param now gives a timestamp at or after every write acknowledged in a span
     */
    public record Clock(LongSupplier oldest, Function<Span, CompletableFuture<Long>> now) {}

    private ChangeFeed(Cluster cluster, MemoryBudget memory, Clock clock) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.memory = memory;
        this.clock = clock;
    }

    /** Call this on the control loop. All else is on the cluster's own. */
    public static void serve(Cluster cluster, Ranges ranges, Admission admission, MemoryBudget memory, Clock clock) {
        cluster.handle(ReadStretches.class, Role.NODE, new ChangeReader(cluster, ranges, admission)::answer);
        ChangeFeed feed = new ChangeFeed(cluster, memory, clock);
        cluster.handle(ReadChanges.class, Role.READ, feed::answerClient);
        cluster.handle(RejoinCalls.ReadDropped.class, Role.ADMIN, call -> feed.answer(call.changes()));
        cluster.handle(FindFeedStart.class, Role.NODE, start -> feed.answerUnread(start.call()));
        cluster.handle(ChangeCalls.ReadNewestChanges.class, Role.ADMIN, feed::answerNewest);
    }

    private CompletableFuture<ChangePage> answerClient(ReadChanges call) {
        requireOpen();
        return answer(call).thenApply(page -> {
            requireOpen();
            return page;
        });
    }

    private CompletableFuture<ChangePage> answer(ReadChanges call) {
        Filling filling = new Filling(new PageDraft(startOf(call), call.limit()), call);
        filling.advance();
        return filling.result;
    }

    private CompletableFuture<ChangeCalls.Page> answerNewest(ChangeCalls.ReadNewestChanges call) {
        Validation.checkSpan(call.span());
        if (call.from() < clock.oldest().getAsLong()) {
            throw new StillframeException(ErrorCode.TOOOLD, "the changes since then are no longer retained");
        }
        return reserve(NewestChanges.BYTES_MAX)
                .thenCompose(room -> new NewestChanges(cluster, call).read().whenComplete((_, _) -> room.close()));
    }

    private CompletableFuture<ChangePage> answerUnread(ReadChanges call) {
        requireOpen();
        Filling filling = new Filling(new PageDraft(startOf(call), call.limit()), call);
        filling.skip();
        return filling.result;
    }

    private void requireOpen() {
        FindSuccessor.Reply fence = cluster.settings().fence();
        if (fence != null && fence.closedBecause() != null) {
            throw new StillframeException(
                    ErrorCode.TOOOLD,
                    "the feed has ended, since this cluster is closed: " + fence.closedBecause()
                            + ". Scan the keys there, and start a feed from the scan's time");
        }
        if (RoleKind.of(fence).isShut()) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE, "this cluster is a standby, and has no feed; see `stillframe status`");
        }
    }

    private FeedCursor startOf(ReadChanges call) {
        Span span = call.span();
        Validation.checkSpan(span);
        if (call.limit() < 1 || call.from() < 0) {
            throw new StillframeException(ErrorCode.ERR, "a feed's limit and its timestamp must be positive");
        }
        if (call.cursor() == null) {
            cluster.tags().requireOwn(call.from());
        }
        FeedCursor cursor = call.cursor() == null
                ? new FeedCursor(span, call.from())
                : FeedCursor.parse(call.cursor(), cluster.clusterId(), span);
        // Lost nodes that run again move a cursor on over writes that they never see.
        if (cluster.branches().hasRepairBy(cursor.to())) {
            cluster.tags().requireOwn(cursor.to());
        }
        long oldest = clock.oldest().getAsLong();
        if (cursor.frontier.lowest() < oldest) {
            throw new StillframeException(ErrorCode.TOOOLD, """
                    the feed is at %d, which is older than the retained history. That starts at %d. Scan the keys and \
                    start a feed from the scan's time, and raise history.retention to allow longer pauses""".formatted(cursor.frontier.lowest(), oldest));
        }
        return cursor;
    }

    private CompletableFuture<Reservation> reserve(int bytes) {
        StillframeException crowded =
                new StillframeException(ErrorCode.OVERLOADED, "too many feeds are being read through this node");
        if (waiting >= WAITING_MAX) {
            return CompletableFuture.failedFuture(crowded);
        }
        waiting++;
        CompletableFuture<Reservation> room = memory.reserve(bytes);
        Loop.Timer impatience = loop.schedule(MEMORY_PATIENCE, () -> room.completeExceptionally(crowded));
        return Futures.on(loop, room).whenComplete((_, _) -> {
            impatience.cancel();
            waiting--;
        });
    }

    /** Fills one page. It ends with the first pass that it has begun itself, at the latest. */
    private final class Filling {
        final CompletableFuture<ChangePage> result = new CompletableFuture<>();

        private final PageDraft page;
        private final FeedCursor cursor;
        private final ReadChanges call;
        private final long endNanos = loop.nanoTime() + cluster.tuning().valueOf(PAGE_TIME);
        private boolean hasAskedTime;
        private boolean hasMemory;

        Filling(PageDraft page, ReadChanges call) {
            this.page = page;
            this.cursor = page.cursor;
            this.call = call;
        }

        void advance() {
            Key position = cursor.position();
            if (position == null && hasAskedTime) {
                finish(null);
            } else if (position == null) {
                hasAskedTime = true;
                advanceAfter(nowOnceStarted().thenAccept(this::beginPass));
            } else if (!hasMemory) {
                hasMemory = true;
                advanceAfter(reserve(page.bytesMax).thenAccept(room -> result.whenComplete((_, _) -> room.close())));
            } else {
                new Gathering(cluster, page).run(position).whenComplete((_, failure) -> onGathered(failure));
            }
        }

        void skip() {
            if (call.cursor() == null) {
                nowOnceStarted().whenComplete((_, failure) -> finish(failure));
            } else {
                finish(null);
            }
        }

        private void advanceAfter(CompletableFuture<Void> step) {
            step.thenRun(this::advance).exceptionally(failure -> {
                finish(failure);
                return null;
            });
        }

        /** A page may give the feed's start as {@code resolved}, so none is sent before that time has come. */
        private CompletableFuture<Long> nowOnceStarted() {
            return Futures.on(loop, clock.now().apply(cursor.frontier.span()))
                    .thenCompose(now -> now >= call.from()
                            ? CompletableFuture.completedFuture(now)
                            : awaitStart(now).thenCompose(_ -> nowOnceStarted()));
        }

        private CompletableFuture<Void> awaitStart(long now) {
            if (call.from() - now > Limits.CLOCK_ALLOWANCE_NANOS) {
                throw new StillframeException(
                        ErrorCode.FUTURE,
                        "%s is in the future: the cluster's time is %s"
                                .formatted(Timestamps.format(call.from()), Timestamps.format(now)));
            }
            return hasTime()
                    ? Futures.delay(loop, Duration.ofNanos(call.from() - now))
                    : Futures.failed(ErrorCode.UNAVAILABLE, "the cluster's time has yet to reach the feed's start");
        }

        private boolean hasTime() {
            return loop.nanoTime() - endNanos < 0;
        }

        private void beginPass(long now) {
            if (cursor.to() - now > Limits.CLOCK_ALLOWANCE_NANOS) {
                throw new StillframeException(ErrorCode.TOOOLD, """
                        the feed is at %d, which is ahead of the cluster's time: `range repair` has given up the nodes \
                        that served it. Scan the keys and start a feed from the scan's time""".formatted(cursor.to()));
            }
            if (!call.patient() || now - cursor.to() >= PASS_PERIOD.toNanos()) {
                cursor.beginPass(now);
            }
        }

        private void onGathered(@Nullable Throwable failure) {
            if (failure != null && hasTime() && page.isEmpty() && Futures.isTransient(failure)) {
                advanceAfter(Futures.delay(loop, RETRY_PAUSE));
            } else if (failure == null && hasTime() && page.isWorthFilling()) {
                advance();
            } else {
                finish(failure);
            }
        }

        /** A failure that lasts is met again by the next call, so versions in hand go first. */
        private void finish(@Nullable Throwable failure) {
            if (failure != null && page.isEmpty()) {
                result.completeExceptionally(failure);
            } else {
                result.complete(page.finish(cluster.clusterId()));
            }
        }
    }
}
