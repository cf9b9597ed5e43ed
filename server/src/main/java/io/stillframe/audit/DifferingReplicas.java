package io.stillframe.audit;

import io.stillframe.audit.Mismatches.Mismatch;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Tells operators what the running hashes have shown of this node's replicas, and takes their word in a dispute. */
public final class DifferingReplicas {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration REPORT_PAUSE = Duration.ofSeconds(5);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int RANGES_NAMED_MAX = 10;
    private static final String SUBJECT = "trust";

    /** Says that a node's replica is right, where no majority agrees. Those that differ from it are copied again. */
    public record TrustReplica(long range, int node) implements Directive<Call.Ok> {
        @Override
        public String subject() {
            return SUBJECT;
        }

        @Override
        public int decider() {
            return node;
        }
    }

    record TrustOwnReplica(long range, int node) implements Call<Call.Ok> {}

    /** Lets a node copy all its replicas that wait because nothing can confirm them. */
    public record TrustUncompared(int node) implements Directive<Trusted> {
        @Override
        public String subject() {
            return SUBJECT;
        }

        @Override
        public int decider() {
            return node;
        }
    }

    record TrustOwnUncompared(int node) implements Call<Trusted> {}

    public record Trusted(List<Long> ranges) {}

    private final Cluster cluster;
    private final Ranges ranges;
    private final DamageWatch damage;
    private final Exposure exposure;

    private DifferingReplicas(Cluster cluster, Ranges ranges, Exposure exposure) {
        this.cluster = cluster;
        this.ranges = ranges;
        this.damage = ranges.integrity().damage();
        this.exposure = exposure;
    }

    static void start(Cluster cluster, Ranges ranges, Exposure exposure) {
        DifferingReplicas replicas = new DifferingReplicas(cluster, ranges, exposure);
        // It needs no metadata leader, whose own range may be the one in dispute.
        cluster.handle(
                TrustReplica.class,
                Role.ADMIN,
                call -> cluster.call(call.node(), new TrustOwnReplica(call.range(), call.node()), TIMEOUT));
        cluster.handle(
                TrustOwnReplica.class,
                Role.NODE,
                call -> replicas.trust(call.node(), List.of(call.range())).thenApply(_ -> new Call.Ok()));
        cluster.handle(
                TrustUncompared.class,
                Role.ADMIN,
                call -> cluster.call(call.node(), new TrustOwnUncompared(call.node()), TIMEOUT));
        cluster.handle(
                TrustOwnUncompared.class,
                Role.NODE,
                call -> replicas.trust(call.node(), replicas.damage.needs().uncompared()));
        cluster.reportWarnings(replicas::warnings);
        cluster.loop().repeat(PERIOD, replicas::reportNew);
    }

    /** The call may have been meant for the node that had this address before. */
    private CompletableFuture<Trusted> trust(int node, List<Long> ids) {
        if (node != cluster.nodeId()) {
            return Futures.failed(
                    ErrorCode.ERR, "node %d has been replaced by node %d".formatted(node, cluster.nodeId()));
        }
        CompletableFuture<?>[] each = ids.stream().map(ranges::trust).toArray(CompletableFuture<?>[]::new);
        return Futures.on(cluster.loop(), CompletableFuture.allOf(each)).thenApply(_ -> new Trusted(ids));
    }

    private void reportNew() {
        damage.takeDifferences().forEach(range -> report(range, ranges.now()));
    }

    private void report(RangeDescriptor range, long foundAt) {
        CompletableFuture<List<String>> backups = range.holdsKeys()
                ? exposure.backupsReadFrom(List.of(cluster.nodeId()), range.span())
                : CompletableFuture.completedFuture(List.of());
        backups.handle((names, _) -> new Mismatch(range.id(), cluster.nodeId(), foundAt, names))
                .thenCompose(mismatch -> cluster.callLeader(new Mismatches.ReportMismatch(mismatch)))
                .exceptionally(_ -> {
                    cluster.loop().schedule(REPORT_PAUSE, () -> report(range, foundAt));
                    return null;
                });
    }

    private List<String> warnings() {
        DamageWatch.Needs needs = damage.needs();
        return Stream.of(
                        warning(
                                needs.differing(),
                                "has replicas that differ from the others, of ranges %s; each serves nothing, and is copied"
                                        + " again once a majority of its range keeps up without it"),
                        warning(
                                needs.disputed(),
                                "serves nothing of ranges %s, whose replicas differ with no majority; start their other nodes,"
                                        + " or choose a replica with `stillframe range trust`"),
                        warning(
                                needs.uncompared(),
                                "cannot copy ranges %s, since no other replica can confirm its last writes; start their other nodes, or if those"
                                        + " are lost, run `stillframe range trust --uncompared --node "
                                        + cluster.nodeId() + "`"))
                .flatMap(each -> each)
                .toList();
    }

    private static Stream<String> warning(List<Long> ranges, String text) {
        String more = ranges.size() > RANGES_NAMED_MAX ? " and " + (ranges.size() - RANGES_NAMED_MAX) + " more" : "";
        return ranges.isEmpty()
                ? Stream.empty()
                : Stream.of(text.replace(
                        "%s", ranges.stream().limit(RANGES_NAMED_MAX).toList() + more));
    }
}
