package io.stillframe.console;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.util.List;
import java.util.function.LongSupplier;
import org.HdrHistogram.Recorder;

/** How long a sample of the writes that this node leads take, and where the slowest spend their time. */
final class WriteMetrics {
    private static final List<Stage> STAGES =
            Stage.ALL.stream().filter(stage -> stage != Stage.EARLIER_WRITES).toList();
    private static final double SLOW_PERCENTILE = 99;

    /** Shorter waits would only lower the percentile. */
    private static final long SLOW_GATEWAY_NANOS_MIN = 1_000_000;

    /** Writes are called slow by the percentile of this many before them. */
    private static final int WINDOW_WRITES = 1000;

    private record Series(Stage stage, DistributionDataPoint all, CounterDataPoint slow) {}

    private final Histogram duration = histogram(
                    "write_duration_seconds", "Time from receiving a write to answering it")
            .build();
    private final Histogram stages = histogram("write_stage_seconds", "Time that a write spends in each stage")
            .labelNames("stage")
            .build();
    private final Counter slowStages = Counter.builder()
            .name("stillframe_slow_write_stage_seconds_total")
            .help("Time that the slowest 1% of the sampled writes have spent in each stage")
            .labelNames("stage")
            .withoutExemplars()
            .build();
    private final Counter slowWrites = Counter.builder()
            .name("stillframe_slow_writes_total")
            .help("Sampled writes that were among the slowest 1%")
            .withoutExemplars()
            .build();

    private final List<Series> ofLeader = STAGES.stream()
            .filter(stage -> stage != Stage.GATEWAY)
            .map(stage ->
                    new Series(stage, stages.labelValues(stage.toString()), slowStages.labelValues(stage.toString())))
            .toList();

    private final Recorder window = new Recorder(2);
    private int writesInWindow;
    private long slowNanos = Long.MAX_VALUE;
    private volatile LongSupplier uncertaintyNanos = () -> Long.MAX_VALUE;

    /** Every stage is reported from the start, also by a node that has led no write yet. */
    WriteMetrics() {
        for (Stage stage : STAGES) {
            stages.initLabelValues(stage.toString());
            slowStages.initLabelValues(stage.toString());
        }
    }

    /** Any thread may call it. */
    void record(Trace write) {
        duration.observe(Unit.nanosToSeconds(write.serviceNanos()));
        boolean slow = isSlow(write.totalNanos());
        for (Series series : ofLeader) {
            double seconds = Unit.nanosToSeconds(write.nanos(series.stage()));
            series.all().observe(seconds);
            if (slow) {
                series.slow().inc(seconds);
            }
        }
        slowWrites.inc(slow ? 1 : 0);
    }

    /** A command's gateway counts this, and its leader all other stages. Any thread may call it. */
    void recordGatewayWait(long nanos) {
        stages.labelValues(Stage.GATEWAY.toString()).observe(Unit.nanosToSeconds(nanos));
        if (nanos >= SLOW_GATEWAY_NANOS_MIN && isSlow(nanos)) {
            slowStages.labelValues(Stage.GATEWAY.toString()).inc(Unit.nanosToSeconds(nanos));
            slowWrites.inc();
        }
    }

    void watchClock(LongSupplier uncertainty) {
        uncertaintyNanos = uncertainty;
    }

    void register(PrometheusRegistry registry) {
        registry.register(duration);
        registry.register(stages);
        registry.register(slowStages);
        registry.register(slowWrites);
        long nanos = uncertaintyNanos.getAsLong();
        Gauge.builder()
                .name("stillframe_clock_uncertainty_seconds")
                .help("How well this node knows cluster time, and so the least time that a write takes here")
                .register(registry)
                .set(nanos == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : Unit.nanosToSeconds(nanos));
    }

    private synchronized boolean isSlow(long nanos) {
        boolean slow = nanos > slowNanos;
        window.recordValue(nanos);
        if (++writesInWindow == WINDOW_WRITES) {
            writesInWindow = 0;
            slowNanos = window.getIntervalHistogram().getValueAtPercentile(SLOW_PERCENTILE);
        }
        return slow;
    }

    private static Histogram.Builder histogram(String name, String help) {
        return Histogram.builder()
                .name("stillframe_" + name)
                .help(help + ", for a sample of the writes that this node leads")
                .classicOnly()
                .classicUpperBounds(0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
                .withoutExemplars();
    }
}
