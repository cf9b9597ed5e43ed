package io.stillframe.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResolverTest {
    @Test
    void namesThatGetNoAnswerHoldUpNoOtherAndAreAskedForOnce() throws Exception {
        CompletableFuture<Void> nameServer = new CompletableFuture<>();
        AtomicInteger slowLookups = new AtomicInteger();
        try (Threads threads = new Threads(Threads::logFailure)) {
            Resolver resolver = new Resolver(threads, address -> {
                if (address.startsWith("dead")) {
                    slowLookups.incrementAndGet();
                    nameServer.join();
                }
                return Addresses.parse(address);
            });
            List<CompletableFuture<InetSocketAddress>> stuck = IntStream.range(0, 200)
                    .mapToObj(attempt -> resolver.resolve("dead" + attempt % 20 + ":7400"))
                    .toList();

            assertThat(resolver.resolve("live:7400").get(1, TimeUnit.MINUTES).getHostString())
                    .isEqualTo("live");

            nameServer.complete(null);
            stuck.forEach(CompletableFuture::join);
            assertThat(slowLookups).hasValue(20);
        }
    }
}
