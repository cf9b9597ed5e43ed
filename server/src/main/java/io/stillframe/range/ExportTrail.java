package io.stillframe.range;

import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * When exports read each of this node's replicas, so that one which proves wrong can name the backups that it fed. It
 * stays small by growing vague, and never by forgetting: the nearest periods are joined, and all that came before the
 * node started counts as read. Any thread may use it.
 */
public final class ExportTrail {
    private static final int PERIODS_PER_SPAN_MAX = 32;
    private static final int SPANS_MAX = 8192;

    /** In cluster time, with both ends included. */
    public record Period(long first, long last) {
        public static final Period ALWAYS = new Period(0, Long.MAX_VALUE);

        public boolean overlaps(Period other) {
            return first <= other.last && other.first <= last;
        }
    }

    /** The span that was read longest ago comes first. */
    private final SequencedMap<Span, List<Period>> bySpan = new LinkedHashMap<>();

    private final LongSupplier clock;
    private final LongSupplier nanoTime;
    private final long startNanos;
    private long forgottenUntil;

    public ExportTrail(LongSupplier clock, LongSupplier nanoTime) {
        this.clock = clock;
        this.nanoTime = nanoTime;
        this.startNanos = nanoTime.getAsLong();
    }

    public synchronized void note(Span replica) {
        long now = clock.getAsLong();
        List<Period> periods = bySpan.getOrDefault(replica, new ArrayList<>());
        bySpan.putLast(replica, periods);
        if (periods.isEmpty() || periods.getLast().last() < now) {
            periods.add(new Period(now, now));
        }
        if (periods.size() > PERIODS_PER_SPAN_MAX) {
            joinNearest(periods);
        }
        if (bySpan.size() > SPANS_MAX) {
            long lastRead = bySpan.pollFirstEntry().getValue().getLast().last();
            forgottenUntil = Math.max(forgottenUntil, lastRead);
        }
    }

    /** Every moment at which an export may have read some of these keys here. */
    public synchronized List<Period> readsOf(Span span) {
        // A node does not know the time when it starts, so this counts back.
        long startedAt = clock.getAsLong() - (nanoTime.getAsLong() - startNanos);
        Stream<Period> known = bySpan.entrySet().stream()
                .filter(entry -> entry.getKey().overlaps(span))
                .map(Map.Entry::getValue)
                .flatMap(List::stream);
        return Stream.concat(Stream.of(new Period(0, Math.max(startedAt, forgottenUntil))), known)
                .toList();
    }

    private static void joinNearest(List<Period> periods) {
        int later = IntStream.range(1, periods.size())
                .boxed()
                .min(Comparator.comparingLong(
                        i -> periods.get(i).first() - periods.get(i - 1).last()))
                .orElseThrow();
        long last = periods.remove(later).last();
        periods.set(later - 1, new Period(periods.get(later - 1).first(), last));
    }
}
