package io.stillframe.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What Lettuce makes of a connection that breaks just as a reply arrives. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LettuceReconnectTest {
    private static ProcessCluster cluster;

    private final AtomicBoolean breakAtNextReply = new AtomicBoolean();
    private final ClientResources resources = ClientResources.builder()
            .nettyCustomizer(new NettyCustomizer() {
                @Override
                public void afterChannelInitialized(Channel channel) {
                    channel.pipeline().addFirst(new Breaker());
                }
            })
            .build();
    private final RedisClient client = RedisClient.create(resources, "redis://" + cluster.resp(0));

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

    /** A node cannot tell the second command from a new one. {@link PaymentTest} has the way to write for such a library. */
    @Test
    void byDefaultLettuceSendsAnIncrementTwice() {
        assertThat(countAfterABrokenIncrement("default/count")).isEqualTo("2");
    }

    @Test
    void theSettingThatTheManualGivesPreventsThat() {
        client.setOptions(ClientOptions.builder().autoReconnect(false).build());

        assertThat(countAfterABrokenIncrement("manual/count")).isEqualTo("1");
    }

    @Test
    void aTransactionThatItSendsWithoutItsWatchIsRefused() {
        assertThat(balanceAfterABrokenWatch("default/balance")).isEqualTo("150");
    }

    @Test
    @Order(Integer.MAX_VALUE) // It gets the first writes of Lettuce's new connections refused.
    void soIsTheSecondHalfOfAMulti() throws InterruptedException {
        RedisCommands<String, String> redis = client.connect().sync();
        RedisCommands<String, String> other = client.connect().sync();
        redis.mset(Map.of("ann", "100", "bob", "100"));
        redis.multi();

        breakDuring(() -> redis.decrby("ann", 60));
        Launcher.eventually("the connection breaks", () -> !breakAtNextReply.get());
        redis.incrby("bob", 60);

        assertThatThrownBy(redis::exec).hasMessageStartingWith("UNKNOWN");
        assertThat(other.mget("ann", "bob"))
                .allMatch(account -> account.getValue().equals("100"));
    }

    private String countAfterABrokenIncrement(String key) {
        RedisCommands<String, String> redis = client.connect().sync();
        breakDuring(() -> redis.incr(key));
        return client.connect().sync().get(key);
    }

    private String balanceAfterABrokenWatch(String key) {
        RedisCommands<String, String> redis = client.connect().sync();
        RedisCommands<String, String> other = client.connect().sync();
        redis.set(key, "100");
        redis.watch(key);
        other.incrby(key, 50);
        breakDuring(() -> {
            redis.ping();
            redis.multi();
            redis.set(key, "90");
            redis.exec();
        });
        return other.get(key);
    }

    private void breakDuring(Runnable commands) {
        breakAtNextReply.set(true);
        try {
            commands.run();
        } catch (RedisException told) {
            // A program that is told can find out what happened. Only what is stored is checked.
        }
    }

    private final class Breaker extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (breakAtNextReply.getAndSet(false)) {
                ReferenceCountUtil.release(bytes);
                context.close();
            } else {
                context.fireChannelRead(bytes);
            }
        }
    }
}
