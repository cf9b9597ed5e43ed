package io.stillframe.workload;

import io.stillframe.protocol.Limits;
import picocli.CommandLine.Option;

/** The data, and how it is reached. A run must be given the same keys as the load before it. */
public final class WorkloadOptions {
    private static final int CONNECTIONS_MAX = 100_000;
    private static final int THREADS_MAX = 256;
    private static final int THREADS_DEFAULT_MAX = 4;

    @Option(names = "--keys", paramLabel = "N", description = "How many keys there are. Default: ${DEFAULT-VALUE}.")
    public int keys = 1_000_000;

    @Option(names = "--key-bytes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    public int keyBytes = 24;

    @Option(
            names = "--value-bytes",
            paramLabel = "N",
            description = "At least 16. Half of each value is incompressible. Default: ${DEFAULT-VALUE}.")
    public int valueBytes = 256;

    @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core, at most 4.")
    public int threads = Math.min(Runtime.getRuntime().availableProcessors(), THREADS_DEFAULT_MAX);

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Java clients, or sockets with the Redis protocol. Default: one for each thread.")
    public int connections;

    @Option(
            names = "--in-flight",
            paramLabel = "N",
            description = "Most requests unanswered at once, over all connections."
                    + " Default: 2,048, or 16,384 with --rate; fewer for large values.")
    public int inFlight;

    /** Throws {@link IllegalArgumentException} with a message that names the option. */
    public void check() {
        requireBetween("--keys", keys, 1, Integer.MAX_VALUE);
        requireBetween("--key-bytes", keyBytes, Keys.bytesNeededFor(keys), Limits.KEY_BYTES_MAX - Keys.EXTRA_BYTES_MAX);
        requireBetween("--value-bytes", valueBytes, Values.BYTES_MIN, Limits.VALUE_BYTES_MAX);
        requireBetween("--threads", threads, 1, THREADS_MAX);
        requireBetween("--connections", connections, 0, CONNECTIONS_MAX);
        requireBetween("--in-flight", inFlight, 0, 1 << 20);
    }

    static void requireBetween(String option, double value, long least, long most) {
        if (!(value >= least && value <= most)) {
            throw new IllegalArgumentException(option + " must be between " + least + " and " + most + ".");
        }
    }
}
