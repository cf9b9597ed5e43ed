package io.stillframe.audit;

import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.RangeChange;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node's damaged or starved replicas copied again. For damage that is not confined to some keys, it is the node's
 * side of {@link DamagedNodes}: it reports that, and obeys the order.
 */
final class DamageRepair {
    private static final Logger LOG = LoggerFactory.getLogger(DamageRepair.class);
    private static final Duration REPORT_PAUSE = Duration.ofSeconds(5);

    private static final Duration ASK_PERIOD = Duration.ofSeconds(1);
    private static final int RANGES_NAMED_MAX = 10;

    record AskForCopy(long rangeId, int node) implements Call<Call.Ok> {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final Consumer<String> setAside;
    private boolean ordered;
    private volatile OptionalLong damagedAtNanos = OptionalLong.empty();

    private DamageRepair(Cluster cluster, Ranges ranges, Consumer<String> setAside) {
        this.cluster = cluster;
        this.ranges = ranges;
        this.setAside = setAside;
    }

    static void start(Cluster cluster, Ranges ranges, Consumer<String> setAside) {
        DamageRepair repair = new DamageRepair(cluster, ranges, setAside);
        cluster.handle(DamagedNodes.Rebuild.class, Role.NODE, repair::obey);
        cluster.handle(
                AskForCopy.class,
                Role.NODE,
                call -> ranges.change(call.rangeId(), new RangeChange.CopyAgain(call.node()))
                        .thenApply(_ -> new Call.Ok()));
        cluster.loop().repeat(ASK_PERIOD, repair::askForCopies);
        cluster.reportWarnings(repair::warnings);
        cluster.whenLeading(leader -> DamagedNodes.serve(cluster, leader, ranges::now));
        Futures.on(cluster.loop(), ranges.integrity().damage().found()).thenAccept(evidence -> {
            LOG.error("This node will be rebuilt once the cluster can spare it. {}", evidence);
            repair.report(evidence);
        });
    }

    private void askForCopies() {
        DamageWatch.Needs needs = ranges.integrity().damage().needs();
        if (!needs.unreadable().isEmpty()) {
            damagedAtNanos = OptionalLong.of(cluster.loop().nanoTime());
        }
        for (Route route : needs.toCopy()) {
            if (route.leader() != RangeDescriptor.NO_NODE) {
                cluster.call(route.leader(), new AskForCopy(route.range().id(), cluster.nodeId()), ASK_PERIOD);
            }
        }
    }

    private List<String> warnings() {
        List<Long> damaged = ranges.integrity().damage().needs().unreadable();
        if (!damaged.isEmpty()) {
            return List.of(
                    "has %d damaged replicas, as of ranges %s; each is copied again once a majority of its range keeps up without it"
                            .formatted(
                                    damaged.size(),
                                    damaged.stream().limit(RANGES_NAMED_MAX).toList()));
        }
        boolean recently = damagedAtNanos.stream()
                .anyMatch(nanos -> cluster.loop().nanoTime() - nanos < DamagedNodes.SHOWN_FOR.toNanos());
        return recently ? List.of("had damaged replicas, and has given them up; check that machine's disk") : List.of();
    }

    /** A metadata leader that has yet to be upgraded refuses the call, so it is repeated after any failure. */
    private void report(String evidence) {
        cluster.callLeader(new DamagedNodes.ReportDamage(cluster.nodeId(), evidence))
                .exceptionally(_ -> {
                    cluster.loop().schedule(REPORT_PAUSE, () -> report(evidence));
                    return null;
                });
    }

    /** The order may have been meant for the node that had this address before. */
    private CompletableFuture<Call.Ok> obey(DamagedNodes.Rebuild order) {
        if (order.node() == cluster.nodeId() && !ordered) {
            ordered = true;
            Futures.on(cluster.loop(), ranges.refuseLeases(true)).thenRun(() -> setAside.accept(order.evidence()));
        }
        return CompletableFuture.completedFuture(new Call.Ok());
    }
}
