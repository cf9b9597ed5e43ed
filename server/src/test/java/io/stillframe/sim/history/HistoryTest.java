package io.stillframe.sim.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A checker that passes everything proves nothing, so each kind of wrong history is shown to it once. */
class HistoryTest {
    private static final Key A = Key.of("a");
    private static final Key B = Key.of("b");

    private final Simulator simulator = new Simulator(1);
    private final Ledger ledger = new Ledger();
    private final History history = new History(simulator, ledger, Duration.ofHours(1));

    @Test
    void acceptsAnUnansweredWriteThatHappenedOnceAndOneThatDidNot() {
        history.failWrite(begin(new Step.Increment(A, 5)), ErrorCode.UNKNOWN);
        history.failWrite(begin(new Step.Increment(A, 7)), ErrorCode.UNKNOWN);
        Version five = apply(A, 10, "5");
        history.beginRead(List.of(A)).accept(List.of(five));

        assertThatCode(() -> history.check(List.of(Span.ALL))).doesNotThrowAnyException();
    }

    @Test
    void catchesAWriteAppliedTwice() {
        history.failWrite(begin(new Step.Increment(A, 5)), ErrorCode.UNKNOWN);
        apply(A, 10, "5");
        apply(A, 11, "10");
        assertFault("applied twice");
    }

    @Test
    void catchesARefusedWriteThatHappened() {
        history.failWrite(begin(Step.put(A, "x".getBytes(UTF_8))), ErrorCode.UNAVAILABLE);
        apply(A, 10, "x");
        assertFault("refused");
    }

    @Test
    void catchesALostWrite() {
        acknowledge(begin(Step.delete(A)), 10);
        assertFault("did not make");
    }

    @Test
    void catchesAWriteStampedBelowAnEarlierOneToAnotherKey() {
        put(A, 20, "cause");
        put(B, 10, "effect");
        assertFault("is stamped below 20");
    }

    @Test
    void catchesAWriteStampedBelowOneThatAReadHadRevealed() {
        history.failWrite(begin(Step.put(A, "cause".getBytes(UTF_8))), ErrorCode.UNKNOWN);
        history.beginRead(List.of(A)).accept(List.of(apply(A, 20, "cause")));
        put(B, 10, "effect");
        assertFault("is stamped below 20");
    }

    @Test
    void catchesAStaleRead() {
        Version old = put(A, 10, "x");
        put(A, 20, "y");
        history.beginRead(List.of(A)).accept(List.of(old));
        assertFault("is older");
    }

    @Test
    void catchesAMultiGetThatMixesTwoMoments() {
        Version oldA = put(A, 10, "x");
        Consumer<List<Version>> read = history.beginRead(List.of(A, B));
        put(A, 20, "y");
        read.accept(List.of(oldA, put(B, 30, "z")));
        assertFault("not one snapshot");
    }

    @Test
    void catchesAGetThatLacksAWriteBelowAnAcknowledgedOneToAnotherKey() {
        Version old = put(A, 10, "x");
        putUnanswered(A, 20, "y");
        put(B, 30, "z");
        read(old);
        assertFault("is older");
    }

    @Test
    void acceptsAGetThatLacksAWriteAboveAllThatWasShown() {
        Version old = put(A, 10, "x");
        putUnanswered(A, 40, "y");
        put(B, 30, "z");
        read(old);

        assertThatCode(() -> history.check(List.of(Span.ALL))).doesNotThrowAnyException();
    }

    @Test
    void catchesTwoGetsThatSeeTwoWritesInTheOtherOrder() {
        putUnanswered(A, 10, "x");
        read(putUnanswered(B, 20, "y"));
        read(Version.absent(A));
        assertFault("is older");
    }

    @Test
    void catchesAGetThatGoesBackBehindAReadOfAnAbsentKey() {
        put(B, 10, "y");
        putUnanswered(A, 20, "x");
        deleteUnanswered(B, 30);
        read(Version.absent(B));
        read(Version.absent(A));
        assertFault("is older");
    }

    @Test
    void catchesAGetThatGoesBackBehindADeleteThatAScanHasShown() {
        put(B, 10, "y");
        putUnanswered(A, 20, "x");
        deleteUnanswered(B, 30);
        history.scanned(List.of(), new Span(B, B.next()), 35);
        read(Version.absent(A));
        assertFault("is older");
    }

    @Test
    void catchesAGetThatGoesBackBehindAReadOfThePast() {
        putUnanswered(A, 10, "x");
        history.readAsOf(25, List.of(putUnanswered(B, 20, "y")));
        read(Version.absent(A));
        assertFault("is older");
    }

    @Test
    void catchesAGetThatGoesBackBehindAFailedCondition() {
        putUnanswered(A, 10, "x");
        putUnanswered(B, 20, "y");
        Write ifAbsent = new Write(List.of(new Condition.HasVersion(B, 0)), List.of(Step.delete(B)), false);
        history.endWrite(history.beginWrite("user", ifAbsent, 0), new Response.Written(25, false, List.of()));
        read(Version.absent(A));
        assertFault("is older");
    }

    @Test
    void catchesAGetThatGoesBackBehindAFailedIncrement() {
        putUnanswered(A, 10, "x");
        putUnanswered(B, 20, "word");
        history.failWrite(begin(new Step.Increment(B, 1)), ErrorCode.ERR);
        read(Version.absent(A));
        assertFault("is older");
    }

    @Test
    void catchesAReadOfADeleteThatWasSentLater() {
        put(A, 10, "x");
        read(Version.absent(A));
        deleteUnanswered(A, 20);
        assertFault("comes from a write that was refused");
    }

    @Test
    void catchesAMultiGetThatBringsBackADeletedKey() {
        Version token = put(A, 10, "valid");
        Version document = put(B, 20, "text");
        acknowledge(begin(Step.delete(A)), 30);
        ledger.add(new Version(A, 30, null));
        read(token, document);
        assertFault("is older");
    }

    @Test
    void catchesAMultiGetThatLacksAKeyBesideALaterWrite() {
        Consumer<List<Version>> read = history.beginRead(List.of(A, B));
        put(A, 10, "x");
        read.accept(List.of(Version.absent(A), put(B, 20, "y")));
        assertFault("not one snapshot");
    }

    @Test
    void catchesAScanThatLacksAWriteBelowAnAcknowledgedOneElsewhere() {
        putUnanswered(A, 20, "x");
        put(B, 30, "y");
        history.beginNow("A scan", new Span(A, B)).accept(15);
        assertFault("below the earlier write at 20");
    }

    @Test
    void catchesAWatchThatFailsWithinTheRetentionThoughNothingChanged() {
        long late = Duration.ofMinutes(59).toNanos();
        Write watching = new Write(List.of(new Condition.UnchangedSince(A, 5)), List.of(Step.delete(A)), false);
        history.endWrite(history.beginWrite("user", watching, 0), new Response.Written(late, false, List.of()));
        assertFault("judged its conditions wrongly");
    }

    @Test
    void findsTheTimestampOfARedisWriteAndHoldsLaterReadsToIt() {
        putUnanswered(A, 10, "x");
        setByRedis(B, "y");
        apply(B, 20, "y");
        read(Version.absent(A));
        assertFault("is older");
    }

    @Test
    void catchesALostRedisWrite() {
        setByRedis(A, "x");
        assertFault("answered wrongly, or lost");
    }

    @Test
    void catchesAPipelinedReadThatOvertakesItsConnectionsWrite() {
        Consumer<List<Version>> read = history.beginRead(List.of(A), history.start("redis", List.of(A)));
        setByRedis(A, "x");
        apply(A, 10, "x");
        read.accept(List.of(Version.absent(A)));
        assertFault("is older");
    }

    @Test
    void catchesATransactionThatRunsAlthoughItsWatchedKeyWasWritten() {
        Watch watch = history.watched(A, history.start());
        put(A, 10, "x");
        history.endTransaction(begin(Step.put(B, "y".getBytes(UTF_8))), watch, List.of(StepResult.DONE));
        apply(B, 20, "y");
        assertFault("is stamped below 10");
    }

    @Test
    void catchesATransactionThatDoesNotRunAlthoughItsWatchedKeyIsUnchanged() {
        put(A, 10, "x");
        Watch watch = history.watched(A, history.start());
        history.refuseTransaction(begin(Step.delete(B)), watch);
        assertFault("was unchanged");
    }

    @Test
    void catchesAWriteThatLandsBeneathAnEarlierScan() {
        history.scanned(List.of(), Span.ALL, 20);
        put(A, 10, "x");
        assertFault("Missing: [a@10=x]");
    }

    @Test
    void catchesABackupOfHalfARestore() {
        history.backedUp("A backup", List.of(put(A, 10, "x")), Selection.stateAt(15));
        put(B, 20, "y");
        history.endRestore(Span.ALL, 0, 100, false);
        assertFault("is wrong for");
    }

    @Test
    void catchesAnIncrementalThatLacksTheEarlyRowsOfARestore() {
        put(A, 10, "x");
        history.backedUp("A backup", List.of(put(B, 20, "y")), Selection.changes(15, 200));
        history.endRestore(Span.ALL, 0, 100, false);
        assertFault("is wrong for");
    }

    @Test
    void catchesAScanOfHalfARestore() {
        history.scanned(List.of(put(A, 10, "x")), Span.ALL, 15);
        put(B, 20, "y");
        history.endRestore(Span.ALL, 0, 100, false);
        assertFault("half of a restore");
    }

    @Test
    void catchesAScanOfRowsThatACancelledRestoreLaterErased() {
        history.scanned(List.of(put(A, 10, "x")), Span.ALL, 15);
        acknowledge(begin(Step.delete(A)), 20);
        ledger.add(new Version(A, 20, null));
        history.endRestore(Span.ALL, 0, 100, false);
        assertFault("half of a restore");
    }

    @Test
    void acceptsAScanOfAWholeRestoreThatLaterRepeatsARow() {
        history.scanned(List.of(put(A, 10, "x"), put(B, 12, "y")), Span.ALL, 15);
        put(A, 20, "x");
        history.endRestore(Span.ALL, 0, 100, false);

        assertThatCode(() -> history.check(List.of(Span.ALL))).doesNotThrowAnyException();
    }

    @Test
    void catchesABackupTimeBelowAnAcknowledgedWrite() {
        put(A, 10, "x");
        history.beginNow("A backup", Span.ALL).accept(9);
        assertFault("below the earlier write");
    }

    @Test
    void catchesAWriteBelowATimeThatWasShownBefore() {
        history.beginNow("A request for the time", Span.ALL).accept(20);
        put(A, 10, "x");
        assertFault("the order had reached 20");
    }

    @Test
    void catchesReplicasThatDisagree() {
        put(A, 10, "x");
        apply(A, 10, "y");
        assertFault("different versions");
    }

    private Version put(Key key, long timestamp, String value) {
        acknowledge(begin(Step.put(key, value.getBytes(UTF_8))), timestamp);
        return apply(key, timestamp, value);
    }

    private Version putUnanswered(Key key, long timestamp, String value) {
        begin(Step.put(key, value.getBytes(UTF_8)));
        return apply(key, timestamp, value);
    }

    private void setByRedis(Key key, String value) {
        Write write = new Write(List.of(), List.of(Step.put(key, value.getBytes(UTF_8))), false);
        history.endWrite(
                history.beginWrite("redis", write, 0, history.start("redis", List.of(key))), List.of(StepResult.DONE));
    }

    private void deleteUnanswered(Key key, long timestamp) {
        begin(Step.delete(key));
        ledger.add(new Version(key, timestamp, null));
    }

    private void read(Version... versions) {
        history.beginRead(Stream.of(versions).map(Version::key).toList()).accept(List.of(versions));
    }

    private WriteCall begin(Step step) {
        simulator.runFor(Duration.ofMillis(1));
        return history.beginWrite("user", new Write(List.of(), List.of(step), false), 0);
    }

    private void acknowledge(WriteCall call, long timestamp) {
        history.endWrite(call, new Response.Written(timestamp, true, List.of(StepResult.DONE)));
    }

    private Version apply(Key key, long timestamp, String value) {
        Version version = new Version(key, timestamp, value.getBytes(UTF_8));
        ledger.add(version);
        return version;
    }

    private void assertFault(String words) {
        assertThatThrownBy(() -> history.check(List.of(Span.ALL))).hasMessageContaining(words);
    }
}
