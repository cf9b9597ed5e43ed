package io.stillframe.backup.export;

import io.stillframe.backup.admission.Admission;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.RoundNumbers;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Worker;
import io.stillframe.flow.Reservation;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Invariants;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One job's export on one node: a few {@link Lane}s, and the uploads of what they have read. */
final class ExportWorker implements Worker {
    private static final Logger LOG = LoggerFactory.getLogger(ExportWorker.class);

    /** A disk or a destination that takes longer over one page or the first call has stalled, and others should try. */
    private static final Duration STALL = Duration.ofSeconds(20);

    /** An idle range needs a round of replication to be sealed, so the next few are asked for early. */
    private static final int SEALS_AHEAD = 64;

    /** So many tiny pages take one lane about a tenth of a second. */
    private static final int EXTENTS_PER_LANE_OF_ROUND = 400;

    private final Exporter node;
    private final Assignment assignment;
    private final Selection selection;
    private final long expiredBy;
    private final Uploads uploads;
    private final Runnable onStop;
    private final List<Lane> lanes = new ArrayList<>();

    private final long startedAtNanos;
    private final Timesheet timesheet;
    private @Nullable Supplier<Sink> sinks;
    private int sealsAsked;

    /** No extent is started until the sinks are ready. */
    ExportWorker(
            Exporter node,
            Assignment assignment,
            Selection selection,
            long expiredBy,
            Uploads uploads,
            CompletableFuture<Supplier<Sink>> readySinks,
            Runnable onStop) {
        this.node = node;
        this.assignment = assignment;
        this.selection = selection;
        this.expiredBy = expiredBy;
        this.uploads = uploads;
        this.onStop = onStop;
        this.startedAtNanos = node.loop().nanoTime();
        this.timesheet = new Timesheet(startedAtNanos);
        watch(readySinks.thenAccept(ready -> sinks = ready));
    }

    @Override
    public void advance() {
        if (assignment.isStopped() || failIfStalled() || sinks == null) {
            return;
        }
        node.admission().setRate(assignment.job(), assignment.rate());
        int wanted = lanesWanted();
        while (lanes.size() < wanted) {
            lanes.add(new Lane(this, node, assignment, (lanes.size() + 1.0) / wanted));
        }
        while (lanes.size() > wanted && lanes.getLast().isIdle()) {
            lanes.removeLast();
        }
        List.copyOf(lanes).forEach(Lane::advance);
        noteActivity();
    }

    @Override
    public int active() {
        return (int) lanes.stream().filter(Lane::hasExtent).count();
    }

    @Override
    public @Nullable String waitingFor() {
        Admission admission = node.admission();
        if (uploads.failure() != null) {
            return "the destination: " + uploads.failure();
        }
        if (sinks == null || !uploads.hasRoom(assignment.job())) {
            return "the destination";
        }
        if (openBatches() == 0 && hasWork() && !node.hasMemoryFor(this, uploads)) {
            return uploads.hasFileOfJobOrAbandoned(job()) ? "the destination" : "memory, which other uploads hold";
        }
        if (admission.waiting(assignment.job()) == 0 && lanes.stream().anyMatch(Lane::awaitsConfirmation)) {
            return "other replicas to confirm what it has read";
        }
        if (admission.waiting(assignment.job()) == 0) {
            return lanes.stream().anyMatch(Lane::isSealing) ? "its replicas to catch up with the timestamp" : null;
        }
        return admission.reasonToWait(assignment.job());
    }

    @Override
    public void stop() {
        noteActivity();
        if (!RoundNumbers.isRound(assignment.job())) {
            LOG.info("Job {}: this node exported {}", assignment.job(), timesheet.summary());
        }
        lanes.forEach(Lane::stop);
        node.admission().setRate(assignment.job(), JobRate.USUAL);
        uploads.dropAbandoned();
        node.forget(this);
        onStop.run();
    }

    long job() {
        return assignment.job();
    }

    boolean hasWork() {
        return assignment.queued() > 0 || active() > 0;
    }

    long openBatches() {
        return lanes.stream().filter(Lane::hasBatch).count();
    }

    void noteActivity() {
        timesheet.turnTo(activity(), node.loop().nanoTime());
    }

    /** Extents that wait for their turn on this node. */
    int queued() {
        return assignment.queued() + node.admission().waiting(assignment.job());
    }

    @Nullable
    Extent take() {
        Extent next = assignment.take();
        if (next != null && --sealsAsked <= 0) {
            assignment.upcoming(SEALS_AHEAD).forEach(this::awaitSealed);
            sealsAsked = SEALS_AHEAD / 2;
        }
        return next;
    }

    CompletableFuture<Span> awaitSealed(Extent extent) {
        return node.data().awaitSealed(extent.start().key(), selection.to());
    }

    Selection selection() {
        return selection;
    }

    /** If another replica does not confirm the page, this node gives up its share, and so all that it has not reported. */
    CompletableFuture<Void> confirm(Extent extent, PageChecksum read, Runnable onEnd) {
        CompletableFuture<Void> confirmed = node.secondOpinions().confirm(extent, selection, read);
        watch(confirmed.whenComplete((_, _) -> onEnd.run()));
        return confirmed;
    }

    boolean needs(Lane lane) {
        return lanes.indexOf(lane) < lanesWanted();
    }

    boolean uses(Uploads some) {
        return uploads == some;
    }

    /** Null if the node has no memory for one now. */
    @Nullable
    Batch tryOpenBatch() {
        if (sinks == null) {
            throw Invariants.broken("no lane starts before the sinks are ready");
        }
        Reservation memory = node.tryReserve(this, uploads, uploads.fileBytes() * Batch.MEMORY_PER_FILE_BYTE);
        return memory == null ? null : new Batch(sinks.get(), expiredBy, memory);
    }

    /** Stores the batch, and reports it only once it is durable and confirmed. False if too many are being stored already. */
    boolean tryStore(Batch batch) {
        if (!uploads.hasRoom(assignment.job())) {
            return false;
        }
        watch(uploads.store(assignment, batch).thenAcceptBoth(batch.confirmed(), (output, _) -> {
            timesheet.addSaved(output.totals().logicalBytes());
            assignment.finish(output);
        }));
        return true;
    }

    /** The frequent rounds use few lanes: each lane makes its own file, and takes a core from requests while it runs. */
    private int lanesWanted() {
        return RoundNumbers.isUrgent(job()) && !RoundNumbers.isOfLoadedRows(job())
                ? Math.clamp(Math.ceilDiv(assignment.queued(), EXTENTS_PER_LANE_OF_ROUND), 1, node.lanesPerJob())
                : node.lanesPerJob();
    }

    private String activity() {
        String waitingFor = waitingFor();
        if (waitingFor != null) {
            return "waiting for " + waitingFor;
        }
        return hasWork() ? "reading and compressing" : "with nothing left to read";
    }

    private void watch(CompletableFuture<Void> call) {
        call.whenCompleteAsync(
                (_, failure) -> {
                    if (failure != null) {
                        assignment.fail(Trouble.of(failure));
                    }
                    advance();
                },
                node.loop());
    }

    private boolean failIfStalled() {
        boolean neverOpened = sinks == null && node.loop().nanoTime() - startedAtNanos > STALL.toNanos();
        Duration silence = neverOpened ? STALL : uploads.overdueFor(assignment);
        if (silence != null) {
            assignment.fail(Trouble.passing("the destination has not answered for " + silence.toSeconds() + " s"));
        } else if (node.admission().longestRunningNanos() > STALL.toNanos()) {
            assignment.fail(Trouble.passing("its disk has not answered for " + STALL.toSeconds() + " s"));
        }
        return assignment.isStopped();
    }
}
