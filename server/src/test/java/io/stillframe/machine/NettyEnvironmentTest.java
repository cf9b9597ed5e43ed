package io.stillframe.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.net.Connection;
import io.stillframe.net.Loopback;
import io.stillframe.net.Network;
import io.stillframe.protocol.Limits;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.runtime.LoopThread;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyEnvironmentTest {
    private final BlockingQueue<Throwable> halts = new LinkedBlockingQueue<>();

    @AutoClose
    private final NettyEnvironment environment = new NettyEnvironment(2, null, halts::add);

    private final Loop loop = environment.newLoop("test");
    private final String address = Loopback.freeAddress();
    private final Inbox server = new Inbox();
    private final Inbox client = new Inbox();

    private static final class Inbox implements Network.Receiver {
        final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
        final CompletableFuture<String> closed = new CompletableFuture<>();

        @Override
        public void onFrame(byte[] frame) {
            frames.add(frame);
        }

        @Override
        public void onClosed(String reason) {
            closed.complete(reason);
        }
    }

    @Test
    void aFrameInTwoPartsArrivesAsOneWhereverItIsCut() throws Exception {
        environment.network().listen(address, _ -> server);
        Connection connection = environment.network().connect(address, loop, client);
        byte[] frame = new byte[400_000];
        new Random(1).nextBytes(frame);

        for (int cut : new int[] {0, 1, 131_068, 200_000, frame.length}) {
            connection.send(Arrays.copyOf(frame, cut), ByteBuffer.wrap(frame, cut, frame.length - cut));
            assertThat(server.frames.take()).isEqualTo(frame);
        }
    }

    @Test
    void eachThreadsFramesArriveWholeAndInOrder() throws Exception {
        environment.network().listen(address, _ -> server);
        Connection connection = environment.network().connect(address, loop, client);
        Executor senders = environment.newWorkers("sender", 4);
        for (int thread = 0; thread < 4; thread++) {
            int id = thread;
            senders.execute(() -> {
                for (int i = 0; i < 20_000; i++) {
                    connection.send(ByteBuffer.allocate(8 + i % 500)
                            .putInt(id)
                            .putInt(i)
                            .array());
                }
            });
        }

        int[] expected = new int[4];
        for (int i = 0; i < 80_000; i++) {
            ByteBuffer frame = ByteBuffer.wrap(server.frames.take());
            int number = expected[frame.getInt()]++;
            assertThat(frame.getInt()).isEqualTo(number);
            assertThat(frame.capacity()).isEqualTo(8 + number % 500);
        }
    }

    @Test
    void aFrameFromItsOwnLoopWaitsForNoWorkThatALongTaskQueues() throws Exception {
        environment.network().listen(address, _ -> server);
        Connection connection = environment.network().connect(address, loop, client);
        connection.send(new byte[] {1});
        server.frames.take();
        CompletableFuture<Boolean> hadArrived = new CompletableFuture<>();

        loop.execute(() -> {
            connection.send(new byte[] {2});
            spinUntil(() -> false, Duration.ofMillis(2));
            loop.execute(() -> hadArrived.complete(spinUntil(() -> !server.frames.isEmpty(), Duration.ofSeconds(20))));
        });

        assertThat(hadArrived.get()).isTrue();
    }

    private static boolean spinUntil(BooleanSupplier condition, Duration limit) {
        long start = System.nanoTime();
        while (!condition.getAsBoolean() && System.nanoTime() - start < limit.toNanos()) {
            Thread.onSpinWait();
        }
        return condition.getAsBoolean();
    }

    @Test
    void theLargestFrameArrivesAndALargerOneIsNotSent() throws Exception {
        environment.network().listen(address, _ -> server);
        Connection connection = environment.network().connect(address, loop, client);
        byte[] largest = new byte[Limits.FRAME_BYTES_MAX];
        environment.newRandom().nextBytes(largest);

        assertThat(connection.send(new byte[Limits.FRAME_BYTES_MAX + 1])).isFalse();
        assertThat(connection.send(largest)).isTrue();
        assertThat(ByteBuffer.wrap(server.frames.take()).mismatch(ByteBuffer.wrap(largest)))
                .isEqualTo(-1);
    }

    @Test
    void aPeerThatDoesNotReadFillsABoundedBuffer() throws Exception {
        try (ServerSocket deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Connection connection = environment.network().connect("127.0.0.1:" + deaf.getLocalPort(), loop, client);
            int sentMebibytes = 0;
            while (sentMebibytes < 1_000 && connection.send(new byte[1 << 20])) {
                sentMebibytes++;
            }

            assertThat(sentMebibytes).isBetween(40, 100);
            assertThat(connection.send(new byte[10])).isTrue();
        }
    }

    @Test
    void closingAListenerEndsItsConnections() throws Exception {
        AutoCloseable listener = environment.network().listen(address, _ -> server);
        Connection connection = environment.network().connect(address, loop, client);
        connection.send(new byte[1]);
        server.frames.take();
        assertThatThrownBy(() -> environment.network().listen(address, _ -> server))
                .hasMessageContaining("cannot listen");

        listener.close();

        assertThat(client.closed.get()).contains("closed");
        assertThat(connection.send(new byte[1])).isFalse();
    }

    @Test
    void aFailureToConnectReachesTheReceiver() throws Exception {
        environment.network().connect(address, loop, client);
        environment.network().connect("no port", loop, server);

        assertThat(client.closed.get()).contains("refused");
        assertThat(server.closed.get()).contains("HOST:PORT");
    }

    @Test
    void anUncaughtExceptionInAnyTaskHalts() throws Exception {
        Runnable bug = () -> {
            throw new IllegalStateException("bug");
        };
        loop.execute(bug);
        loop.schedule(Duration.ZERO, bug);
        environment.newWorkers("worker", 1).execute(bug);

        for (int i = 0; i < 3; i++) {
            assertThat(halts.take()).hasMessage("bug");
        }
    }

    @Test
    void timersFireOnALoopThatNeverRunsOutOfTasks() {
        CompletableFuture<Void> fired = Futures.delay(loop, Duration.ofMillis(5));
        loop.execute(new Runnable() {
            @Override
            public void run() {
                if (!fired.isDone()) {
                    loop.execute(this);
                }
            }
        });

        assertThat(fired).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void loopsAreRecognisedAndMayNotBlock() {
        assertThat(CompletableFuture.supplyAsync(LoopThread::isCurrent, loop).join())
                .isTrue();
        assertThat(CompletableFuture.supplyAsync(LoopThread::isCurrent, environment.newWorkers("worker", 1))
                        .join())
                .isFalse();
        assertThatThrownBy(CompletableFuture.runAsync(() -> Futures.await(new CompletableFuture<>()), loop)::join)
                .hasMessageContaining("must not block");
    }
}
