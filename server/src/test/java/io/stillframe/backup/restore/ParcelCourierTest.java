package io.stillframe.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.restore.ParcelCalls.StoreParcel;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.range.ParcelPost.Waybill;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ParcelCourierTest {
    private static final RangeDescriptor RANGE =
            new RangeDescriptor(1, 1, Span.ALL, List.of(1, 2, 3), List.of(), false);

    private final Simulator simulator = new Simulator(1);
    private final Loop loop = simulator.newMachine("a").start().newLoop("jobs");
    private final List<Integer> asked = new ArrayList<>();

    @Test
    void aBusyMemberIsAskedAgainAndTheOthersAreNot() {
        assertThat(storeWhileNodeTwoRefuses(ErrorCode.OVERLOADED, 2)).isCompleted();
        assertThat(asked).containsExactlyInAnyOrder(1, 2, 2, 2, 3);
    }

    @Test
    void oneThatStaysBusyFailsThePartInTheEnd() {
        assertThat(storeWhileNodeTwoRefuses(ErrorCode.OVERLOADED, Integer.MAX_VALUE))
                .isCompletedExceptionally();
    }

    @Test
    void aPartThatMayHaveArrivedIsNotSentAgain() {
        assertThat(storeWhileNodeTwoRefuses(ErrorCode.UNKNOWN, 1)).isCompletedExceptionally();
        assertThat(asked).containsExactlyInAnyOrder(1, 2, 3);
    }

    private CompletableFuture<?> storeWhileNodeTwoRefuses(ErrorCode code, int times) {
        Cluster cluster = (Cluster) Proxy.newProxyInstance(
                Cluster.class.getClassLoader(), new Class<?>[] {Cluster.class}, (_, method, arguments) -> {
                    if (method.getName().equals("loop")) {
                        return loop;
                    }
                    asked.add((Integer) arguments[0]);
                    return asked.getLast() == 2 && Collections.frequency(asked, 2) <= times
                            ? Futures.failed(code, "refused")
                            : CompletableFuture.completedFuture(true);
                });
        StoreParcel part = new StoreParcel(new Waybill(1, 1, Key.of("a"), 1), 0, false, ByteBuffer.allocate(1));
        CompletableFuture<?> stored = new ParcelCourier(cluster, null, null, 1).store(RANGE.voters(), part);
        simulator.runFor(Duration.ofSeconds(20));
        return stored;
    }
}
