package io.stillframe.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResolverTest {
    private static final List<InetAddress> OLD = List.of(NetUtil.createInetAddressFromIpAddressString("127.0.1.1"));
    private static final List<InetAddress> NEW = List.of(NetUtil.LOCALHOST4, NetUtil.LOCALHOST6);

    private final Threads threads = new Threads(Threads::logFailure);
    private final AtomicLong nanoTime = new AtomicLong();
    private final AtomicInteger lookups = new AtomicInteger();
    private volatile CompletableFuture<List<InetAddress>> records = CompletableFuture.completedFuture(OLD);
    private final Resolver resolver = new Resolver(threads, (host, again) -> lookUp(host), nanoTime::get);

    @AfterEach
    void close() {
        records.complete(OLD);
        threads.close();
    }

    @Test
    void namesThatGetNoAnswerHoldUpNoOtherAndAreAskedForOnce() throws Exception {
        records = new CompletableFuture<>();
        List<CompletableFuture<List<InetAddress>>> stuck = IntStream.range(0, 200)
                .mapToObj(attempt -> resolver.resolve("dead" + attempt % 20))
                .toList();

        assertThat(resolver.resolve("live").get(1, TimeUnit.MINUTES)).isEqualTo(NEW);

        records.complete(OLD);
        stuck.forEach(CompletableFuture::join);
        assertThat(lookups).hasValue(20);
    }

    @Test
    void aNameIsAskedForAgainOnceItsAnswerIsAMomentOld() throws Exception {
        assertThat(resolver.resolve("db").get()).isEqualTo(OLD);
        records = CompletableFuture.completedFuture(NEW);
        assertThat(resolver.resolve("db").get()).isEqualTo(OLD);
        assertThat(lookups).hasValue(1);

        nanoTime.addAndGet(Resolver.FRESH.toNanos());

        // A lookup that a busy machine is slow with gives the old addresses first.
        for (int i = 0; i < 6_000 && !resolver.resolve("db").get().equals(NEW); i++) {
            Thread.sleep(10);
        }
        assertThat(resolver.resolve("db").get()).isEqualTo(NEW);
    }

    @ParameterizedTest(name = "hangs: {0}")
    @ValueSource(booleans = {true, false})
    void aNameKeepsItsAddressesWhileItsServerFailsOrHangs(boolean hangs) throws Exception {
        resolver.resolve("db").get();
        records = hangs ? new CompletableFuture<>() : CompletableFuture.completedFuture(List.of());
        nanoTime.addAndGet(Resolver.FRESH.toNanos());

        assertThat(resolver.resolve("db").get(1, TimeUnit.MINUTES)).isEqualTo(OLD);
    }

    @ParameterizedTest
    @CsvSource({"db-1.example.com, 128", "db0, 4", "B\u00fc-7, 2"})
    void noSpellingOfANameReturnsWhileTheJvmRemembersIt(String host, int spellings) {
        List<String> round = IntStream.range(0, spellings)
                .mapToObj(turn -> SystemNames.spell(host, -5 + turn * TimeUnit.SECONDS.toNanos(32) / spellings))
                .toList();

        assertThat(round).doesNotHaveDuplicates().allMatch(host::equalsIgnoreCase);
    }

    private List<InetAddress> lookUp(String host) throws UnknownHostException {
        if (host.equals("live")) {
            return NEW;
        }
        lookups.incrementAndGet();
        List<InetAddress> found = records.join();
        if (found.isEmpty()) {
            throw new UnknownHostException(host);
        }
        return found;
    }
}
