package io.stillframe.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Connection.Role;
import io.stillframe.runtime.Loop;
import io.stillframe.security.Certificates;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovingConnectionTest {
    private static final int CONNECTIONS = 20;
    private static final int FRAMES = 2000;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    private record Listener(Consumer<byte[]> onFrame) implements Network.Receiver {
        @Override
        public void onFrame(byte[] frame) {
            onFrame.accept(frame);
        }

        @Override
        public void onClosed(String reason) {}
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void framesKeepTheirOrderBothWaysWhileAConnectionChangesLoops(boolean secure, @TempDir Path certs)
            throws Exception {
        Certificates.create(certs, List.of());
        String address;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        try (var environment = new NettyEnvironment(1, secure ? Tls.load(certs, Role.NODE) : null, failures::add)) {
            Loop preferred = environment.newLoop("preferred");
            environment
                    .network()
                    .listen(
                            address,
                            accepted -> new Listener(frame -> {
                                accepted.preferLoop(preferred);
                                frame[Integer.BYTES] = (byte) (preferred.inLoop() ? 1 : 0);
                                accepted.send(frame);
                            }));
            Loop caller = environment.newLoop("caller");
            for (int i = 0; i < CONNECTIONS; i++) {
                checkEchoes(environment.network(), address, caller);
            }
        }
        assertThat(failures).isEmpty();
    }

    private static void checkEchoes(Network network, String address, Loop loop) throws InterruptedException {
        BlockingQueue<byte[]> echoes = new LinkedBlockingQueue<>();
        Connection connection = network.connect(address, loop, new Listener(echoes::add));
        for (int number = 0; number < FRAMES; number++) {
            connection.send(ByteBuffer.allocate(8 + number).putInt(number).array());
        }
        for (int number = 0; number < FRAMES; number++) {
            byte[] echo = echoes.poll(30, TimeUnit.SECONDS);
            assertThat(echo).hasSize(8 + number);
            assertThat(ByteBuffer.wrap(echo).getInt()).isEqualTo(number);
        }
        connection.send(new byte[8]);
        assertThat(echoes.poll(30, TimeUnit.SECONDS)[Integer.BYTES])
                .as("it arrived on the preferred loop")
                .isOne();
        connection.close();
    }
}
