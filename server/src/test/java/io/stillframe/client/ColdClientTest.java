package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ColdClientTest extends ModelTestBase {
    private static final int RANGES = 14_000;
    private static final int READS = 2_000;
    private static final int PAGES = Math.ceilDiv(RANGES, 128);
    private static final Duration LOOKUP = Duration.ofMillis(100);

    @Test
    void closingFailsAFetchOfAllRoutesBeforeTheClientsLoopMayEnd() {
        cluster.directoryUp = false;
        CompletableFuture<Void> fetch = client.fetchAllRoutes();
        simulator.runFor(Duration.ofMillis(120));

        await(client.drain().thenApply(_ -> assertThat(fetch).isDone()));

        assertThat(refusalOf(fetch)).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aBusyClientFindsThousandsOfRoutesInAFewRounds() {
        List<Key> keys = new ArrayList<>();
        for (int i = 0; i < RANGES; i++) {
            cluster.split("k%05d".formatted(i), 1 + i % 3);
            keys.add(Key.of("k%05d".formatted(i)));
        }
        Collections.shuffle(keys, simulator.random());
        cluster.directoryDelayNanos = LOOKUP.toNanos();
        AsyncClient cold = new AsyncClient(process, process.newLoop("cold"), OPTIONS);
        long startNanos = simulator.nowNanos();

        await(CompletableFuture.allOf(keys.stream().limit(READS).map(cold::get).toArray(CompletableFuture[]::new)));

        assertThat(since(startNanos)).isLessThan(LOOKUP.multipliedBy(25));
        assertThat(cluster.locateCalls).isLessThan(3 * PAGES);
    }

    @Test
    void aHandoverFindsTheConnectionToTheNewLeaderOpen() {
        assertThat(cluster.greetings).as("connections for a single call").hasSizeLessThan(3);
        simulator.runFor(Duration.ofSeconds(2));
        cluster.greetings.clear();

        for (int leader : List.of(2, 3)) {
            cluster.lead("key", leader);
            await(client.put(KEY, bytes(leader)));
        }

        assertThat(cluster.greetings).isEmpty();
    }
}
