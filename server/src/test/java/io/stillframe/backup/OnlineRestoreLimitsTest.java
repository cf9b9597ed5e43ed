package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The known issues of online restores. */
@Execution(ExecutionMode.CONCURRENT)
class OnlineRestoreLimitsTest extends OnlineFixture {

    @Test
    void aFileThatIsLostForGoodDoesNotKeepTheOtherKeysFromAFull() {
        JobInfo job = servePaused();
        destination.files().remove(fileWith(full, key(100)));
        restored.set("restore.rate", "unlimited");
        restored.call(new JobCalls.ResumeJob(job.job()));
        JobInfo own = restored.call(new JobCalls.CreateBackup(
                restored.newRequestId(), URI, null, false, NEWEST, true, true, null, false, true));
        pass(60);

        KnownIssue.expectedToFail(
                "to load the rest",
                () -> assertThat(restored.show(own).waitingFor()).isNull());
    }

    /** Every URI leads to the same files here. */
    @Test
    void theJobCanGoOnFromACopyOfItsCollection() {
        servePaused();
        JobCalls.RestoreOnline fromCopy = new JobCalls.RestoreOnline(
                new JobCalls.RestoreCluster(restored.newRequestId(), URI + "-copy", null, NEWEST, null, false));

        KnownIssue.expectedToFail(
                "already formed and restored",
                () -> assertThatCode(() -> restored.call(fromCopy)).doesNotThrowAnyException());
    }

    @Test
    void aTransactionWhoseFirstAttemptWentUnansweredIsRefusedForCertain() {
        servePaused();
        get(key(1));
        restored.call(new Admin.MoveLease(key(1), 1));
        restored.call(new Admin.MoveLease(key(100), 2));
        get(key(1));
        beginOutage();
        simulator.network().setDelay(20_000_000);
        List<ErrorCode> codes = new ArrayList<>();
        for (int cutAtMillis = 5; cutAtMillis <= 65; cutAtMillis += 10) {
            CompletableFuture<?> write = restored.client.write(
                    new Write(List.of(), List.of(Step.delete(key(1)), Step.delete(key(100))), false));
            simulator.runFor(Duration.ofMillis(cutAtMillis));
            simulator.network().breakConnections(1);
            simulator.runUntil(write::isDone, Duration.ofMinutes(1));
            codes.add(Futures.codeOf(write.exceptionNow()));
            assertThat(get(key(1)).isLive()).isTrue();
        }

        KnownIssue.expectedToFail("UNKNOWN", () -> assertThat(codes).containsOnly(ErrorCode.UNAVAILABLE));
    }

    /** Nodes 1 and 2 miss the whole job, and are all that is left of the metadata group. The keys are on nodes 4 to 6. */
    @Test
    void theKeysAreLoadedAfterARepairThatLosesTheJob() {
        restored = anotherCluster("b", 7).replace(new Admin.InitForRestore());
        restored.set("placement.balance", "off");
        placeTheRangeOn(4, 5, 6);
        assertThat(restored.status().metaVoters()).containsExactly(1, 2, 3, 6, 7);
        List<TestNode> behind = List.of(node(1), node(2));
        behind.forEach(TestNode::cutPower);
        pass(3);
        destination.beforeEachCall((_, name) -> {
            if (name.contains(full.id() + "/")) {
                throw MemoryDestination.outage();
            }
        });
        restored.until(start(), JobInfo::serving);
        List<Integer> lost = List.of(3, 6, 7);
        lost.forEach(id -> node(id).cutPower());
        behind.forEach(TestNode::start);
        assertThatThrownBy(() -> restored.until(
                        () -> new RepairRanges(lost, null, null, true, false, true, false),
                        report -> report.waitingFor() == null))
                .hasMessageContaining("Repeat the repair with --from");
        endOutage();
        restored.until(
                () -> new RepairRanges(lost, URI, null, false, false, true, false),
                report -> report.waitingFor() == null);

        restored.completed(restored.call(new JobCalls.ListJobs()).jobs().getFirst());
        assertThat(restored.contents()).isEqualTo(saved);
    }
}
