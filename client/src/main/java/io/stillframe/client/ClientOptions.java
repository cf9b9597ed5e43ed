package io.stillframe.client;

import io.stillframe.net.Addresses;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Origin;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a client finds a cluster, and how much it puts up with.
 *
 * @param addresses the native {@code host:port} of one or more nodes; the others are discovered
 * @param timeout how long a request is retried before it fails
 * @param outstandingBytesMax the most that unanswered requests may hold; further ones fail with OVERLOADED
 * @param clusterId the only cluster to use; if null, the first that answers
 * @param onRestore if not null, the client follows a restore of its cluster, and says so here
 */
public record ClientOptions(
        List<String> addresses,
        Duration timeout,
        long outstandingBytesMax,
        @Nullable String clusterId,
        @Nullable Consumer<Origin> onRestore) {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

    /** As good as for ever, and still countable in nanoseconds. */
    private static final Duration TIMEOUT_MAX = Duration.ofDays(3650);

    private static final long DEFAULT_OUTSTANDING_BYTES_MAX = 64 << 20;

    public ClientOptions {
        addresses = addresses.stream().map(Addresses::clean).toList();
        clusterId = clusterId == null ? null : clusterId.strip();
        timeout = timeout.compareTo(TIMEOUT_MAX) < 0 ? timeout : TIMEOUT_MAX;
        if (addresses.isEmpty() || !timeout.isPositive() || outstandingBytesMax <= 0) {
            throw new StillframeException(
                    ErrorCode.ERR, "a client needs at least one address, and a timeout and a byte limit above zero");
        }
    }

    /** The defaults: a timeout of 20 s, and 64 MiB outstanding. */
    public static ClientOptions of(List<String> addresses) {
        return new ClientOptions(addresses, DEFAULT_TIMEOUT, DEFAULT_OUTSTANDING_BYTES_MAX, null, null);
    }

    public static ClientOptions of(String... addresses) {
        return of(List.of(addresses));
    }

    ClientOptions withAddresses(List<String> others) {
        return new ClientOptions(others, timeout, outstandingBytesMax, clusterId, onRestore);
    }

    public ClientOptions withTimeout(Duration newTimeout) {
        return new ClientOptions(addresses, newTimeout, outstandingBytesMax, clusterId, onRestore);
    }

    public ClientOptions withOutstandingBytesMax(long bytes) {
        return new ClientOptions(addresses, timeout, bytes, clusterId, onRestore);
    }

    /** Uses only the cluster with this id, which {@code stillframe status} shows, from the first request on. It then follows no switchover. */
    public ClientOptions withCluster(String id) {
        return new ClientOptions(addresses, timeout, outstandingBytesMax, id, onRestore);
    }

    /**
     * Moves to a cluster that was restored from the client's own, once one answers at its addresses, an operator has
     * declared it the successor with {@code stillframe declare-successor}, and no node of its own answers any more.
     * That saves restarting the application after a disaster. It is off by default because the writes after {@link
     * Origin#asOf} are then gone, although they were acknowledged: turn it on if the listener deals with that, such as by
     * dropping caches and reconciling. Requests that are outstanding fail, and none is retried there. The listener of a
     * {@link StillframeClient} runs on a thread of its own, and until it returns only its requests go to the
     * new cluster. If it throws, the client logs that, stays, and asks again later. See journal/disaster-recovery.md.
     */
    public ClientOptions withFollowRestore(Consumer<Origin> listener) {
        return new ClientOptions(addresses, timeout, outstandingBytesMax, clusterId, listener);
    }
}
