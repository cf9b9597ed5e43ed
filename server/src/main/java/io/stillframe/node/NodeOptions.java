package io.stillframe.node;

import io.stillframe.archive.format.KeySource;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run a node.
 *
 * @param listen {@code host:port} of the native protocol; Redis is on the next port, and HTTP on the one after
 * @param advertise the host (or {@code host:port}) by which others reach this node, if not the one it listens on
 * @param join native addresses of a few nodes, the same list everywhere; it may include this node
 * @param singleNode whether the cluster has only this node, and is to stay so
 * @param zone the failure domain, or empty for none
 * @param lostNodes the ids of nodes whose data is gone for good, so that no replica waits for their word
 * @param insecure whether to allow addresses other than loopback without TLS
 * @param certsDir where the TLS certificates are, or null for no TLS
 * @param memoryBytes memory for the store's caches and write buffers; 0 picks a default
 */
public record NodeOptions(
        Path dir,
        String listen,
        @Nullable String advertise,
        List<String> join,
        boolean singleNode,
        String zone,
        List<Integer> lostNodes,
        boolean insecure,
        @Nullable Path certsDir,
        long memoryBytes,
        Path auditLog,
        KeySource keys) {
    public static final int RESP_PORT_OFFSET = 1;
    public static final int HTTP_PORT_OFFSET = 2;
}
