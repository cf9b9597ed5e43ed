package io.stillframe.node;

import io.stillframe.governor.Governor;
import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.Ranges;
import io.stillframe.range.state.FenceToken;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.runtime.Loop;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Passes clients' requests to the ranges, refusing those that a full disk cannot take, and hands out their traces. */
final class FrontDoor implements Trace.Listener {
    private final int nodeId;
    private final Ranges ranges;
    private final FullPeers fullPeers;
    private final LongSupplier nanoTime;
    private final Governor governor;
    private final RequestWatcher watcher;
    private final Recorder writeMicros = new Recorder(2);
    private final AtomicBoolean refusedDelete = new AtomicBoolean();
    private volatile DiskUse disk = DiskUse.UNKNOWN;
    private volatile long writeP99Micros;

    FrontDoor(int nodeId, Ranges ranges, FullPeers fullPeers, Loop loop, Governor governor, RequestWatcher watcher) {
        this.nodeId = nodeId;
        this.ranges = ranges;
        this.fullPeers = fullPeers;
        this.nanoTime = loop::nanoTime;
        this.governor = governor;
        this.watcher = watcher;
    }

    /** Any thread may call this. */
    void serve(Request request, Consumer<Response> reply) {
        Response refusal = disk.full() || !fullPeers.isEmpty() ? refusalForSpace(request) : null;
        if (refusal != null) {
            reply.accept(refusal);
            return;
        }
        if (request instanceof Request.Attempt write) {
            // The client dates a write by the last answer that it had, so this includes that answer's way to it.
            Trace.of(reply)
                    .prepend(
                            Stage.ARRIVAL,
                            Math.clamp(ranges.now() - write.firstSentAt(), 0, Limits.RETRY_WINDOW_NANOS));
        }
        ranges.serve(request, reply);
    }

    /** Any thread. For the steps of a transaction that this node coordinates. */
    void serveStep(Request step, Consumer<Response> reply) {
        serve(
                step,
                !(step instanceof Request.Prepare)
                        ? reply
                        : new Trace(nanoTime) {
                            @Override
                            protected void onAnswer(Response response) {
                                reply.accept(response);
                                onAnswered(step, /* relayed= */ true, response, this);
                            }
                        });
    }

    @Override
    public void onAnswered(Request request, boolean relayed, Response response, Trace trace) {
        watcher.onAnswered(request, relayed, response, trace);
        if (request instanceof Request.Attempt write) {
            if (response instanceof Response.Written
                    && (write.session() + write.sequence()) % RequestWatcher.SAMPLED_ONE_IN == 0) {
                writeMicros.recordValue(trace.serviceNanos() / 1_000);
                governor.recordWrite(trace.serviceNanos());
                watcher.onWrite(trace);
            }
        } else if ((response instanceof Response.Values || response instanceof Response.Rows) && isSampledRead(trace)) {
            watcher.onRead(request, trace.serviceNanos());
            if (request instanceof Request.Get get && get.keys().size() == 1) {
                governor.recordRead(trace.ownReadNanos());
            }
        }
    }

    DiskUse disk() {
        return disk;
    }

    /** Any thread. */
    boolean hasFullDisk(int node) {
        return node == nodeId ? disk.full() : fullPeers.contains(node);
    }

    void setDisk(DiskUse use) {
        disk = use;
    }

    /** Any thread. Whether a delete has been refused since the last call, and no other node could have taken it. */
    boolean takeRefusedDelete() {
        return refusedDelete.getAndSet(false);
    }

    /** Of the last whole window. */
    long writeP99Micros() {
        return writeP99Micros;
    }

    void endWindow() {
        writeP99Micros = writeMicros.getIntervalHistogram().getValueAtPercentile(99);
    }

    /** A read has no number to choose by, and a counter would be shared by all the network's threads. */
    private static boolean isSampledRead(Trace trace) {
        return TimeUnit.NANOSECONDS.toMicros(trace.endNanos()) % RequestWatcher.SAMPLED_ONE_IN == 0;
    }

    /** A full leader is about to hand its lease over, so the client should retry, unless a majority is full too. */
    private @Nullable Response refusalForSpace(Request request) {
        Route route = ranges.route(request.routingKey());
        if (route == null || route.leader() != nodeId || !takesSpace(request)) {
            return null;
        }
        List<Integer> voters = route.range().voters();
        List<Integer> full = voters.stream().filter(this::hasFullDisk).toList();
        boolean hopeless = 2 * full.size() >= voters.size();
        if (!hopeless && !disk.full()) {
            return null;
        }
        if (hopeless && !addsData(request)) {
            refusedDelete.set(true);
            return new Response.Failure(
                    ErrorCode.DISK_FULL,
                    "the disk of node " + nodeId
                            + " is full, and deletes need room too; try again, lower history.retention or free some space");
        }
        int named = disk.full() ? nodeId : full.getFirst();
        return new Response.Failure(
                hopeless && isWrite(request) ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
                "the disk of node " + named + " is full; free some space, delete keys or add nodes");
    }

    /**
     * Deletes go through for longer than other writes, since they are how space comes back. So do the old values
     * that a restore puts back, since its keys stay closed until then.
     */
    private boolean takesSpace(Request request) {
        if (request instanceof Request.Load load && FenceToken.undoes(load.job()) && disk.spareBytes() > 0) {
            return false;
        }
        return addsData(request) || (isWrite(request) && !disk.takesDeletes());
    }

    private static boolean isWrite(Request request) {
        return request instanceof Request.Attempt || request instanceof Request.Prepare;
    }

    private static boolean onlyDeletes(Write write) {
        return write.steps().stream().allMatch(step -> step instanceof Step.Set set && set.value() == null);
    }

    private static boolean addsData(Request request) {
        return switch (request) {
            case Request.Attempt attempt -> !onlyDeletes(attempt.write());
            case Request.Prepare prepare -> !onlyDeletes(prepare.part());
            case Request.Load load -> load.rows().stream().anyMatch(Version::isLive);
            case Request.Supply supply -> !supply.rows().isEmpty();
            default -> false;
        };
    }
}
