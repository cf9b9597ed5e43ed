package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.format.SuccessorClaims;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.history.Branch;
import io.stillframe.history.Branches;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster runs on after another has taken its keys, so both have a state at every later time. */
class ForkedHistoryTest extends ClusterFixture {
    private static final byte[] VALUE = {1};

    private JobInfo full;

    @BeforeEach
    void backUp() {
        cluster.splitEvery(20, 10);
        cluster.load(20, 10);
        full = cluster.completed(cluster.startFull());
    }

    @ParameterizedTest
    @ValueSource(strings = {"all keys", "a prefix", "a standby"})
    void theFormerClustersTimestampsAreRefusedAndItsOwnAreNot(String how) {
        TestCluster next = anotherCluster("b", 3);
        if (how.equals("a standby")) {
            JobInfo standby = next.until(next.startStandby(), shown -> shown.asOf() >= full.asOf());
            next.call(new JobCalls.PromoteJob(standby.job(), false));
            next.completed(standby);
        } else {
            next.completed(next.startRestore(NEWEST, how.equals("a prefix") ? "key/" : ""));
        }

        assertTellsApart(next, cluster);
        next.nodes.forEach(TestNode::cutPower);
        next.nodes.forEach(TestNode::start);
        assertTellsApart(next, cluster);
    }

    @Test
    void soAreThoseOfTheClusterBeforeThat() {
        TestCluster second = anotherCluster("b", 1);
        second.completed(second.startRestore(NEWEST, ""));
        JobInfo own = second.completed(second.call(new JobCalls.CreateBackup(
                second.newRequestId(), TestCluster.URI, null, false, NEWEST, false, true, null, false)));
        TestCluster third = anotherCluster("c", 1);
        third.completed(third.call(new JobCalls.StartRestore(
                third.newRequestId(),
                TestCluster.URI,
                null,
                NEWEST,
                Key.EMPTY,
                second.status().clusterId())));

        assertTellsApart(third, cluster);
        assertTellsApart(third, second);
        List<Branch> saved = archive.configurationOf(
                        archive.chain(own.asOf(), second.status().clusterId()))
                .branches();
        assertThat(saved.getLast())
                .extracting(Branch::cause, Branch::parent, Branch::forkedAt)
                .containsExactly(Branch.Cause.RESTORE, cluster.status().clusterId(), full.asOf());
    }

    @Test
    void soAreThoseOfAClusterThatWasRestoredFromTheSameBackups() {
        TestCluster first = anotherCluster("b", 1);
        TestCluster second = anotherCluster("c", 1);
        List.of(first, second).forEach(spare -> spare.completed(spare.startRestore(NEWEST, "")));

        assertTellsApart(second, first);
        assertTellsApart(first, second);
    }

    @Test
    void soAreThoseOfASuccessorThatItHasReplaced() {
        TestCluster first = anotherCluster("b", 1);
        TestCluster second = anotherCluster("c", 1);
        List.of(first, second).forEach(spare -> spare.completed(spare.startRestore(NEWEST, "")));
        first.call(new RecoveryCalls.DeclareSuccessor(false));
        second.call(new RecoveryCalls.DeclareSuccessor(false, true));

        assertTellsApart(second, first);
    }

    @Test
    void aSuccessorLeavesTheTagOfTheOneThatItReplaces() {
        TestCluster next = anotherCluster("b", 1);
        next.completed(next.startRestore(NEWEST, ""));
        long before = next.await(() -> next.client.put(key(0), VALUE));
        String rival = IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> "rival" + n)
                .filter(name -> new Branches(name, List.of()).tags().atOrAfter(before) == before)
                .findFirst()
                .orElseThrow();
        archive.successorClaims(cluster.status().clusterId())
                .change(_ -> Optional.of(SuccessorClaims.Claim.of(rival, null)));
        next.call(new RecoveryCalls.DeclareSuccessor(false, true));
        pass(1);

        assertTooOld(() -> next.await(() -> next.client.getAsOf(key(1), before)));
        assertThat(next.await(() -> next.client.scan(new Span(key(0), key(5)), NEWEST, 10))
                        .rows())
                .hasSize(5);
    }

    private void assertTellsApart(TestCluster next, TestCluster former) {
        pass(1);
        List<Long> foreign = timestampsOf(former);
        pass(1);
        for (long timestamp : foreign) {
            assertTooOld(() -> next.await(() -> next.client.getAsOf(key(1), timestamp)));
            assertTooOld(() -> next.await(() -> next.client.scan(Span.ALL, timestamp, 100)));
            assertTooOld(() -> next.call(new ReadChanges(Span.ALL, timestamp, null, 100, false)));
            assertThatThrownBy(() ->
                            next.completed(next.call(new JobCalls.StartFingerprint(next.newRequestId(), timestamp))))
                    .hasMessageContaining("restored from");
            assertThat(guardedWrites(next, timestamp)).containsOnly(false);
        }
        for (long timestamp : timestampsOf(next)) {
            for (long derived : List.of(timestamp, timestamp - 1, timestamp - 500_000_000, timestamp / 1000 * 1000)) {
                assertThat(next.await(() -> next.client.scan(Span.ALL, derived, 10))
                                .rows())
                        .hasSize(10);
                next.call(new ReadChanges(Span.ALL, derived, null, 100, false));
            }
            assertThat(guardedWrites(next, timestamp)).containsOnly(true);
        }
    }

    /** Those of the time, a write, a transaction and a scan. */
    private static List<Long> timestampsOf(TestCluster of) {
        Write acrossRanges = new Write(List.of(), List.of(Step.put(key(0), VALUE), Step.put(key(19), VALUE)), false)
                .withScans(List.of(new Scanned(new Span(key(5), key(6)), of.await(of.client::now))));
        return List.of(
                of.await(of.client::now),
                of.await(() -> of.client.put(key(0), VALUE)),
                of.await(() -> of.client.write(acrossRanges)).timestamp(),
                of.await(() -> of.client.scan(Span.ALL, NEWEST, 1)).timestamp());
    }

    private static List<Boolean> guardedWrites(TestCluster to, long since) {
        Write plain = new Write(List.of(), List.of(Step.put(key(18), VALUE)), false);
        return List.of(
                        plain.withConditions(List.of(new Condition.UnchangedSince(key(1), since))),
                        plain.withConditions(List.of(new Condition.UnchangedSince(key(99), since))),
                        plain.withScans(List.of(new Scanned(new Span(key(1), key(5)), since))))
                .stream()
                .map(write -> to.await(() -> to.client.write(write)).applied())
                .toList();
    }

    private static void assertTooOld(ThrowingCallable call) {
        assertThatThrownBy(call).matches(failure -> Futures.codeOf(failure) == ErrorCode.TOOOLD);
    }
}
