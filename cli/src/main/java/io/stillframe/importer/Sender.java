package io.stillframe.importer;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends an import's rows, in passes. A pass asks the job what is missing, and sends each span to its range's leader,
 * several at once. Any failure ends the pass, and the next one begins from what the job has by then.
 */
public final class Sender implements AutoCloseable {
    private static final int LANES_MAX = 24;

    /** A lane's buffers for reading, and a part that ends with the largest value, with room to spare. */
    private static final int HEAP_BYTES_PER_LANE = 24 << 20;

    /** Parts begin small and grow while they arrive quickly, so that a slow link never looks silent to a node. */
    private static final int PART_BYTES_MIN = 32 << 10;

    private static final int PART_BYTES_MAX = 1 << 20;
    private static final Duration QUICK_PART = Duration.ofMillis(500);
    private static final Duration ROOM_PAUSE = Duration.ofMillis(10);
    private static final Duration TELL_AFTER = Duration.ofSeconds(15);

    /** Makes one call to one node, from any thread, and waits for the answer. */
    public interface Nodes {
        <R> R call(String address, Call<R> call);
    }

    private final SortedRows rows;
    private final ImportCalls.Ticket ticket;
    private final Nodes nodes;
    private final Consumer<String> notes;
    private final ExecutorService lanes = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LANE, 1, LANES_MAX),
            Thread.ofPlatform().name("send-", 1).daemon().factory());

    /** What ended the present pass. */
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    private CompletableFuture<?> pass = CompletableFuture.allOf();
    private volatile int partBytes = PART_BYTES_MIN;
    private volatile long newsAtNanos = System.nanoTime();

    public Sender(SortedRows rows, long job, Nodes nodes, Consumer<String> notes) {
        this.rows = rows;
        this.ticket = new ImportCalls.Ticket(job, rows.checksum());
        this.nodes = nodes;
        this.notes = notes;
    }

    /**
     * Begins a pass unless one is under way. Call it until the job has ended. It throws what no further pass could mend.
     *
     * @param guide the address of any node that serves
     */
    public void advance(String guide) {
        if (!pass.isDone()) {
            return;
        }
        pass.join();
        List<Span> missing = listMissing(guide);
        RuntimeException last = failure.getAndSet(null);
        if (missing.isEmpty()) {
            newsAtNanos = System.nanoTime();
        } else if (last != null) {
            judge(last);
        }
        pass = Futures.all(missing.stream()
                .map(span -> CompletableFuture.runAsync(() -> send(span, guide), lanes))
                .toList());
    }

    @Override
    public void close() {
        lanes.shutdownNow();
    }

    private List<Span> listMissing(String guide) {
        try {
            return nodes.call(guide, new ImportCalls.ListMissingRows(ticket)).spans();
        } catch (StillframeException e) {
            judge(e);
            return List.of();
        }
    }

    private void judge(RuntimeException setback) {
        if (!Futures.isTransient(setback)) {
            throw setback;
        }
        if (System.nanoTime() - newsAtNanos > TELL_AFTER.toNanos()) {
            newsAtNanos = System.nanoTime();
            notes.accept("Still trying to send rows: " + Futures.messageOf(setback));
        }
    }

    private void send(Span span, String guide) {
        if (failure.get() != null) {
            return;
        }
        try {
            MergedRuns source = rows.in(span);
            // A call that fails may still hold its cargo, so no other span uses this buffer.
            ByteWriter part = new ByteWriter(PART_BYTES_MIN);
            Span rest = span;
            while (rest != null && failure.get() == null) {
                rest = sendBatch(source, rest, part, guide);
            }
        } catch (RuntimeException e) {
            failure.compareAndSet(null, e);
        }
    }

    /** Gives what is left of the span, if anything. */
    private @Nullable Span sendBatch(MergedRuns source, Span span, ByteWriter part, String guide) {
        Locate.Reply located = nodes.call(guide, new Locate(span.start(), 1));
        Route route = located.routes().getFirst();
        String leader = located.addresses().get(route.leader());
        if (leader == null) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE, "range " + route.range().id() + " has no leader");
        }
        ImportCalls.Opened batch = callWhenRoom(leader, new ImportCalls.OpenBatch(ticket));
        for (int sent = 0;
                fill(part, source, route.range().span(), Math.min(partBytes, batch.bytes() - sent));
                sent += part.size()) {
            sendPart(leader, batch, part);
        }
        RunReader next = source.peek();
        Span loaded = next == null ? span : span.withEnd(next.row().key());
        boolean done = false;
        while (!done) {
            done = nodes.call(leader, new ImportCalls.LoadBatch(batch.batch(), loaded))
                    .done();
            newsAtNanos = System.nanoTime();
        }
        return next == null ? null : span.withStart(loaded.end());
    }

    /** A node that has no room has done nothing, so the call can be made again. */
    private <R> R callWhenRoom(String node, Call<R> call) {
        while (true) {
            try {
                return nodes.call(node, call);
            } catch (StillframeException e) {
                if (e.code() != ErrorCode.OVERLOADED || failure.get() != null) {
                    throw e;
                }
                judge(e);
                LockSupport.parkNanos(ROOM_PAUSE.toNanos());
            }
        }
    }

    private void sendPart(String node, ImportCalls.Opened batch, ByteWriter part) {
        long startNanos = System.nanoTime();
        int bytes = partBytes;
        callWhenRoom(node, new ImportCalls.SendRows(batch.batch(), ByteBuffer.wrap(part.array(), 0, part.size())));
        boolean quick = System.nanoTime() - startNanos < QUICK_PART.toNanos();
        partBytes = Math.clamp(quick ? 2L * bytes : bytes / 2, PART_BYTES_MIN, PART_BYTES_MAX);
    }

    /** False if there is no row to send. */
    private static boolean fill(ByteWriter part, MergedRuns source, Span range, int bytes) {
        part.clear();
        for (RunReader next = source.peek();
                next != null && part.size() < bytes && next.row().isBeforeEndOf(range);
                next = source.peek()) {
            source.moveTo(part, Run.LINE_BYTES);
        }
        return part.size() > 0;
    }
}
