package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client has seen a write, which a repair then loses. */
class ReadsInRepairTest extends RepairFixture {
    private static final Key BALANCE = key(0);

    private long kept;
    private long lostWrite;
    private long inWindow;
    private RepairedSpan span;

    @BeforeEach
    void loseAWrite() {
        form(3);
        cluster.completed(cluster.startFull());
        kept = cluster.await(() -> cluster.client.get(BALANCE)).timestamp();
        pass(2);
        node(3).cutPower();
        pass(3);
        lostWrite = cluster.await(() -> cluster.client.put(BALANCE, new byte[1]));
        inWindow = now();
        destroy(1, 2);
        node(3).start();
        span = spanOfFirstKey(repair(new RepairRanges(lost, URI, null, false, false, true, false)));
        assertThat(cluster.await(() -> cluster.client.get(BALANCE)).timestamp()).isEqualTo(kept);
    }

    @Test
    void noReadShowsASecondStateOfATimeInTheWindow() {
        assertTooOld(() -> cluster.await(() -> cluster.client.scan(Span.ALL, inWindow, 10)));
        assertTooOld(() -> cluster.await(() -> cluster.client.getAsOf(BALANCE, lostWrite)));

        for (long whole : List.of(span.exactThrough(), span.openedAt())) {
            assertThat(cluster.await(() -> cluster.client.getAsOf(BALANCE, whole))
                            .timestamp())
                    .isEqualTo(kept);
        }
    }

    @Test
    void noKeyCountsAsUnchangedSinceBeforeTheRepair() {
        for (long since : List.of(lostWrite, inWindow, span.exactThrough())) {
            assertThat(applies(guarded(BALANCE, since))).isFalse();
            assertThat(applies(guarded(Key.of(BALANCE + "/absent"), since))).isFalse();
            assertThat(applies(scanned(since))).isFalse();
        }

        assertThat(applies(guarded(BALANCE, kept))).isTrue();
        assertThat(applies(guarded(BALANCE, now()))).isTrue();
        assertThat(applies(scanned(now()))).isTrue();
    }

    @Test
    void aLaterBackupGivesAMomentOfTheWindowOnlyIfThatIsAccepted() {
        cluster.completed(cluster.startIncremental());

        assertThatThrownBy(() -> archive.state(inWindow, null, false)).hasMessageContaining("range repair");
        assertThat(archive.state(inWindow, null, true).chain().asOf()).isEqualTo(inWindow);
        assertThat(archive.state(null, null, false).chain().asOf()).isGreaterThan(span.openedAt());
    }

    private static Write guarded(Key key, long since) {
        return new Write(
                List.of(new Condition.UnchangedSince(key, since)), List.of(Step.put(key(50), new byte[1])), false);
    }

    private static Write scanned(long since) {
        return new Write(List.of(), List.of(Step.put(key(50), new byte[1])), false)
                .withScans(List.of(new Scanned(new Span(key(0), key(5)), since)));
    }

    private boolean applies(Write write) {
        return cluster.await(() -> cluster.client.write(write)).applied();
    }

    private long now() {
        return cluster.await(cluster.client::now);
    }

    private static void assertTooOld(ThrowingCallable read) {
        assertThatThrownBy(read)
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD)
                .hasMessageContaining("range repair");
    }
}
