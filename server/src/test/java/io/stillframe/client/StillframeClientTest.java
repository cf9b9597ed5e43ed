package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Loopback;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.FindNodes;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Origin;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The blocking client over real sockets, against a node that holds one key. */
@Timeout(60)
class StillframeClientTest {
    private record Identity(String clusterId, int nodeId, long now) implements Self {}

    private static final Key KEY = Key.of("key");

    private final String address = Loopback.freeAddress();
    private Version stored = Version.absent(KEY);
    private volatile Runnable beforeAnswer = () -> {};

    @AutoClose
    private final NettyEnvironment node = NettyEnvironment.forClient(null);

    @AutoClose
    private final StillframeClient client = StillframeClient.connect(address);

    /** Its route names no leader and no address, so the client must find both. */
    @BeforeEach
    void startNode() {
        Route route = new Route(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false), 0, 1);
        new RpcServer(node, new Identity("blue", 1, 0))
                .onCall(
                        Locate.class,
                        Role.READ,
                        _ -> CompletableFuture.completedFuture(new Locate.Reply(List.of(route), Map.of())))
                .onCall(
                        FindNodes.class,
                        Role.READ,
                        _ -> CompletableFuture.completedFuture(new FindNodes.Reply(Map.of(1, address))))
                .onCall(
                        FindOrigin.class,
                        Role.READ,
                        _ -> CompletableFuture.completedFuture(
                                new FindOrigin.Reply(new Origin("blue", "lost", 1), "lost", 0)))
                .onRequest((request, reply) -> reply.accept(answer(request)))
                .listen(address);
    }

    @Test
    void theLargestValueComesBack() {
        byte[] value = new byte[Limits.VALUE_BYTES_MAX];
        node.newRandom().nextBytes(value);
        long timestamp = client.put(KEY, value);

        assertThat(client.get(KEY)).isEqualTo(new Version(KEY, timestamp, value));
        assertThat(client.now()).isEqualTo(timestamp);
    }

    @Test
    void aFailedConditionGivesNoTimestamp() {
        long first = client.putIfVersion(KEY, new byte[1], 0).orElseThrow();

        assertThat(client.putIfVersion(KEY, new byte[1], 0)).isEmpty();
        assertThat(client.deleteIfVersion(KEY, first)).isPresent();
        assertThat(client.get(KEY).isLive()).isFalse();
    }

    @Test
    void aWrongAddressIsNamedInTheError() {
        String nowhere = Loopback.freeAddress();
        try (StillframeClient lost =
                StillframeClient.connect(ClientOptions.of(nowhere).withTimeout(Duration.ofSeconds(2)))) {
            assertThatThrownBy(() -> lost.get(KEY))
                    .isInstanceOf(StillframeException.class)
                    .hasMessageContaining(nowhere);
        }
    }

    @Test
    void aClosedClientFailsAtOnce() {
        client.close();

        assertThatThrownBy(() -> client.get(KEY)).hasMessageContaining("closed");
        assertThatThrownBy(() -> client.scan(Span.ALL, 1)).hasMessageContaining("closed");
    }

    @Test
    void closingWaitsForAWriteThatItsNodeHas() {
        client.get(KEY);
        CompletableFuture<Boolean> arrived = new CompletableFuture<>();
        beforeAnswer = () -> {
            arrived.complete(true);
            // The client is closed once it refuses reads.
            while (!client.async().now().isCompletedExceptionally()) {
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
        };
        CompletableFuture<Long> put = client.async().put(KEY, new byte[1]);
        arrived.join();

        client.close();

        assertThat(put).isCompleted();
    }

    @Test
    void requestsChainedInARestoreListenerGoToTheRestoredCluster() {
        CompletableFuture<AsyncClient> follower = new CompletableFuture<>();
        CompletableFuture<Long> reconciled = new CompletableFuture<>();
        ClientOptions options = ClientOptions.of(address).withCluster("lost").withFollowRestore(_ -> {
            AsyncClient async = follower.join();
            CompletableFuture<Boolean> chained = new CompletableFuture<>();
            beforeAnswer = chained::join;
            CompletableFuture<Long> put = async.get(KEY).thenCompose(_ -> async.put(KEY, new byte[1]));
            chained.complete(true);
            put.whenComplete(Futures.into(reconciled)).join();
        });
        try (StillframeClient following = StillframeClient.connect(options)) {
            follower.complete(following.async());
            following.async().get(KEY);

            assertThat(reconciled.join()).isPositive();
        }
    }

    @Test
    void anInterruptDoesNotEndAWriteThatMayStillLand() {
        Thread.currentThread().interrupt();
        try {
            assertThat(client.put(KEY, new byte[1])).isPositive();
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    @Test
    void aBlockingWriteThatIsRefusedOnTheLoopIsNotSent() {
        CompletableFuture<Boolean> chained = new CompletableFuture<>();
        beforeAnswer = chained::join;
        CompletableFuture<Long> callback = client.async().get(KEY).thenApply(_ -> client.put(KEY, new byte[1]));
        chained.complete(true);

        assertThatThrownBy(callback::join).hasMessageContaining("must not block");
        assertThat(client.putIfVersion(KEY, new byte[2], 0)).isPresent();
    }

    private Response answer(Request request) {
        beforeAnswer.run();
        return switch (request) {
            case Request.Get _ -> new Response.Values(List.of(stored));
            case Request.Attempt attempt -> apply(attempt.write());
            default -> new Response.Done(stored.timestamp(), Span.ALL);
        };
    }

    private Response apply(Write write) {
        boolean holds = write.conditions().stream().allMatch(new Condition.HasVersion(KEY, stored.timestamp())::equals);
        if (holds) {
            stored = new Version(
                    KEY, stored.timestamp() + 1, ((Step.Set) write.steps().getFirst()).value());
        }
        return new Response.Written(stored.timestamp(), holds, List.of());
    }
}
