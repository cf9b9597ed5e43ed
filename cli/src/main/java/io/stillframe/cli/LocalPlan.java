package io.stillframe.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster looks like. It is saved in the cluster's directory, so that a restart needs no options.
 *
 * @param founders how many of the first nodes make up the join list
 * @param heap each node's Java heap, or null to take it from the environment
 * @param cores a {@code taskset} list for each node, repeated if there are more nodes; empty for no pinning
 */
record LocalPlan(
        int format,
        int nodes,
        int founders,
        int basePort,
        boolean tls,
        @Nullable String heap,
        long memoryBytes,
        List<String> cores,
        @Nullable String keyCommand) {
    static final int FORMAT = 1;
    static final int PORTS_PER_NODE = 10;

    private static final int FOUNDERS_MAX = 3;
    private static final long MEMORY_BYTES = 256L << 20;

    static LocalPlan of(int nodes, int basePort, boolean tls) {
        return new LocalPlan(
                FORMAT, nodes, Math.min(nodes, FOUNDERS_MAX), basePort, tls, null, MEMORY_BYTES, List.of(), null);
    }

    /** The same cluster, with whichever of these are given. */
    LocalPlan adjusted(
            @Nullable Integer newNodes,
            @Nullable String newHeap,
            @Nullable Long newMemory,
            @Nullable List<String> newCores,
            @Nullable String newKeyCommand) {
        return new LocalPlan(
                format,
                newNodes == null ? nodes : newNodes,
                founders,
                basePort,
                tls,
                newHeap == null ? heap : newHeap,
                newMemory == null ? memoryBytes : newMemory,
                newCores == null ? cores : newCores,
                newKeyCommand == null ? keyCommand : newKeyCommand);
    }

    int port(int index) {
        return basePort + index * PORTS_PER_NODE;
    }
}
