package io.stillframe.client;

import io.stillframe.net.Addresses;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.List;

/**
 * How a client finds a cluster, and how much it puts up with.
 *
 * @param addresses the native {@code host:port} of one or more nodes; the others are discovered
 * @param timeout how long a request is retried before it fails
 * @param outstandingBytesMax the most that unanswered requests may hold; further ones fail with OVERLOADED
 */
public record ClientOptions(List<String> addresses, Duration timeout, long outstandingBytesMax) {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);
    private static final long DEFAULT_OUTSTANDING_BYTES_MAX = 64 << 20;

    public ClientOptions {
        addresses = List.copyOf(addresses);
        addresses.forEach(Addresses::parse);
        if (addresses.isEmpty() || !timeout.isPositive() || outstandingBytesMax <= 0) {
            throw new StillframeException(
                    ErrorCode.ERR, "a client needs at least one address, and a timeout and a byte limit above zero");
        }
    }

    /** The defaults: a timeout of 20 s, and 64 MiB outstanding. */
    public static ClientOptions of(List<String> addresses) {
        return new ClientOptions(addresses, DEFAULT_TIMEOUT, DEFAULT_OUTSTANDING_BYTES_MAX);
    }

    public static ClientOptions of(String... addresses) {
        return of(List.of(addresses));
    }

    public ClientOptions withTimeout(Duration newTimeout) {
        return new ClientOptions(addresses, newTimeout, outstandingBytesMax);
    }

    public ClientOptions withOutstandingBytesMax(long bytes) {
        return new ClientOptions(addresses, timeout, bytes);
    }
}
