package io.stillframe.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Many clients without routes ask a node that has none either. */
class ColdRoutesTest {
    private final TestCluster cluster = new TestCluster(Long.getLong("sim.seed", 1));

    @Test
    void theNodeAsksTheMetadataLeaderOnlyAFewTimesForOnePage() {
        List.of("", "", "").forEach(zone -> cluster.add(zone).start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitAllOn(1, 2, 3);
        cluster.set("placement.balance", "off");
        List<String> keys = cluster.fill(50);
        TestNode empty = cluster.add("");
        empty.start();
        cluster.awaitServing();
        cluster.moveAway(empty, Duration.ofMillis(50));
        cluster.runFor(Duration.ofSeconds(15));
        AtomicInteger calls = new AtomicInteger();
        cluster.simulator.network().watchFrames((_, frame) -> {
            if (new String(frame, ISO_8859_1).contains(Locate.class.getSimpleName())) {
                calls.incrementAndGet();
            }
        });

        cluster.result(Futures.all(keys.stream()
                .map(key -> cluster.send(empty, new Locate(Key.of(key), 128)))
                .toList()));

        int passedOn = calls.get() - keys.size();
        assertThat(passedOn).isNotNegative();
        String reason = "calls that the node passed on";
        KnownIssue.expectedToFail(reason, () -> assertThat(passedOn).as(reason).isLessThan(10));
    }
}
