package io.stillframe.net;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.net.InetSocketAddress;

/** Addresses written as {@code host:port}, or {@code [::1]:port}. */
public final class Addresses {
    private Addresses() {}

    /** Checks the form, and does not look the host up. */
    public static InetSocketAddress parse(String address) {
        int colon = address.lastIndexOf(':');
        if (colon < 1) {
            throw invalid(address);
        }
        try {
            return InetSocketAddress.createUnresolved(
                    address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
        } catch (IllegalArgumentException e) {
            throw invalid(address);
        }
    }

    /** Looks the host up, which may block. */
    public static InetSocketAddress resolve(String address) {
        InetSocketAddress parsed = parse(address);
        InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "unknown host " + parsed.getHostString());
        }
        return resolved;
    }

    private static StillframeException invalid(String address) {
        return new StillframeException(ErrorCode.ERR, "'" + address + "' is not an address; write it as HOST:PORT");
    }
}
