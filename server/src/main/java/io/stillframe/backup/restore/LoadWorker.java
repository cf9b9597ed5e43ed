package io.stillframe.backup.restore;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Worker;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One restore's writes on one node. Each lane waits for the rate, and then moves a little more of its extent. */
final class LoadWorker implements Worker {

    /** As stored, expanded, merged and packed. It matters only for values that are larger than a step. */
    private static final int COPIES_OF_A_ROW = 4;

    private static final Duration CHECKPOINT_PERIOD = Duration.ofSeconds(2);

    /** So that a change of the rate soon reaches a lane that is waiting. */
    private static final Duration RATE_WAIT_MAX = Duration.ofMillis(100);

    /** A lane gives way to an extent that this many times more requests want. */
    private static final int FAR_MORE_WANTED = 8;

    /** A lane holds {@code bytes} of memory, and more while a row is larger than a step. */
    record LaneSize(long bytes, int stepBytes, long readAheadBytes) {}

    interface Feeds {
        SpanWriter of(Span extent, long readAheadBytes);
    }

    /** What an online restore adds: wanted extents go first, and a damaged file stops only its own keys. */
    record Online(Wants wants, DamagedSpans damaged, Function<Span, CompletableFuture<List<Span>>> sections) {}

    record Plan(
            int lanes,
            LaneMemory memory,
            LaneSize usual,
            LaneSize least,
            CompletableFuture<Feeds> feeds,
            @Nullable Online online) {}

    private final Loop loop;
    private final HangWatch stalls;
    private final Throttle throttle;
    private final Assignment assignment;
    private final Plan plan;
    private final Runnable onStop;
    private final List<Lane> lanes = new ArrayList<>();
    private @Nullable Feeds feeds;
    private @Nullable CompletableFuture<LaneMemory.Room> awaitedRoom;

    LoadWorker(HangWatch stalls, Throttle throttle, Assignment assignment, Plan plan, Runnable onStop) {
        this.loop = stalls.loop();
        this.stalls = stalls;
        this.throttle = throttle;
        this.assignment = assignment;
        this.plan = plan;
        this.onStop = onStop;
        then(plan.feeds(), "the collection", ready -> {
            feeds = ready;
            advance();
        });
    }

    @Override
    public void advance() {
        if (feeds == null || awaitedRoom != null || lanes.size() >= plan.lanes() || assignment.queued() == 0) {
            return;
        }
        awaitedRoom = plan.memory().reserve(plan.usual(), plan.least());
        awaitedRoom.thenAccept(room -> loop.execute(() -> startLane(room)));
    }

    private void startLane(LaneMemory.Room room) {
        awaitedRoom = null;
        Extent wanted = mostWanted();
        Extent extent = wanted == null ? assignment.take() : assignment.take(wanted);
        if (extent == null) {
            room.close();
            return;
        }
        Lane lane = new Lane(
                extent, requireNonNull(feeds).of(extent.span(), room.size().readAheadBytes()), room);
        lanes.add(lane);
        lane.step();
        advance();
    }

    private @Nullable Extent mostWanted() {
        return plan.online() == null ? null : plan.online().wants().mostWanted(assignment);
    }

    private boolean isFarMoreWanted(@Nullable Extent extent, Extent other) {
        Online online = plan.online();
        return online != null
                && extent != null
                && online.wants().in(extent.span())
                        > FAR_MORE_WANTED * (1 + online.wants().in(other.span()));
    }

    @Override
    public int active() {
        return lanes.size();
    }

    @Override
    public @Nullable String waitingFor() {
        if (feeds == null) {
            return "the collection";
        }
        if (lanes.isEmpty() && awaitedRoom != null) {
            return "memory that other restores hold";
        }
        if (lanes.stream().anyMatch(lane -> lane.throttled)) {
            return throttle.describe();
        }
        return plan.online() == null ? null : plan.online().damaged().waitingFor();
    }

    @Override
    public void stop() {
        if (awaitedRoom != null) {
            awaitedRoom.cancel(false);
        }
        lanes.forEach(Lane::release);
        onStop.run();
    }

    private <T> void then(CompletableFuture<T> step, String what, Consumer<T> next) {
        then(step, what, next, failure -> assignment.fail(Trouble.of(failure)));
    }

    private <T> void then(CompletableFuture<T> step, String what, Consumer<T> next, Consumer<Throwable> onFailure) {
        stalls.watch(step, "the wait for " + what)
                .handleAsync(
                        (value, failure) -> {
                            if (failure != null) {
                                onFailure.accept(failure);
                            } else if (!assignment.isStopped()) {
                                next.accept(value);
                            }
                            return true;
                        },
                        loop)
                .exceptionally(defect -> {
                    // Otherwise its lane would stand still, with nothing to show for it.
                    assignment.fail(Trouble.of(defect));
                    return false;
                });
    }

    private final class Lane {
        private final SpanWriter feed;
        private final LaneMemory.Room room;
        private CompletableFuture<?> lastStep = CompletableFuture.allOf();

        /** The part of the extent that has not been reported. */
        private Extent unreported;

        /** Every row before this key has been committed. */
        private Key reached;

        private Totals totals = Totals.NONE;
        private long reportedAtNanos = loop.nanoTime();
        private boolean throttled;

        Lane(Extent extent, SpanWriter feed, LaneMemory.Room room) {
            this.room = room;
            this.unreported = extent;
            this.reached = extent.start().key();
            this.feed = feed;
        }

        void step() {
            // What the rate allows goes to the keys that are wanted.
            boolean givesWay =
                    lanes.stream().anyMatch(other -> other.throttled && isFarMoreWanted(other.unreported, unreported));
            Duration delay = givesWay ? RATE_WAIT_MAX : throttle.delay();
            throttled = !delay.isZero();
            if (throttled) {
                Duration wait = delay.compareTo(RATE_WAIT_MAX) < 0 ? delay : RATE_WAIT_MAX;
                then(Futures.delay(loop, wait), "the rate", _ -> step());
                return;
            }
            int bytes = throttle.beginStep(room.size().stepBytes());
            CompletableFuture<SpanWriter.Step> moved = Futures.attempt(() -> feed.next(bytes));
            lastStep = moved;
            then(
                    moved,
                    "the collection or a range",
                    step -> {
                        room.bytes()
                                .resize(room.size().bytes()
                                        + COPIES_OF_A_ROW
                                                * Math.max(
                                                        0,
                                                        step.movedBytes()
                                                                - room.size().stepBytes()));
                        throttle.endStep(bytes, step.movedBytes());
                        onStep(step);
                    },
                    this::onFailure);
        }

        /** A step that hangs still holds its buffers. */
        void release() {
            lastStep.whenComplete((_, _) -> room.close());
        }

        private void onStep(SpanWriter.Step step) {
            totals = totals.plus(step.committed());
            if (step.resume() == null) {
                assignment.finish(Output.of(List.of(unreported), totals, null));
                end();
                return;
            }
            reached = step.resume();
            if (step.committed().versions() > 0 && isFarMoreWanted(mostWanted(), unreported)) {
                checkpoint(Cursor.at(reached));
                assignment.share(unreported);
                end();
                return;
            }
            if (totals.versions() > 0 && loop.nanoTime() - reportedAtNanos >= CHECKPOINT_PERIOD.toNanos()) {
                checkpoint(Cursor.at(step.resume()));
            }
            step();
        }

        private void onFailure(Throwable failure) {
            Online online = plan.online();
            Trouble trouble = Trouble.of(failure);
            if (online == null || !trouble.fatal() || assignment.isStopped()) {
                assignment.fail(trouble);
                return;
            }
            if (unreported.start().key().isBefore(reached)) {
                checkpoint(Cursor.at(reached));
            }
            online.damaged().add(assignment, unreported, trouble.reason(), online.sections());
            end();
        }

        private void end() {
            lanes.remove(this);
            release();
            advance();
        }

        private void checkpoint(Cursor position) {
            assignment.finish(Output.of(List.of(unreported.withEnd(position)), totals, null));
            unreported = unreported.withStart(position);
            totals = Totals.NONE;
            reportedAtNanos = loop.nanoTime();
        }
    }
}
