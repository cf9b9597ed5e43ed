package io.stillframe.audit;

import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The nodes whose stores have damage that is not confined to some keys, kept by the metadata leader. They are rebuilt one at a time, in the
 * order of their reports, each while every range has all its replicas. Until its turn a damaged node serves on, since
 * nearly all that it holds is sound, and may be needed to rebuild the one before it.
 */
final class DamagedNodes {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    static final Duration SHOWN_FOR = Duration.ofDays(1);

    /** With fewer, the others are no majority. */
    private static final int VOTERS_MIN = 3;

    record ReportDamage(int node, String evidence) implements Call<Call.Ok> {}

    /** Has the node set its data aside and join again as a new one. */
    record Rebuild(int node, String evidence) implements Call<Call.Ok> {}

    record Report(int node, String evidence, long timestamp) {}

    private final Cluster cluster;
    private final MetaLeader leader;
    private final LongSupplier now;
    private final MetaTable<Report> table;
    private boolean reviewing;

    private DamagedNodes(Cluster cluster, MetaLeader leader, LongSupplier now) {
        this.cluster = cluster;
        this.leader = leader;
        this.now = now;
        this.table = leader.table("damaged-nodes.1", Report.class);
    }

    static void serve(Cluster cluster, MetaLeader leader, LongSupplier now) {
        DamagedNodes all = new DamagedNodes(cluster, leader, now);
        leader.handle(ReportDamage.class, all::add);
        leader.addWarnings(() -> all.oldestFirst().map(all::describe).toList());
        leader.repeat(PERIOD, all::review);
    }

    private CompletableFuture<Call.Ok> add(ReportDamage call) {
        if (table.get(keyOf(call.node())) != null) {
            return CompletableFuture.completedFuture(new Call.Ok());
        }
        long last = oldestFirst().mapToLong(Report::timestamp).max().orElse(0);
        Report report = new Report(call.node(), call.evidence(), Math.max(last + 1, now.getAsLong()));
        return leader.changes().put(table, keyOf(call.node()), report).commit().thenApply(_ -> new Call.Ok());
    }

    private void review() {
        oldestFirst()
                .filter(report -> !isMember(report) && now.getAsLong() - report.timestamp() > SHOWN_FOR.toNanos())
                .forEach(report ->
                        leader.changes().delete(table, keyOf(report.node())).commit());
        List<Report> waiting = oldestFirst().filter(this::isMember).toList();
        if (reviewing || waiting.isEmpty()) {
            return;
        }
        reviewing = true;
        // The status comes only once these reports are durable, so the next leader keeps to the same order.
        cluster.callLeader(new Admin.GetStatus())
                .thenCompose(status -> Futures.all(nextInTurn(waiting, status).stream()
                        .map(report ->
                                cluster.call(report.node(), new Rebuild(report.node(), report.evidence()), TIMEOUT))
                        .toList()))
                .whenComplete((_, _) -> reviewing = false);
    }

    /** The node before stays first until it counts as gone, and from then on its ranges count as under-replicated. */
    private Optional<Report> nextInTurn(List<Report> waiting, Admin.Status status) {
        List<Integer> live = status.nodes().stream()
                .filter(NodeStatus::live)
                .map(NodeStatus::id)
                .toList();
        if (status.underReplicatedRanges() > 0 || !live.containsAll(status.metaVoters()) || !leader.isLeading()) {
            return Optional.empty();
        }
        return waiting.stream()
                .filter(report -> live.contains(report.node()) && canBeSpared(report.node(), status))
                .findFirst();
    }

    private boolean canBeSpared(int node, Admin.Status status) {
        Stream<List<Integer>> ranges =
                leader.routes(Span.ALL).stream().map(route -> route.range().voters());
        return Stream.concat(Stream.of(status.metaVoters()), ranges)
                .noneMatch(voters -> voters.contains(node) && voters.size() < VOTERS_MIN);
    }

    private String describe(Report report) {
        String state = isMember(report)
                ? "has a damaged store, and will be rebuilt once every range has three replicas or more that keep up"
                : "had a damaged store, and has been replaced; check that machine";
        return "node %d %s (%s)".formatted(report.node(), state, report.evidence());
    }

    private boolean isMember(Report report) {
        return leader.nodes().stream()
                .anyMatch(node -> node.id() == report.node() && node.state().mayReturn());
    }

    private Stream<Report> oldestFirst() {
        return List.copyOf(table.rows().values()).stream().sorted(Comparator.comparingLong(Report::timestamp));
    }

    private static String keyOf(int node) {
        return Integer.toString(node);
    }
}
