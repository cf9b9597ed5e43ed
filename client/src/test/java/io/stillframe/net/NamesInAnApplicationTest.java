package io.stillframe.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.runtime.Loop;
import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Dials from a JVM of its own, which has a resolver of its own and a cache that never forgets. */
class NamesInAnApplicationTest {
    private static final String NAME = "stillframe.test";

    @Test
    void aNameLeadsToWhicheverAddressAcceptsAndFollowsAChange(@TempDir Path folder) throws Exception {
        Path services = Files.createDirectories(folder.resolve("META-INF/services"));
        Files.writeString(services.resolve(InetAddressResolverProvider.class.getName()), Records.class.getName());
        Path log = folder.resolve("log");
        Process application = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dsun.net.inetaddr.ttl=-1",
                        "-cp",
                        System.getProperty("java.class.path") + File.pathSeparator + folder,
                        Application.class.getName())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(application.waitFor(1, TimeUnit.MINUTES))
                    .as("it has connected")
                    .isTrue();
            assertThat(application.exitValue()).as(Files.readString(log)).isZero();
        } finally {
            application.destroyForcibly();
        }
    }

    /** Like DNS, it does not mind the case. */
    public static final class Records extends InetAddressResolverProvider implements InetAddressResolver {
        static volatile List<String> addresses = List.of();

        @Override
        public InetAddressResolver get(Configuration configuration) {
            return this;
        }

        @Override
        public String name() {
            return "records";
        }

        @Override
        public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
            if (!host.equalsIgnoreCase(NAME)) {
                throw new UnknownHostException(host);
            }
            return addresses.stream().map(NetUtil::createInetAddressFromIpAddressString);
        }

        @Override
        public String lookupByAddress(byte[] address) throws UnknownHostException {
            throw new UnknownHostException();
        }
    }

    static final class Application {
        private Application() {}

        public static void main(String[] args) throws Exception {
            Threads threads = new Threads(Threads::logFailure);
            Loop loop = threads.newLoop("dialler");
            Dialler dialler = new Dialler(threads, null, new MemoryBudget("answers", Long.MAX_VALUE));
            for (String ip : new String[] {"127.0.1.1", "127.0.2.1"}) {
                Records.addresses = List.of("127.0.9.9", "::1", ip);
                try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getByName(ip))) {
                    CompletableFuture<Void> done = new CompletableFuture<>();
                    dialUntil(done, dialler, loop, NAME + ":" + node.getLocalPort());
                    try (Socket accepted = node.accept()) {
                        assertThat(accepted.getInputStream().readNBytes(5)).containsExactly(0, 0, 0, 1, 7);
                        done.complete(null);
                    }
                }
            }
        }

        private static void dialUntil(CompletableFuture<Void> done, Dialler dialler, Loop loop, String address) {
            Network.Receiver redial = new Network.Receiver() {
                @Override
                public void onFrame(byte[] frame) {}

                @Override
                public void onClosed(String reason) {
                    if (!done.isDone()) {
                        loop.schedule(Resolver.FRESH, () -> dialUntil(done, dialler, loop, address));
                    }
                }
            };
            dialler.connect(address, loop, redial).send(new byte[] {7});
        }
    }
}
