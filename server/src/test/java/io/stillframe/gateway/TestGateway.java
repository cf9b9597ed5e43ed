package io.stillframe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.access.Guard;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Tls;
import io.stillframe.rpc.server.RequestWatcher;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A gateway on a free port, in front of the given backend. */
final class TestGateway implements AutoCloseable {
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final NettyEnvironment environment = new NettyEnvironment(1, null, failures::add);
    final Gateway gateway;

    TestGateway() {
        this(new MemoryBackend(), GatewayLimits.defaults(), null);
    }

    TestGateway(Backend backend, GatewayLimits limits, Tls tls) {
        gateway = new Gateway(
                environment.newServerLoops("redis", 2),
                "127.0.0.1:0",
                tls,
                limits,
                Guard.withoutLog(),
                RequestWatcher.NONE,
                null,
                _ -> backend);
    }

    RawClient connect() throws IOException {
        return new RawClient(gateway.port());
    }

    @Override
    public void close() {
        gateway.close();
        environment.close();
        assertThat(failures).isEmpty();
    }
}
