package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.Snapshot;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A Java program that reads keys, and writes only if they are unchanged. */
class SnapshotTest {
    private static final Key LOCK = Key.of("{t}lock");
    private static final Key BALANCE = Key.of("{t}balance");

    private final TestCluster cluster = TestCluster.of(3);
    private final AsyncClient client = cluster.client();

    @Test
    void aSnapshotOfSeveralRangesCanBeReadAgainAsOfItsTime() {
        cluster.call(new Admin.SplitRanges(List.of(Key.of("m"))));
        List<Key> keys = List.of(Key.of("z"), Key.of("a"), Key.of("z"));
        long written = cluster.put("z", "before");

        Snapshot read = cluster.result(client.snapshot(keys));
        cluster.put("a", "after");

        assertThat(read.versions()).map(Version::timestamp).containsExactly(written, 0L, written);
        assertThat(cluster.result(client.multiGet(keys, read.timestamp()))).isEqualTo(read.versions());
    }

    @Test
    void aKeyThatCameAndWentIsAChangeEvenOnceItsDeleteIsOlderThanTheRetention() {
        cluster.set("history.retention", "5s");
        cluster.put("{t}balance", "100");
        Snapshot read = cluster.result(client.snapshot(List.of(LOCK, BALANCE)));
        cluster.put("{t}lock", "held");
        cluster.result(client.delete(LOCK));

        assertThat(paysIfUnchanged(read)).isFalse();
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(paysIfUnchanged(read)).isFalse();
    }

    @Test
    void anAbsentKeyOfARangeThatHasLongBeenIdleIsUnchanged() {
        cluster.set("history.retention", "5s");
        cluster.put("{t}balance", "100");
        cluster.runFor(Duration.ofMinutes(2));

        Snapshot read = cluster.result(client.snapshot(List.of(LOCK, BALANCE)));

        assertThat(paysIfUnchanged(read)).isTrue();
        assertThat(paysIfUnchanged(read)).isFalse();
        assertThat(cluster.get("{t}balance")).isEqualTo("75");
    }

    private boolean paysIfUnchanged(Snapshot read) {
        Write payment = new Write(read.unchanged(), List.of(new Step.Increment(BALANCE, -25)), false);
        return cluster.result(client.write(payment)).applied();
    }
}
