package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.KnownIssue;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One wall clock of three is a minute ahead, and another node restarts. The cluster serves throughout. */
class RestartBesideWrongClockTest {
    private static final Key FIRST = Key.of("k");

    private final TestCluster cluster = new TestCluster(Long.getLong("sim.seed", 1));

    @Test
    void keysThatHaveExpiredSinceAreReadAsOfTheirWrites() {
        List.of("", "", "").forEach(zone -> cluster.add(zone).start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitAllOn(1, 2, 3);
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.MoveLease(FIRST, 1));
        cluster.withId(3).machine.setWallError(Duration.ofMinutes(1));
        cluster.runFor(Duration.ofSeconds(40));

        TestNode restarted = cluster.withId(2);
        restarted.kill();
        restarted.start();
        Map<Key, Long> written = new LinkedHashMap<>();
        for (int number = 0; number < 100; number++) {
            Key key = Key.of("k" + number);
            written.put(key, cluster.result(cluster.client().put(key, new byte[1], Duration.ofSeconds(2))));
            cluster.runFor(Duration.ofMillis(50));
        }
        cluster.runFor(Duration.ofSeconds(3));
        cluster.call(new Admin.MoveLease(FIRST, restarted.id()));

        KnownIssue.expectedToFail(
                "outage is confirmed",
                () -> assertThatCode(() -> written.forEach((key, timestamp) ->
                                cluster.result(cluster.client().getAsOf(key, timestamp))))
                        .doesNotThrowAnyException());
    }
}
