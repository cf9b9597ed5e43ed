package io.stillframe.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.output.ValueOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.stillframe.cli.ProcessCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** The manual's payment, sent by Lettuce with its default settings, and over a network that holds a command up. */
@Timeout(120)
class PaymentTest {
    private static final Duration SHORT = Duration.ofSeconds(3);
    private static final Duration LONG = Duration.ofMinutes(5);

    private static ProcessCluster cluster;

    /** If set, the next reply is lost, this runs, and the connection breaks. */
    private final AtomicReference<Runnable> atNextReply = new AtomicReference<>();

    private final ClientResources resources = ClientResources.builder()
            .nettyCustomizer(new NettyCustomizer() {
                @Override
                public void afterChannelInitialized(Channel channel) {
                    channel.pipeline().addFirst(new Breaker());
                }
            })
            .build();
    private final RedisURI uri = RedisURI.create("redis://" + cluster.resp(0));
    private final RedisClient client = RedisClient.create(resources, uri);
    private final RedisCommands<String, String> redis = client.connect().sync();

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = ProcessCluster.start(dir, 1);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @AfterEach
    void closeClient() {
        client.close();
        resources.shutdown();
    }

    @Test
    void aPaymentThatTheLibrarySendsTwiceIsMadeOnce() {
        String payment = payment("{twice}", timeIn(LONG));
        atNextReply.set(() -> {});

        assertThat(send(payment)).as("nil, for made already").containsOnlyNulls();

        assertThat(redis.get("{twice}balance")).isEqualTo("-25");
    }

    @Test
    void aPaymentThatIsSentAgainAfterItsDeadlineIsNotCalledExpired() {
        long deadline = timeIn(SHORT);
        atNextReply.set(() -> awaitTime(deadline));

        assertThat(send(payment("{late}", deadline)))
                .as("nil, for made already")
                .containsOnlyNulls();

        assertThat(redis.get("{late}balance")).isEqualTo("-25");
    }

    @Test
    void aPaymentThatWasCalledExpiredIsNotMadeWhenItsFirstCopyArrives() throws IOException {
        long deadline = timeIn(SHORT);
        String payment = payment("{held}", deadline);
        try (Socket delayed = new Socket(uri.getHost(), uri.getPort())) {
            delayed.getOutputStream().write(payment.getBytes(UTF_8));
            awaitTime(deadline);
            assertThatThrownBy(() -> send(payment))
                    .isInstanceOf(RedisCommandExecutionException.class)
                    .hasMessageStartingWith("EXPIRED");

            delayed.getOutputStream().write("\r\n".getBytes(UTF_8));
            delayed.shutdownOutput();

            assertThat(new BufferedReader(new InputStreamReader(delayed.getInputStream(), UTF_8)).readLine())
                    .startsWith("-EXPIRED");
        }
        assertThat(redis.exists("{held}balance", "{held}payment:42")).isZero();

        assertThat(send(payment("{held}", timeIn(LONG)))).hasSize(2).endsWith(-25L);
    }

    private static String payment(String tag, long deadline) {
        return "SF.TXN DEADLINE %d IFVERSION %spayment:42 0 PUT %spayment:42 paid INCRBY %sbalance -25"
                .formatted(deadline, tag, tag, tag);
    }

    private List<Object> send(String line) {
        List<String> words = List.of(line.split(" "));
        CommandArgs<String, String> arguments =
                new CommandArgs<>(StringCodec.UTF8).addValues(words.subList(1, words.size()));
        return redis.dispatch(keyword(words.getFirst()), new ArrayOutput<>(StringCodec.UTF8), arguments);
    }

    private long timeIn(Duration time) {
        String now = redis.dispatch(keyword("SF.NOW"), new ValueOutput<>(StringCodec.UTF8));
        return Long.parseLong(now) + time.toNanos();
    }

    /** It has a connection of its own, since it may run on Lettuce's thread. */
    private void awaitTime(long timestamp) {
        try (Jedis jedis = new Jedis(uri.getHost(), uri.getPort())) {
            while (Long.parseLong(new String((byte[]) jedis.sendCommand(() -> "SF.NOW".getBytes(UTF_8)), UTF_8))
                    <= timestamp) {
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            }
        }
    }

    private static ProtocolKeyword keyword(String name) {
        return new ProtocolKeyword() {
            @Override
            public byte[] getBytes() {
                return name.getBytes(UTF_8);
            }

            @Override
            public String toString() {
                return name;
            }
        };
    }

    private final class Breaker extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            Runnable meanwhile = atNextReply.getAndSet(null);
            if (meanwhile == null) {
                context.fireChannelRead(bytes);
            } else {
                ReferenceCountUtil.release(bytes);
                meanwhile.run();
                context.close();
            }
        }
    }
}
