package io.stillframe.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.cli.ProcessCluster;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.StillframeClient;
import io.stillframe.client.Transaction;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client's {@code run}, on three processes. */
@Timeout(120)
class InteractiveTransactionTest {
    private static ProcessCluster cluster;
    private static StillframeClient client;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = ProcessCluster.start(dir, 3);
        client = StillframeClient.connect(cluster.address(0));
        client.call(
                new Admin.SplitRanges(
                        Stream.of("b", "own/3", "seat/4").map(Key::of).toList()),
                Duration.ofMinutes(1));
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void closingTheClientEndsTheRunsThatPauseAfterAConflict() throws InterruptedException {
        StillframeClient closing = StillframeClient.connect(cluster.address(0));
        CountDownLatch pausing = new CountDownLatch(16 * 8);
        List<CompletableFuture<Void>> runs = IntStream.range(0, 16)
                .mapToObj(i -> Key.of("closing/" + i))
                .map(key -> CompletableFuture.runAsync(
                        () -> closing.run(tx -> {
                            tx.get(key);
                            client.put(key, bytes(1));
                            tx.delete(key);
                            pausing.countDown();
                            return null;
                        }),
                        Thread::startVirtualThread))
                .toList();
        pausing.await();

        closing.close();

        assertThat(CompletableFuture.allOf(runs.toArray(CompletableFuture[]::new)))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableOfType(ExecutionException.class);
    }

    @Test
    void readsSeeOneSnapshotAndTheTransactionsOwnWrites() {
        IntStream.rangeClosed(1, 5).forEach(i -> client.put(Key.of("own/" + i), bytes(i)));
        AtomicInteger runs = new AtomicInteger();

        List<String> seen = client.run(tx -> {
            tx.delete(Key.of("own/1"));
            tx.increment(Key.of("own/2"), 10);
            tx.put(Key.of("own/25"), bytes(7));
            assertThat(tx.get(Key.of("own/2"))).isEqualTo(bytes(12));
            // The first change lies in what the scan will cover, and the second behind it.
            client.put(Key.of(runs.incrementAndGet() == 1 ? "own/3" : "own/4"), bytes(99));
            return tx.scan(Span.ofPrefix(Key.of("own/")), 3).stream()
                    .map(row -> row.key() + "=" + new String(row.value(), UTF_8))
                    .toList();
        });

        assertThat(runs).hasValue(2);
        assertThat(seen).containsExactly("own/2=12", "own/25=7", "own/3=99");
        assertThat(client.get(Key.of("own/2")).value()).isEqualTo(bytes(12));
    }

    @Test
    void aReverseScanConflictsOnlyWithWritesToWhatItCovered() {
        IntStream.rangeClosed(1, 5).forEach(i -> client.put(Key.of("last/" + i), bytes(i)));
        AtomicInteger runs = new AtomicInteger();

        List<String> seen = client.run(tx -> {
            tx.delete(Key.of("last/5"));
            List<String> rows = tx.scan(Span.ofPrefix(Key.of("last/")), 2, Direction.REVERSE).stream()
                    .map(row -> row.key() + "=" + new String(row.value(), UTF_8))
                    .toList();
            client.put(Key.of(runs.incrementAndGet() == 1 ? "last/3" : "last/2"), bytes(99));
            return rows;
        });

        assertThat(runs).hasValue(2);
        assertThat(seen).containsExactly("last/4=4", "last/3=99");
    }

    @Test
    void concurrentBookingsNeverExceedWhatTheirScansAllow() {
        Span seats = Span.ofPrefix(Key.of("seat/"));

        List<Boolean> booked = inThreads(
                8,
                number -> client.run(tx -> {
                    boolean free = tx.scan(seats, 100).size() < 3;
                    if (free) {
                        tx.put(Key.of("seat/" + number), bytes(number));
                    }
                    return free;
                }));

        assertThat(booked).filteredOn(free -> free).hasSize(3);
        assertThat(client.scan(seats, 100).rows()).hasSize(3);
    }

    @Test
    void noUpdateOfKeysThatWereReadIsLost() {
        List<Key> keys = List.of(Key.of("a"), Key.of("b"));

        inThreads(
                20,
                _ -> client.run(tx -> {
                    for (Version read : tx.multiGet(keys)) {
                        tx.put(
                                read.key(),
                                bytes(Step.Increment.integerIn(read.value()).orElseThrow() + 1));
                    }
                    return true;
                }));

        assertThat(client.multiGet(keys)).extracting(Version::value).containsOnly(bytes(20));
    }

    @Test
    void codeThatThrowsWritesNothingAndItsTransactionCannotBeUsedLater() {
        Key key = Key.of("thrown");
        AtomicReference<Transaction> kept = new AtomicReference<>();

        assertThatThrownBy(() -> client.run(tx -> {
                    kept.set(tx);
                    tx.put(key, bytes(1));
                    throw new ArithmeticException();
                }))
                .isInstanceOf(ArithmeticException.class);

        assertThat(client.get(key).isLive()).isFalse();
        assertThatThrownBy(() -> kept.get().put(key, bytes(1))).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aCallerThatHasLostGetsATurnBeforeFasterOnesOfItsOwnClient() {
        Span span = Span.ofPrefix(Key.of("own/"));
        Key count = Key.of("own/fast");
        List<CompletableFuture<Boolean>> faster = new ArrayList<>();

        client.run(tx -> {
            tx.put(Key.of("own/slow"), bytes(tx.scan(span, 10).size()));
            faster.add(CompletableFuture.supplyAsync(
                    () -> client.run(other -> {
                        other.increment(count, 1);
                        return true;
                    }),
                    Thread::startVirtualThread));
            return faster.getLast()
                    .copy()
                    .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                    .join();
        });

        faster.forEach(CompletableFuture::join);
        assertThat(client.get(count).value()).isEqualTo(bytes(faster.size()));
    }

    @Test
    void aCallerThatLosesInItsTurnLetsThoseBehindItCommit() {
        Key busy = Key.of("behind/busy");
        Key paid = Key.of("behind/paid");
        Thread payer = Thread.ofPlatform()
                .unstarted(() -> client.run(tx -> {
                    tx.put(paid, bytes(1));
                    return true;
                }));
        List<Boolean> sawPayment = new ArrayList<>();

        client.run(tx -> {
            sawPayment.add(tx.multiGet(List.of(paid, busy)).getFirst().value() != null);
            if (sawPayment.size() == 2) {
                payer.start();
                while (payer.isAlive() && payer.getState() != Thread.State.WAITING) {
                    Thread.onSpinWait();
                }
            }
            if (sawPayment.size() < 4) {
                client.put(busy, bytes(1));
            }
            tx.delete(busy);
            return true;
        });

        assertThat(sawPayment.get(3)).isTrue();
    }

    @Test
    void aCallerThatHasLostGetsATurnBeforeFasterOnes() {
        Span span = Span.ofPrefix(Key.of("turn/"));
        Runnable faster = () -> client.run(tx -> {
            tx.put(Key.of("turn/fast"), bytes(tx.scan(span, 10).size()));
            return true;
        });

        try (StillframeClient slow =
                StillframeClient.connect(ClientOptions.of(cluster.address(0)).withTimeout(Duration.ofSeconds(4)))) {
            KnownIssue.expectedToFail(
                    "others changed what the transaction read",
                    () -> assertThatNoException()
                            .isThrownBy(() -> slow.run(tx -> {
                                tx.put(
                                        Key.of("turn/slow"),
                                        bytes(tx.scan(span, 10).size()));
                                CompletableFuture.runAsync(faster)
                                        .completeOnTimeout(null, 10, TimeUnit.SECONDS)
                                        .join();
                                return true;
                            })));
        }
    }

    private static <T> List<T> inThreads(int count, IntFunction<T> task) {
        try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
            return Futures.all(IntStream.range(0, count)
                            .mapToObj(number -> CompletableFuture.supplyAsync(() -> task.apply(number), threads))
                            .toList())
                    .join();
        }
    }

    private static byte[] bytes(long number) {
        return Long.toString(number).getBytes(UTF_8);
    }
}
