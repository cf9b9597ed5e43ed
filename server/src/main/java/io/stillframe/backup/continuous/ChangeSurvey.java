package io.stillframe.backup.continuous;

import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.NodeStatus;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the keys that may have changed in a window of time, at a cost that does not grow with the idle ranges.
 *
 * <p>Each node names the changed spans among those whose leases it holds. That is all there is to export only if the
 * leases tile the keyspace, and listing them to find out would cost as much as all the ranges. So a node adds up
 * {@code hash(end) - hash(start)} over its leases. Along a tiling the inner bounds cancel, which leaves the same total
 * for every tiling, and another for any gap or overlap. Only then, as while a lease moves or a node is down, are the
 * nodes asked for their quiet spans, and everything else is exported. See journal/continuous-backup.md.
 */
public final class ChangeSurvey {
    /** The ranges of a node that takes longer count as changed, which costs more but is as exact. */
    private static final Duration TIMEOUT = Duration.ofMillis(500);

    /** A node goes through its leases in slices, between requests. To export them all would take ten times as long as this. */
    private static final Duration TIMEOUT_PER_LEASE = Duration.ofNanos(100_000);

    record FindChanges(long from, long to) implements Call<Changed> {}

    record Changed(List<Span> spans, long leaseSum) {}

    record FindQuiet(long from, long to) implements Call<Quiet> {}

    record Quiet(List<Span> spans) {}

    private ChangeSurvey() {}

    public static void serve(Cluster cluster, Ranges ranges) {
        cluster.handle(
                FindChanges.class,
                Role.NODE,
                call -> Futures.on(cluster.loop(), ranges.activity(call.from(), call.to()))
                        .thenApply(
                                leases -> new Changed(leases.changed(), sum(leases.changed()) + sum(leases.quiet()))));
        cluster.handle(
                FindQuiet.class,
                Role.NODE,
                call -> Futures.on(cluster.loop(), ranges.activity(call.from(), call.to()))
                        .thenApply(leases -> new Quiet(leases.quiet())));
    }

    /** Spans, in order and apart, outside which no version is or will be stamped in {@code (from, to]}. */
    static CompletableFuture<List<Span>> changedSpans(Term term, long from, long to) {
        return askAll(term, new FindChanges(from, to), new Changed(List.of(), 0))
                .thenCompose(answers -> {
                    if (answers.stream().mapToLong(Changed::leaseSum).sum() == sum(List.of(Span.ALL))) {
                        return CompletableFuture.completedFuture(
                                inOrder(answers.stream().map(Changed::spans)));
                    }
                    return askAll(term, new FindQuiet(from, to), new Quiet(List.of()))
                            .thenApply(quiet -> outside(inOrder(quiet.stream().map(Quiet::spans))));
                });
    }

    /** The keys that none of the spans has. They are in order of their starts, and may overlap. */
    static List<Span> outside(List<Span> spans) {
        List<Span> gaps = new ArrayList<>();
        Key reached = Key.EMPTY;
        for (Span span : spans) {
            if (reached.isBefore(span.start())) {
                gaps.add(new Span(reached, span.start()));
            }
            if (span.end().isEmpty()) {
                return gaps;
            }
            reached = reached.isBefore(span.end()) ? span.end() : reached;
        }
        gaps.add(new Span(reached, Key.EMPTY));
        return gaps;
    }

    static long sum(List<Span> spans) {
        long sum = 0;
        for (Span span : spans) {
            // An open end counts as 0, since its empty key also stands for the start of the keyspace.
            sum += (span.end().isEmpty() ? 0 : hash(span.end())) - hash(span.start());
        }
        return sum;
    }

    private static long hash(Key key) {
        return new Fingerprint.Builder()
                .add(new Version(key, 0, new byte[0]))
                .build()
                .high();
    }

    private static <R> CompletableFuture<List<R>> askAll(Term term, Call<R> call, R forSilence) {
        return Futures.all(term.leader().nodes().stream()
                .filter(NodeStatus::live)
                .map(node -> term.cluster()
                        .call(node.id(), call, TIMEOUT.plus(TIMEOUT_PER_LEASE.multipliedBy(node.leases())))
                        .exceptionally(_ -> forSilence))
                .toList());
    }

    private static List<Span> inOrder(Stream<List<Span>> lists) {
        return lists.flatMap(List::stream)
                .sorted(Comparator.comparing(Span::start))
                .toList();
    }
}
