package io.stillframe.meta.time;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Tells when spans, which come in any order and may overlap, leave no key of a wanted span out. */
final class SpanTiling {
    private final Queue<Span> ahead = new PriorityQueue<>(Comparator.comparing(Span::start));
    private final Span wanted;
    private Key coveredTo;
    private boolean complete;

    SpanTiling(Span wanted) {
        this.wanted = wanted;
        this.coveredTo = wanted.start();
    }

    void add(List<Span> spans) {
        ahead.addAll(spans);
        while (!ahead.isEmpty() && !coveredTo.isBefore(ahead.element().start())) {
            Span span = ahead.remove();
            if (!span.endsBefore(wanted)) {
                complete = true;
            } else if (coveredTo.isBefore(span.end())) {
                coveredTo = span.end();
            }
        }
    }

    boolean isComplete() {
        return complete;
    }

    Key firstGap() {
        return coveredTo;
    }
}
