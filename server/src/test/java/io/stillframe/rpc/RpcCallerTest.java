package io.stillframe.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Loopback;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RpcCallerTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    record Greet(String name) implements Call<Greeting> {}

    record Greeting(String text) {}

    @AutoClose
    private final NettyEnvironment environment = NettyEnvironment.forClient(null);

    private final String address = Loopback.freeAddress();
    private final RpcServer server = new RpcServer(environment, Self.CLIENT).listen(address);
    private final RpcCaller caller = new RpcCaller(environment, environment.newLoop("caller"), Self.CLIENT);

    @Test
    void aCallGoesToTheFirstNodeThatCanBeReached() {
        handle(greet -> CompletableFuture.completedFuture(new Greeting("hello " + greet.name)));

        assertThat(caller.callAny(List.of(Loopback.freeAddress(), address), new Greet("Ada"), PATIENCE)
                        .join())
                .isEqualTo(new Greeting("hello Ada"));
    }

    @Test
    void aRefusalCrossesTheWireAsItIs() {
        handle(_ -> Futures.failed(ErrorCode.TOOOLD, "try a later time"));

        StillframeException refusal = failureOf(address, PATIENCE);
        assertThat(refusal.code()).isEqualTo(ErrorCode.TOOOLD);
        assertThat(refusal).hasMessage("try a later time");
    }

    @Test
    void aHandlersBugFailsOnlyItsCall() {
        handle(_ -> {
            throw new IllegalStateException("bug");
        });
        assertThat(failureOf(address, PATIENCE)).hasMessageContaining("bug");

        handle(_ -> CompletableFuture.completedFuture(new Greeting("")));
        assertThat(caller.call(address, new Greet(""), PATIENCE)).succeedsWithin(PATIENCE);
    }

    @Test
    void aCallThatNoHandlerSawIsUnavailable() {
        assertThat(failureOf(Loopback.freeAddress(), PATIENCE).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(failureOf(address, PATIENCE).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aCallThatWasSentButNotAnsweredIsUnknown() {
        assertThat(failureOf(address, PATIENCE)).hasMessageContaining("does not serve Greet");
        handle(_ -> new CompletableFuture<>());
        assertThat(failureOf(address, Duration.ofMillis(20)).code()).isEqualTo(ErrorCode.UNKNOWN);

        handle(_ -> {
            server.close();
            return new CompletableFuture<>();
        });
        assertThat(failureOf(address, PATIENCE).code()).isEqualTo(ErrorCode.UNKNOWN);
    }

    private void handle(Function<Greet, CompletableFuture<Greeting>> handler) {
        server.onCall(Greet.class, Role.READ, handler);
    }

    private StillframeException failureOf(String target, Duration timeout) {
        return catchThrowableOfType(
                StillframeException.class, () -> Futures.await(caller.call(target, new Greet("Ada"), timeout)));
    }
}
