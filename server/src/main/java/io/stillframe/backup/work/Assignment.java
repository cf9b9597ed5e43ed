package io.stillframe.backup.work;

import io.stillframe.backup.work.WorkCalls.AssignmentId;
import io.stillframe.backup.work.WorkCalls.Report;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One node's share of one job: the extents that wait there, and the news that its coordinator has not yet heard. */
public final class Assignment {
    private final AssignmentId id;
    private final Loop loop;
    private final NavigableMap<Cursor, Extent> queue = new TreeMap<>(Extent.ORDER);
    private final List<Output> outputs = new ArrayList<>();
    private final List<Extent> givenBack = new ArrayList<>();
    private final List<Extent> refused = new ArrayList<>();
    private @Nullable Worker worker;
    private @Nullable Trouble trouble;
    private @Nullable CompletableFuture<Report> poll;
    private JobRate rate = JobRate.USUAL;
    private long polledAtNanos;
    private boolean hasNews;
    private boolean stopped;

    Assignment(AssignmentId id, Loop loop) {
        this.id = id;
        this.loop = loop;
        this.polledAtNanos = loop.nanoTime();
    }

    public long job() {
        return id.job();
    }

    public JobRate rate() {
        return rate;
    }

    public boolean isStopped() {
        return stopped;
    }

    /** The next extent to work on, which the worker must finish or refuse. */
    public @Nullable Extent take() {
        var first = queue.pollFirstEntry();
        return first == null ? null : first.getValue();
    }

    /** The same for one that {@link #queuedAt} has just given. */
    public Extent take(Extent queued) {
        queue.remove(queued.start());
        return queued;
    }

    /** The extent with this key, if it waits here. */
    public @Nullable Extent queuedAt(Key key) {
        var before = queue.floorEntry(Cursor.at(key));
        return before != null && before.getValue().span().contains(key) ? before.getValue() : null;
    }

    /** The extents that {@link #take()} will give next. */
    public List<Extent> upcoming(int count) {
        return queue.values().stream().limit(count).toList();
    }

    public int queued() {
        return queue.size();
    }

    /** Queues part of an extent that was taken, and lets the coordinator know that there is work to share. */
    public void share(Extent extent) {
        queue.put(extent.start(), extent);
        announce();
    }

    /** Leaves an extent to another replica. */
    public void refuse(Extent extent) {
        refused.add(extent);
        announce();
    }

    /** Reports work whose results are durable. */
    public void finish(Output output) {
        outputs.add(output);
        announce();
        if (queue.isEmpty() && active() == 0) {
            // This may be all that the job still waits for.
            loop.execute(this::answer);
        }
    }

    /** Gives up the whole assignment. */
    public void fail(Trouble cause) {
        if (!stopped) {
            trouble = cause;
            stop();
        }
    }

    AssignmentId id() {
        return id;
    }

    void setRate(@Nullable JobRate given) {
        rate = given == null ? JobRate.USUAL : given;
    }

    void start(Worker newWorker) {
        worker = newWorker;
    }

    int active() {
        return worker == null || stopped ? 0 : worker.active();
    }

    void adjust(List<Extent> extents, int giveBack) {
        if (stopped) {
            return;
        }
        for (int i = 0; i < giveBack && !queue.isEmpty(); i++) {
            givenBack.add(queue.pollLastEntry().getValue());
            announce();
        }
        extents.forEach(extent -> queue.put(extent.start(), extent));
        advance();
    }

    CompletableFuture<Report> poll() {
        if (poll != null) {
            throw new StillframeException(ErrorCode.ERR, "the assignment is already being polled");
        }
        CompletableFuture<Report> reply = new CompletableFuture<>();
        poll = reply;
        polledAtNanos = loop.nanoTime();
        if (hasNews) {
            answer();
        }
        return reply;
    }

    void tick() {
        advance();
        if (loop.nanoTime() - polledAtNanos >= WorkCalls.POLL_HOLD.toNanos()) {
            answer();
        }
    }

    boolean isAbandoned() {
        return loop.nanoTime() - polledAtNanos > WorkCalls.EXPIRY.toNanos();
    }

    void stop() {
        if (!stopped) {
            stopped = true;
            queue.clear();
            if (worker != null) {
                worker.stop();
            }
            announce();
        }
    }

    private void advance() {
        if (worker != null && !stopped) {
            try {
                worker.advance();
            } catch (RuntimeException failure) {
                // One job's error must not stop the node. A broken invariant has done that already.
                fail(Trouble.of(failure));
            }
        }
    }

    /** News is gathered for a moment, so that many small extents make one report. */
    private void announce() {
        if (!hasNews) {
            hasNews = true;
            loop.schedule(WorkHost.GATHER, this::answer);
        }
    }

    private void answer() {
        CompletableFuture<Report> reply = poll;
        if (reply == null) {
            return;
        }
        String waitingFor = worker == null || stopped ? null : worker.waitingFor();
        Report report = new Report(
                WorkCalls.takeFirst(outputs, WorkCalls.OUTPUTS_MAX),
                WorkCalls.takeFirst(givenBack, WorkCalls.EXTENTS_MAX),
                WorkCalls.takeFirst(refused, WorkCalls.EXTENTS_MAX),
                queue.size(),
                active(),
                waitingFor,
                trouble);
        hasNews = !outputs.isEmpty() || !givenBack.isEmpty() || !refused.isEmpty();
        poll = null;
        reply.complete(report);
    }
}
