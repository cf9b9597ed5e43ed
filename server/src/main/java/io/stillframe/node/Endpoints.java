package io.stillframe.node;

import io.netty.util.NetUtil;
import io.stillframe.net.Addresses;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;

/** The addresses of a node, checked. */
record Endpoints(InetAddress host, int port, String advertised) {
    private static final int PORT_MAX = 65_535;

    static Endpoints of(NodeOptions options) {
        InetSocketAddress listen = Addresses.parse(options.listen());
        int portMax = PORT_MAX - NodeOptions.HTTP_PORT_OFFSET;
        if (listen.getPort() < 1 || listen.getPort() > portMax) {
            throw refusal("--listen needs a port from 1 to " + portMax + ", since a node also uses the next two");
        }
        InetAddress bound = Addresses.resolve(options.listen()).getAddress();
        if (!bound.isLoopbackAddress() && options.certsDir() == null && !options.insecure()) {
            throw refusal(options.listen() + " is open to other machines, and without TLS anyone who reaches it can"
                    + " read and change all data; give the node certificates, or pass --insecure");
        }
        String advertise = options.advertise();
        if (advertise == null && bound.isAnyLocalAddress()) {
            throw refusal("others cannot reach a node at " + options.listen() + "; name its host with --advertise");
        }
        String advertised = advertise == null ? options.listen() : withPort(advertise, listen.getPort(), bound);
        requireCallable("--advertise", advertised);
        options.join().forEach(address -> requireCallable("--join", address));
        // A name may give another address at each lookup, and all three ports belong on the one that was checked.
        return new Endpoints(bound, listen.getPort(), advertised);
    }

    String listen(int portOffset) {
        return Addresses.format(new InetSocketAddress(host, port + portOffset));
    }

    private static String withPort(String given, int port, InetAddress bound) {
        int colon = given.lastIndexOf(':');
        if (colon <= given.lastIndexOf(']')) {
            return given + ":" + port;
        }
        if (!Addresses.isNumeric(given)) {
            return given;
        }
        // An IPv6 address without brackets, whose last group could also be a port.
        String front = given.substring(0, colon);
        String last = given.substring(colon + 1);
        if (!Addresses.isNumeric(front) || !last.matches("[0-9]+") || isOwn(given, bound)) {
            return "[" + given + "]:" + port;
        }
        if (last.equals(Integer.toString(port)) || isOwn(front, bound)) {
            return given;
        }
        throw refusal(
                "--advertise %s can be read in two ways; write [%s] or [%s]:%s".formatted(given, given, front, last));
    }

    private static boolean isOwn(String numeric, InetAddress bound) {
        InetAddress address = Addresses.resolve("[" + numeric + "]:0").getAddress();
        try {
            return address.equals(bound) || NetworkInterface.getByInetAddress(address) != null;
        } catch (SocketException e) {
            throw refusal("cannot list this machine's addresses: " + e.getMessage());
        }
    }

    private static void requireCallable(String option, String address) {
        InetSocketAddress parsed = Addresses.parse(address);
        InetAddress numeric = NetUtil.createInetAddressFromIpAddressString(parsed.getHostString());
        if (parsed.getPort() == 0 || (numeric != null && numeric.isAnyLocalAddress())) {
            throw refusal("others cannot reach a node at " + address + "; give " + option + " its real address");
        }
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
