package io.stillframe.net;

import io.netty.util.NetUtil;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Typed;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Addresses written as {@code host:port}, or {@code [::1]:port}. */
public final class Addresses {
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_.-]+");
    private static final Pattern IPV6 =
            Pattern.compile("\\[?([\\p{XDigit}.]*(?::[\\p{XDigit}.]*){2,}(?:%[\\w.-]+)?)]?");

    private Addresses() {}

    /** Checks the form, and gives the address without the spaces around it. Addresses are compared as text. */
    public static String clean(String address) {
        parse(address);
        return Typed.strip(address);
    }

    /** Checks a name, which may start with a wildcard, or an IP address, and gives it as a certificate holds it. */
    public static String cleanHost(String typed) {
        String host = Typed.strip(typed);
        Matcher ipv6 = IPV6.matcher(host);
        if (ipv6.matches()) {
            return ipv6.group(1);
        }
        if (!host.matches("(\\*\\.)?[\\w.-]+")) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "'" + host + "' is not a host; write a name in ASCII or an IP address, with no port");
        }
        return host;
    }

    /** Checks the form, and does not look the host up. */
    public static InetSocketAddress parse(String typed) {
        String address = Typed.strip(typed);
        int colon = address.lastIndexOf(':');
        String host = address.substring(0, Math.max(0, colon));
        if (!NAME.matcher(host).matches() && !NetUtil.isValidIpV6Address(host)) {
            throw invalid(address);
        }
        try {
            return InetSocketAddress.createUnresolved(host, Integer.parseInt(address.substring(colon + 1)));
        } catch (IllegalArgumentException e) {
            throw invalid(address);
        }
    }

    /** Whether the host is an IP address. One of version 6 may be in brackets. */
    public static boolean isNumeric(String host) {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    /** Writes an address that has been looked up with its IP address. */
    public static String format(InetSocketAddress address) {
        InetAddress host = address.getAddress();
        if (!(host instanceof Inet6Address ipv6)) {
            return host.getHostAddress() + ":" + address.getPort();
        }
        String scope = ipv6.getScopeId() == 0 ? "" : "%" + ipv6.getScopeId();
        return "[" + NetUtil.toAddressString(host) + scope + "]:" + address.getPort();
    }

    /** One address of the host, to listen on. It may block. */
    public static InetSocketAddress resolve(String address) {
        InetSocketAddress parsed = parse(address);
        InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
        if (resolved.isUnresolved()) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "unknown host " + parsed.getHostString());
        }
        return resolved;
    }

    /** A socket's remote address as text. It is empty if the socket no longer knows. */
    public static String ofPeer(@Nullable SocketAddress remote) {
        return remote instanceof InetSocketAddress address ? NetUtil.toSocketAddressString(address) : "";
    }

    private static StillframeException invalid(String address) {
        String advice = IPV6.matcher(address).matches() ? ", with an IPv6 address in brackets" : "";
        return new StillframeException(
                ErrorCode.ERR, "'" + address + "' is not an address; write it as HOST:PORT" + advice);
    }
}
