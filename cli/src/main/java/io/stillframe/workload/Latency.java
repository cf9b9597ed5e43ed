package io.stillframe.workload;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * How long some operations took, to within 1%.
 *
 * @param histogram the microseconds in HdrHistogram's compressed form, from which percentiles can be merged exactly
 */
public record Latency(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, byte[] histogram) {
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final double MICROS_PER_MILLI = 1000;

    static Histogram newHistogram() {
        return new Histogram(SIGNIFICANT_DIGITS);
    }

    static Latency of(Histogram micros) {
        ByteBuffer encoded = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(encoded);
        return new Latency(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / MICROS_PER_MILLI,
                micros.getValueAtPercentile(99) / MICROS_PER_MILLI,
                micros.getValueAtPercentile(99.9) / MICROS_PER_MILLI,
                micros.getMaxValue() / MICROS_PER_MILLI,
                Arrays.copyOf(encoded.array(), length));
    }

    Latency plus(Latency other) {
        Histogram sum = newHistogram();
        sum.add(decode());
        sum.add(other.decode());
        return of(sum);
    }

    private Histogram decode() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(histogram), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("a histogram is damaged", e);
        }
    }
}
