package io.stillframe.console;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.slow.Recorder;
import io.stillframe.trace.Trace;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** How long requests take on this node, and how many it refuses. It passes each on to the record of the slowest. */
final class RequestMetrics implements RequestWatcher {
    private static final String GET = "get";
    private static final String MULTI_GET = "multiget";
    private static final String SCAN = "scan";
    private static final String READ = "read";
    private static final String WRITE = "write";

    private final Histogram reads = Histogram.builder()
            .name("stillframe_read_duration_seconds")
            .help("Time from receiving a read to having its answer, for a sample of this node's reads")
            .labelNames("kind")
            .classicOnly()
            .classicUpperBounds(0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 10)
            .withoutExemplars()
            .build();
    private final Histogram redisCommands = Histogram.builder()
            .name("stillframe_redis_command_duration_seconds")
            .help("Time from parsing a Redis command to having its reply, for a sample of those that name keys")
            .labelNames("kind")
            .classicOnly()
            .classicUpperBounds(0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
            .withoutExemplars()
            .build();
    private final Counter errors = Counter.builder()
            .name("stillframe_request_errors_total")
            .help("Requests that this node has answered with an error, also those that were then retried")
            .labelNames("code")
            .withoutExemplars()
            .build();
    private final Counter redisErrors = Counter.builder()
            .name("stillframe_redis_errors_total")
            .help("Errors that this node has sent to Redis clients")
            .labelNames("code")
            .withoutExemplars()
            .build();

    private final WriteMetrics writes;
    private final Recorder recorder;

    /** A series that appeared with its first error would show no rate for it. */
    RequestMetrics(WriteMetrics writes, Recorder recorder) {
        this.recorder = recorder;
        List.of(READ, WRITE).forEach(redisCommands::initLabelValues);
        this.writes = writes;
        List.of(GET, MULTI_GET, SCAN).forEach(reads::initLabelValues);
        for (ErrorCode code : ErrorCode.values()) {
            errors.initLabelValues(code.name());
            redisErrors.initLabelValues(code.name());
        }
    }

    @Override
    public void onAnswered(Request request, boolean relayed, Response response, Trace trace) {
        recorder.onAnswered(request, relayed, response, trace);
    }

    @Override
    public void onRedisCommand(List<Key> keys, boolean isWrite, long startNanos) {
        recorder.countKeys(keys);
        if (isSampled()) {
            redisCommands
                    .labelValues(isWrite ? WRITE : READ)
                    .observe(Unit.nanosToSeconds(System.nanoTime() - startNanos));
        }
    }

    @Override
    public void onGatewayWait(boolean isWrite, long nanos, long forKeysNanos, Supplier<List<Key>> keys) {
        recorder.onGatewayWait(nanos, forKeysNanos, keys);
        if (isWrite && isSampled()) {
            writes.recordGatewayWait(nanos);
        }
    }

    @Override
    public void onRead(Request read, long nanos) {
        String kind = read instanceof Request.Get get ? (get.keys().size() == 1 ? GET : MULTI_GET) : SCAN;
        reads.labelValues(kind).observe(Unit.nanosToSeconds(nanos));
    }

    @Override
    public void onWrite(Trace trace) {
        writes.record(trace);
    }

    @Override
    public void onFailure(ErrorCode code) {
        errors.labelValues(code.name()).inc();
    }

    @Override
    public void onRedisError(ErrorCode code) {
        redisErrors.labelValues(code.name()).inc();
    }

    void register(PrometheusRegistry registry) {
        registry.register(reads);
        registry.register(redisCommands);
        registry.register(errors);
        registry.register(redisErrors);
    }

    private static boolean isSampled() {
        return ThreadLocalRandom.current().nextInt(SAMPLED_ONE_IN) == 0;
    }
}
