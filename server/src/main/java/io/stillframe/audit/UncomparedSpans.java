package io.stillframe.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.meta.Changes;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata leader's record of the keys whose replicas have not been compared since the cluster ran version 0.5.0 or
 * an earlier one. A node of such a version could lose a receipt in a restart, and then apply a retry that the others
 * refused. {@link FirstComparison} is each node's part.
 */
final class UncomparedSpans {
    private static final Logger LOG = LoggerFactory.getLogger(UncomparedSpans.class);
    private static final String PLAN = "plan";

    /** A lost receipt outlives the upgrade, and does harm until its write can no longer be retried. */
    private static final long WAIT_NANOS = 2 * Limits.RETRY_WINDOW_NANOS;

    /** Tells what a node has compared, and asks what is left of these other spans. */
    record ShareProgress(List<Span> compared, List<Span> led) implements Call<Left> {}

    /** {@code finished} is for the whole cluster, and for good. */
    record Left(List<Span> spans, boolean finished) {}

    record Plan(long notBefore) {}

    private final Cluster cluster;
    private final MetaLeader leader;
    private final LongSupplier now;
    private final MetaTable<Plan> plans;
    private final MetaTable<Span> left;

    private UncomparedSpans(Cluster cluster, MetaLeader leader, LongSupplier now) {
        this.cluster = cluster;
        this.leader = leader;
        this.now = now;
        this.plans = leader.table("first-comparison.1", Plan.class);
        this.left = leader.table("uncompared-spans.1", Span.class);
    }

    static void serve(Cluster cluster, MetaLeader leader, LongSupplier now) {
        UncomparedSpans all = new UncomparedSpans(cluster, leader, now);
        leader.handle(ShareProgress.class, call -> completedFuture(all.onProgress(call)));
        leader.addWarnings(all::warnings);
    }

    /** The reply is held until these commits are durable. */
    private Left onProgress(ShareProgress call) {
        if (!leader.founding().predatesV06()) {
            return new Left(List.of(), true);
        }
        Plan plan = plans.get(PLAN);
        if (plan == null && cluster.isUpgraded()) {
            leader.changes()
                    .put(plans, PLAN, new Plan(now.getAsLong() + WAIT_NANOS))
                    .put(left, keyOf(Key.EMPTY), Span.ALL)
                    .commit();
        }
        if (plan == null || now.getAsLong() < plan.notBefore()) {
            return new Left(List.of(), false);
        }
        call.compared().forEach(this::remove);
        List<Span> spans = new ArrayList<>();
        call.led().forEach(led -> overlapping(led).forEach(span -> spans.add(span.intersect(led))));
        return new Left(spans, left.rows().isEmpty());
    }

    private void remove(Span compared) {
        List<Span> overlapping = overlapping(compared);
        if (overlapping.isEmpty()) {
            return;
        }
        Changes changes = leader.changes();
        for (Span span : overlapping) {
            if (span.start().isBefore(compared.start())) {
                changes.put(left, keyOf(span.start()), span.withEnd(compared.start()));
            } else {
                changes.delete(left, keyOf(span.start()));
            }
            if (compared.endsBefore(span)) {
                changes.put(left, keyOf(compared.end()), span.withStart(compared.end()));
            }
        }
        changes.commit();
        if (left.rows().isEmpty()) {
            LOG.info("The replicas of every range have been compared since the upgrade");
        }
    }

    private List<Span> overlapping(Span span) {
        String start = keyOf(span.start());
        return left.rows().tailMap(Objects.requireNonNullElse(left.rows().floorKey(start), start)).values().stream()
                .takeWhile(row -> span.endsAfter(row.start()))
                .filter(span::overlaps)
                .toList();
    }

    private List<String> warnings() {
        if (left.rows().isEmpty()) {
            return List.of();
        }
        long ranges = left.rows().values().stream()
                .flatMap(span -> leader.routes(span).stream())
                .map(route -> route.range().id())
                .distinct()
                .count();
        return List.of("the replicas of every range are being compared once after the upgrade; ranges left: " + ranges);
    }

    /** They sort as the keys do. */
    private static String keyOf(Key start) {
        return "from-" + HexFormat.of().formatHex(start.bytes());
    }
}
