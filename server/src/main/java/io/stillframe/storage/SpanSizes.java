package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Sizes of spans from the engine's indexes, without reading the data. */
final class SpanSizes {
    private static final int BISECTIONS_MAX = 64;

    /** The search for the middle stops once it is within this share of the span's bytes. */
    private static final double TOLERANCE = 0.02;

    private final Engine engine;
    private final List<Bucket> buckets;

    SpanSizes(Engine engine, List<Bucket> buckets) {
        this.engine = engine;
        this.buckets = buckets;
    }

    long estimateBytes(Span span) {
        if (!span.endsAfter(span.start())) {
            return 0;
        }
        List<Engine.Bounds> inLog =
                buckets.stream().map(bucket -> Rows.bounds(bucket.id(), span)).toList();
        return engine.estimateBytes(Table.BASE, List.of(Rows.bounds(Rows.MAIN_SECTION, span)))
                + engine.estimateBytes(Table.LOG, inLog);
    }

    /** Bisects the space of keys, moving both ends to keys that exist. The answer is one, and not the span's first. */
    @Nullable
    Key middleKey(Span span) {
        try (Engine.View view = engine.snapshot()) {
            NavigableSet<Key> ends = outermostKeys(view, span);
            if (ends.size() < 2) {
                return null;
            }
            long total = estimateBytes(span);
            Key low = ends.first();
            Key high = ends.last();
            Key best = high;
            long bestError = Long.MAX_VALUE;
            for (int i = 0; i < BISECTIONS_MAX && low.isBefore(high) && bestError > total * TOLERANCE; i++) {
                Key between = between(low, high);
                Key candidate =
                        outermostKeys(view, new Span(between, high.next())).first();
                long excess = (estimateBytes(span.withEnd(candidate)) - estimateBytes(span.withStart(candidate))) / 2;
                if (Math.abs(excess) < bestError) {
                    best = candidate;
                    bestError = Math.abs(excess);
                }
                if (excess < 0) {
                    low = candidate;
                } else {
                    high = outermostKeys(view, new Span(low, between)).last();
                }
            }
            return best;
        }
    }

    /** A few of the span's keys, among them its first and last. */
    private static NavigableSet<Key> outermostKeys(Engine.View view, Span span) {
        NavigableSet<Key> keys = new TreeSet<>();
        Engine.Bounds bounds = Rows.bounds(Rows.MAIN_SECTION, span);
        for (Table table : List.of(Table.BASE, Table.HEAD)) {
            try (Engine.Scanner scanner = view.scan(table, bounds, Engine.Caching.BYPASS)) {
                byte[] first = scanner.seekAtOrAfter(bounds.start());
                byte[] last = first == null ? null : scanner.seekAtOrBefore(bounds.end());
                if (first != null && last != null) {
                    keys.add(Rows.key(first));
                    keys.add(Rows.key(last));
                }
            }
        }
        return keys;
    }

    /** A key after {@code low} and no later than {@code high}, halfway if they are read as fractions. */
    private static Key between(Key low, Key high) {
        int length = Math.max(low.length(), high.length()) + 1;
        BigInteger sum = new BigInteger(1, Arrays.copyOf(low.bytes(), length))
                .add(new BigInteger(1, Arrays.copyOf(high.bytes(), length)));
        // The extra top bit keeps the leading zero bytes.
        byte[] digits = sum.shiftRight(1).setBit(length * Byte.SIZE).toByteArray();
        Key middle = Key.of(Arrays.copyOfRange(digits, 1, digits.length));
        return middle.isBefore(high) ? middle : high;
    }
}
