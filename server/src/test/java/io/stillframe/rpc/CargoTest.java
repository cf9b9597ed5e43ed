package io.stillframe.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Loopback;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Call;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.security.Certificates;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CargoTest {
    record Carry(int seed, @JsonIgnore ByteBuffer cargo) implements Call.WithCargo<Arrival> {
        @Override
        public Carry withCargo(ByteBuffer arrived) {
            return new Carry(seed, arrived);
        }
    }

    record Arrival(boolean exact, boolean direct) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cargoStaysExactUntilItsHandlerIsDoneThoughItsMemoryIsUsedAgain(boolean secure, @TempDir Path certs)
            throws Exception {
        Certificates.create(certs, List.of());
        try (var environment = NettyEnvironment.forClient(secure ? Tls.load(certs, Role.NODE) : null)) {
            String address = Loopback.freeAddress();
            Loop loop = environment.newLoop("caller");
            new RpcServer(environment, Self.CLIENT)
                    .onCall(
                            Carry.class,
                            Role.NODE,
                            call -> Futures.delay(loop, Duration.ofMillis(call.seed % 7))
                                    .thenApply(_ ->
                                            new Arrival(call.cargo.equals(cargoOf(call.seed)), call.cargo.isDirect())))
                    .listen(address);
            RpcCaller caller = new RpcCaller(environment, loop, Self.OPERATOR);

            List<Arrival> arrivals = IntStream.range(0, 20)
                    .mapToObj(round -> IntStream.range(8 * round, 8 * round + 8)
                            .mapToObj(
                                    seed -> caller.call(address, new Carry(seed, cargoOf(seed)), Duration.ofMinutes(1)))
                            .toList())
                    .flatMap(calls -> calls.stream().map(CompletableFuture::join))
                    .toList();

            assertThat(arrivals).allMatch(Arrival::exact).anyMatch(Arrival::direct);
        }
    }

    private static ByteBuffer cargoOf(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] bytes = new byte[random.nextInt(1 << (seed % 5 == 0 ? random.nextInt(22) : 19))];
        random.nextBytes(bytes);
        return seed % 3 == 0
                ? ByteBuffer.wrap(bytes)
                : ByteBuffer.allocateDirect(bytes.length).put(bytes).flip();
    }
}
