package io.stillframe.node;

import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Loop;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.HdrHistogram.Recorder;

/** Passes clients' requests to the ranges, timing some of the writes, and refusing those that a full disk cannot take. */
final class FrontDoor {
    private static final int TIMED_ONE_IN = 16;

    private final int nodeId;
    private final Ranges ranges;
    private final Loop loop;
    private final LongConsumer writeLatencyNanos;
    private final Recorder writeMicros = new Recorder(2);
    private volatile DiskUse disk = DiskUse.UNKNOWN;
    private volatile long writeP99Micros;

    FrontDoor(int nodeId, Ranges ranges, Loop loop, LongConsumer writeLatencyNanos) {
        this.nodeId = nodeId;
        this.ranges = ranges;
        this.loop = loop;
        this.writeLatencyNanos = writeLatencyNanos;
    }

    /** Any thread may call this. */
    void serve(Request request, Consumer<Response> reply) {
        if (disk.full() && addsData(request) && leads(request.routingKey())) {
            reply.accept(new Response.Failure(
                    ErrorCode.UNAVAILABLE,
                    "the disk of node " + nodeId + " is full; free some space, delete keys or add nodes"));
        } else if (request instanceof Request.Attempt write
                && (write.session() + write.sequence()) % TIMED_ONE_IN == 0) {
            ranges.serve(request, timed(reply));
        } else {
            ranges.serve(request, reply);
        }
    }

    DiskUse disk() {
        return disk;
    }

    void setDisk(DiskUse use) {
        disk = use;
    }

    /** Of the last whole window. */
    long writeP99Micros() {
        return writeP99Micros;
    }

    void endWindow() {
        writeP99Micros = writeMicros.getIntervalHistogram().getValueAtPercentile(99);
    }

    private Consumer<Response> timed(Consumer<Response> reply) {
        long startNanos = loop.nanoTime();
        return response -> {
            reply.accept(response);
            if (response instanceof Response.Written) {
                long nanos = Math.max(0, loop.nanoTime() - startNanos);
                writeMicros.recordValue(nanos / 1_000);
                writeLatencyNanos.accept(nanos);
            }
        };
    }

    /** Another node's range gets its redirect as usual. */
    private boolean leads(Key key) {
        Route route = ranges.route(key);
        return route != null && route.leader() == nodeId;
    }

    /** Deletes go through, since they are how space comes back. */
    private static boolean addsData(Request request) {
        return switch (request) {
            case Request.Attempt attempt ->
                !attempt.write().steps().stream().allMatch(step -> step instanceof Step.Set set && set.value() == null);
            case Request.Load load -> load.rows().stream().anyMatch(Version::isLive);
            default -> false;
        };
    }
}
