package io.stillframe.storage.read;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Access;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sizes of spans from indexes and samples, without reading the data. */
public final class SpanSizes {
    private static final int PROBES_MAX = 256;

    /** The search for the middle stops once it is within this share of the span's bytes. */
    private static final double TOLERANCE = 0.02;

    private final Layers layers;

    public SpanSizes(Layers layers) {
        this.layers = layers;
    }

    public long estimateBytes(Span span) {
        if (!span.endsAfter(span.start())) {
            return 0;
        }
        long recent = layers.recent().stream()
                .mapToLong(table -> table.estimateBytes(span))
                .sum();
        boolean cleared = layers.recent().stream()
                .flatMap(table -> table.clearings().stream())
                .anyMatch(gone -> gone.takesAll() && gone.span().contains(span));
        return cleared ? recent : recent + storedBytes(span);
    }

    /**
     * Bisects the space of keys. Keys may share a long prefix, so while the upper part turns out to be empty, the probe
     * moves towards the lower end in ever larger jumps. The answer is a key that exists, and not the span's first.
     */
    public @Nullable Key middleKey(Span span) {
        Key low = firstKey(span);
        Key best = low == null ? null : firstKey(span.withStart(low.next()));
        if (low == null || best == null) {
            return null;
        }
        long total = estimateBytes(span);
        long bestError = Math.abs(excess(span, best));
        Key high = span.end();
        for (int probes = 0, shift = 1; probes < PROBES_MAX && bestError > total * TOLERANCE; probes++) {
            Key probe = between(low, high, shift);
            Key candidate = firstKey(new Span(probe, high));
            if (candidate == null) {
                if (probe.equals(low.next())) {
                    break;
                }
                high = probe;
                shift = Math.min(2 * shift, Byte.SIZE * low.length());
                continue;
            }
            long excess = excess(span, candidate);
            if (Math.abs(excess) < bestError) {
                best = candidate;
                bestError = Math.abs(excess);
            }
            low = excess < 0 ? candidate : low;
            high = excess < 0 ? high : probe;
            shift = 1;
        }
        return best;
    }

    private long storedBytes(Span span) {
        return layers.stored().runs().stream()
                .mapToLong(run -> run.estimateBytes(Interval.of(span)))
                .sum();
    }

    /** How many bytes the key lies beyond the span's middle. */
    private long excess(Span span, Key key) {
        return (estimateBytes(span.withEnd(key)) - estimateBytes(span.withStart(key))) / 2;
    }

    private @Nullable Key firstKey(Span span) {
        if (!span.endsAfter(span.start())) {
            return null;
        }
        try (RowSource rows = layers.rows(Interval.of(span), Selection.EVERYTHING, Access.PEEK)) {
            return rows.hasRow() ? rows.key() : null;
        }
    }

    /** A key after {@code low}, by the distance to {@code high} halved this often, if both are read as fractions. */
    private static Key between(Key low, Key high, int shift) {
        int length = Math.min(Math.max(low.length(), high.length()) + 1, Limits.KEY_BYTES_MAX);
        BigInteger top = BigInteger.ONE.shiftLeft(length * Byte.SIZE);
        BigInteger from = new BigInteger(1, Arrays.copyOf(low.bytes(), length));
        BigInteger to = high.isEmpty() ? top : new BigInteger(1, Arrays.copyOf(high.bytes(), length));
        BigInteger distance = to.subtract(from).shiftRight(shift);
        // The extra top bit keeps the leading zero bytes.
        byte[] digits = top.add(from).add(distance).toByteArray();
        return distance.signum() == 0 ? low.next() : Key.of(Arrays.copyOfRange(digits, 1, digits.length));
    }
}
