package io.stillframe.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;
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

    private final MetaLeader leader;
    private final LongSupplier now;
    private final MetaTable<Plan> plans;
    private final SpanRows left;

    private UncomparedSpans(MetaLeader leader, LongSupplier now) {

        this.leader = leader;
        this.now = now;
        this.plans = leader.table("first-comparison.1", Plan.class);
        this.left = new SpanRows(leader.table("uncompared-spans.1", Span.class), "from-");
    }

    static void serve(MetaLeader leader, LongSupplier now) {
        UncomparedSpans all = new UncomparedSpans(leader, now);
        leader.handle(ShareProgress.class, call -> completedFuture(all.onProgress(call)));
        leader.addWarnings(all::warnings);
    }

    /** The reply is held until these commits are durable. */
    private Left onProgress(ShareProgress call) {
        if (!leader.founding().predatesV06()) {
            return new Left(List.of(), true);
        }
        Plan plan = plans.get(PLAN);
        if (plan == null) {
            left.fill(leader.changes())
                    .put(plans, PLAN, new Plan(now.getAsLong() + WAIT_NANOS))
                    .commit();
        }
        if (plan == null || now.getAsLong() < plan.notBefore()) {
            return new Left(List.of(), false);
        }
        call.compared().forEach(this::remove);
        List<Span> spans = new ArrayList<>();
        call.led().forEach(led -> left.overlapping(led).forEach(span -> spans.add(span.intersect(led))));
        return new Left(spans, left.all().isEmpty());
    }

    private void remove(Span compared) {
        if (left.overlapping(compared).isEmpty()) {
            return;
        }
        left.remove(compared, leader.changes()).commit();
        if (left.all().isEmpty()) {
            LOG.info("The replicas of every range have been compared since the upgrade");
        }
    }

    private List<String> warnings() {
        if (left.all().isEmpty()) {
            return List.of();
        }
        long ranges = left.all().stream()
                .flatMap(span -> leader.routes(span).stream())
                .map(route -> route.range().id())
                .distinct()
                .count();
        return List.of("the replicas of every range are being compared once after the upgrade; ranges left: " + ranges);
    }
}
