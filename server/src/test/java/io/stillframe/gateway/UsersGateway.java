package io.stillframe.gateway;

import io.stillframe.access.Pass;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Environment;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What lies beneath the commands of a named user's Redis connection. The simulator has no certificates to get there by. */
public final class UsersGateway {
    private final Loop loop;
    private final Backend backend;

    public UsersGateway(Environment environment, String address, Self self, OwnNode local, Pass pass) {
        loop = environment.newLoop("redis");
        backend = new GuardedBackend(
                ClientBackend.open(environment, loop, loop, ClientOptions.of(address), self, local), pass);
    }

    public CompletableFuture<?> get(Key key, long asOf) {
        return onLoop(store -> store.get(List.of(key), asOf));
    }

    public CompletableFuture<?> write(Write write) {
        return onLoop(store -> store.write(write));
    }

    private <T> CompletableFuture<T> onLoop(Function<Backend, CompletableFuture<T>> command) {
        return CompletableFuture.completedFuture(backend).thenComposeAsync(command, loop);
    }
}
