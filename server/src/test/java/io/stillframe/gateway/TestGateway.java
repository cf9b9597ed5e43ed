package io.stillframe.gateway;

import io.stillframe.net.NettyEnvironment;
import io.stillframe.net.Tls;
import java.io.IOException;

/** A gateway on a free port, in front of the given backend. */
final class TestGateway implements AutoCloseable {
    private final NettyEnvironment environment = NettyEnvironment.forNode(2, null);
    final Gateway gateway;

    TestGateway() {
        this(new MemoryBackend(), GatewayLimits.defaults(), null);
    }

    TestGateway(Backend backend, GatewayLimits limits, Tls tls) {
        gateway = new Gateway(environment, "127.0.0.1:0", tls, limits, _ -> backend);
    }

    RawClient connect() throws IOException {
        return new RawClient(gateway.port());
    }

    @Override
    public void close() {
        gateway.close();
        environment.close();
    }
}
