package io.stillframe.workload;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** The operations that finished in some span of time. Failed ones are timed too, so that a timeout cannot hide. */
final class Tally {
    final Map<Kind, Histogram> microsByKind = new EnumMap<>(Kind.class);
    final Problems problems = new Problems();
    private final Histogram writeRequestMicros = Latency.newHistogram();

    /** Takes the time of the whole operation, and of its last request. */
    void record(Kind kind, long nanos, long lastRequestNanos) {
        histogramOf(kind).recordValue(TimeUnit.NANOSECONDS.toMicros(nanos));
        if (kind.writes) {
            writeRequestMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(lastRequestNanos));
        }
    }

    Histogram histogramOf(Kind kind) {
        return microsByKind.computeIfAbsent(kind, _ -> Latency.newHistogram());
    }

    void add(Tally other) {
        other.microsByKind.forEach((kind, micros) -> histogramOf(kind).add(micros));
        writeRequestMicros.add(other.writeRequestMicros);
        problems.add(other.problems);
    }

    Report.Window asWindow(long startMillis, long millis) {
        Histogram reads = Latency.newHistogram();
        Histogram writes = Latency.newHistogram();
        microsByKind.forEach((kind, micros) -> (kind.writes ? writes : reads).add(micros));
        return new Report.Window(
                startMillis,
                millis,
                problems.errors(),
                Latency.of(reads),
                Latency.of(writes),
                Latency.of(writeRequestMicros));
    }
}
