package io.stillframe.backup.merge;

import io.stillframe.audit.Sampling;
import io.stillframe.audit.SpanSet;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells each leaseholder which of its spans the proofs want, and brings them its samples. Without proofs it sends nothing. */
public final class SampleCollector {
    private static final Duration PERIOD = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    /** A round looks at every range that is left, so with many it is made less often. */
    private static final int RANGES_PER_PERIOD = 8_000;

    private static final int SPANS_PER_NODE_MAX = 128;

    private final Term term;
    private long dueAtNanos;

    /** The nodes that have yet to answer. They hold up no other. */
    private final Set<Integer> asked = new HashSet<>();

    public SampleCollector(Term term) {
        this.term = term;
        dueAtNanos = term.cluster().loop().nanoTime();
    }

    public void collectIfDue(List<ChainProof> proofs) {
        long nowNanos = term.cluster().loop().nanoTime();
        if (nowNanos - dueAtNanos < 0) {
            return;
        }
        Map<Integer, List<Span>> byNode = new TreeMap<>();
        int ranges = 0;
        for (Span span : wantedByAny(proofs)) {
            for (Route route : term.leader().routes(span)) {
                List<Span> spans = byNode.computeIfAbsent(route.leader(), _ -> new ArrayList<>());
                if (spans.size() < SPANS_PER_NODE_MAX
                        && span.overlaps(route.range().span())) {
                    spans.add(span.intersect(route.range().span()));
                }
                ranges++;
            }
        }
        dueAtNanos = nowNanos + PERIOD.toNanos() * (1 + ranges / RANGES_PER_PERIOD);
        long notBefore = proofs.stream().mapToLong(ChainProof::wantedFrom).max().orElse(0);
        byNode.remove(RangeDescriptor.NO_NODE);
        byNode.keySet().removeAll(asked);
        asked.addAll(byNode.keySet());
        byNode.forEach((node, spans) -> term.cluster()
                .call(node, new Sampling.Collect(spans, notBefore), TIMEOUT)
                .whenComplete((collected, failure) -> {
                    asked.remove(node);
                    if (failure == null) {
                        proofs.forEach(proof -> collected.samples().forEach(proof::offer));
                    }
                }));
    }

    private static List<Span> wantedByAny(List<ChainProof> proofs) {
        SpanSet unwanted = new SpanSet(List.of(Span.ALL));
        proofs.forEach(proof -> proof.wanted().forEach(unwanted::remove));
        SpanSet wanted = new SpanSet(List.of(Span.ALL));
        unwanted.spans().forEach(wanted::remove);
        return wanted.spans();
    }
}
