package io.stillframe.node;

import io.stillframe.net.Addresses;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.Stream;

/** The addresses of a node, checked. */
record Endpoints(String host, int port, String advertised) {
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
        String advertised = advertise == null ? options.listen() : withPort(advertise, listen.getPort());
        Stream.concat(Stream.of(advertised), options.join().stream()).forEach(Addresses::parse);
        return new Endpoints(listen.getHostString(), listen.getPort(), advertised);
    }

    String listen(int portOffset) {
        return host + ":" + (port + portOffset);
    }

    private static String withPort(String host, int port) {
        return host.lastIndexOf(':') > host.lastIndexOf(']') ? host : host + ":" + port;
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
