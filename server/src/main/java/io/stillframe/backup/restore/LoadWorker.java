package io.stillframe.backup.restore;

import io.stillframe.backup.admission.ByteRate;
import io.stillframe.backup.restore.RowSource.Chunk;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Worker;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Cursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One restore's writes on one node. Each lane reads a chunk of its extent, waits for the rate, and loads it. */
final class LoadWorker implements Worker {
    /** One log entry. Larger ones would hold up other ranges' writes on the same nodes. */
    private static final int CHUNK_BYTES_MAX = 512 << 10;

    private static final Duration CHECKPOINT_PERIOD = Duration.ofSeconds(2);
    private static final Duration STALL = Duration.ofSeconds(60);

    /** So that a change of the rate soon reaches a lane that is waiting. */
    private static final Duration RATE_WAIT_MAX = Duration.ofMillis(100);

    record Plan(Fence fence, int lanes, CompletableFuture<Function<Span, RowSource>> sources) {}

    private final Loop loop;
    private final ByteRate rate;
    private final Assignment assignment;
    private final Plan plan;
    private final Runnable onStop;
    private final List<Lane> lanes = new ArrayList<>();
    private @Nullable Function<Span, RowSource> sources;

    LoadWorker(Loop loop, ByteRate rate, Assignment assignment, Plan plan, Runnable onStop) {
        this.loop = loop;
        this.rate = rate;
        this.assignment = assignment;
        this.plan = plan;
        this.onStop = onStop;
        then(plan.sources(), "the collection", ready -> {
            sources = ready;
            advance();
        });
    }

    @Override
    public void advance() {
        while (sources != null && lanes.size() < plan.lanes()) {
            Extent extent = assignment.take();
            if (extent == null) {
                return;
            }
            Lane lane = new Lane(extent, sources.apply(extent.span()));
            lanes.add(lane);
            lane.read();
        }
    }

    @Override
    public int active() {
        return lanes.size();
    }

    @Override
    public @Nullable String waitingFor() {
        if (sources == null) {
            return "the collection";
        }
        return lanes.stream().anyMatch(lane -> lane.throttled) ? "the rate limit (restore.rate)" : null;
    }

    @Override
    public void stop() {
        onStop.run();
    }

    private <T> void then(CompletableFuture<T> step, String what, Consumer<T> next) {
        Futures.withTimeout(loop, step, STALL, "the wait for " + what)
                .whenCompleteAsync(
                        (value, failure) -> {
                            if (failure != null) {
                                assignment.fail(Trouble.of(failure));
                            } else if (!assignment.isStopped()) {
                                next.accept(value);
                            }
                        },
                        loop);
    }

    private final class Lane {
        private final RowSource source;

        /** The part of the extent that has not been reported. */
        private Extent unreported;

        private Totals totals = Totals.NONE;
        private long reportedAtNanos = loop.nanoTime();
        private boolean throttled;

        Lane(Extent extent, RowSource source) {
            this.unreported = extent;
            this.source = source;
        }

        void read() {
            then(source.next(Math.clamp(rate.burstBytes(), 1, CHUNK_BYTES_MAX)), "the rows", this::load);
        }

        private void load(Chunk chunk) {
            Duration delay = rate.delayFor(0);
            throttled = !delay.isZero();
            if (throttled) {
                Duration wait = delay.compareTo(RATE_WAIT_MAX) < 0 ? delay : RATE_WAIT_MAX;
                then(Futures.delay(loop, wait), "the rate", _ -> load(chunk));
                return;
            }
            Totals added = Totals.of(chunk.rows(), 0);
            rate.charge(added.logicalBytes());
            then(Futures.attempt(() -> plan.fence().load(chunk.rows())), "a range", _ -> onLoaded(chunk, added));
        }

        private void onLoaded(Chunk chunk, Totals added) {
            totals = totals.plus(added);
            if (chunk.resume() == null) {
                assignment.finish(Output.of(List.of(unreported), totals, null));
                lanes.remove(this);
                advance();
                return;
            }
            if (loop.nanoTime() - reportedAtNanos >= CHECKPOINT_PERIOD.toNanos()) {
                checkpoint(Cursor.at(chunk.resume()));
            }
            read();
        }

        private void checkpoint(Cursor reached) {
            assignment.finish(Output.of(List.of(unreported.withEnd(reached)), totals, null));
            unreported = unreported.withStart(reached);
            totals = Totals.NONE;
            reportedAtNanos = loop.nanoTime();
        }
    }
}
