package io.stillframe.node;

import static io.stillframe.KnownIssue.expectedToFail;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.range.Ranges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of one node on real files, with and without a bad block. */
class OnlyReplicaTest {
    private static final Key DAMAGED = Key.of("{group}damaged");
    private static final Key COUNTER = Key.of("{group}counter");
    private static final Duration UNTIL_FLUSHED = Duration.ofSeconds(150);

    private final byte[] value = new byte[1 << 20];
    private SavedCluster saved;
    private TestCluster cluster;

    @BeforeEach
    void form(@TempDir Path folder) throws IOException {
        saved = new SavedCluster(folder, 1, 1);
        cluster = saved.cluster;
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.nodes.getFirst().stall("audit", Duration.ofHours(1));
        new Random(1).nextBytes(value);
        cluster.result(cluster.client().put(DAMAGED, value));
    }

    @AfterEach
    void close() throws IOException {
        saved.close();
    }

    @Test
    void writesAreLoggedInTheOrderInWhichTheyArrive() {
        Ranges ranges = cluster.nodes.getFirst().node.ranges();
        Write write = reading(20, Key.of("{group}sound"));
        List<Response> replies = new ArrayList<>();

        for (int sequence = 1; sequence <= 100; sequence++) {
            long[] follows = sequence == 1 ? new long[0] : new long[] {sequence - 1};
            ranges.serve(new Request.Attempt(1, sequence, 0, ranges.now(), 0, follows, write), replies::add);
        }
        cluster.eventually("every reply", () -> replies.size() == 100);

        assertThat(replies).hasOnlyElementsOfType(Response.Written.class);
    }

    @Test
    void aPlainWriteReplacesADamagedKey() throws IOException {
        damage();
        awaitFailure(1);

        cluster.put(DAMAGED.toString(), "41");

        assertThat(cluster.result(cluster.client().increment(DAMAGED, 1))).isEqualTo(42);
        saved.crashAndStart(1);
        assertThat(cluster.get(DAMAGED.toString())).isEqualTo("42");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20, Limits.ORDINARY_KEYS_MAX + 1})
    void aRangeGoesOnAfterAWriteThatReadsADamagedKey(int keysRead) throws IOException {
        damage();

        var write = cluster.client().write(reading(keysRead, DAMAGED));
        cluster.eventually("its end", write::isDone);
        var next = cluster.client().put(Key.of("sound"), new byte[1]);
        cluster.eventually("the next write's end", next::isDone);

        assertThat(write.exceptionNow()).hasMessageContaining("The store is damaged");
        assertThat(next).as("a write of a sound key").isCompleted();
    }

    @Test
    void nobodyHearsOfThatFailureWhileAReplayCouldUndoIt() throws IOException {
        damage();
        cluster.nodes.getFirst().stall("flush", Duration.ofSeconds(3));

        var write = cluster.client().write(reading(1, DAMAGED));
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(write).isNotDone();
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(write).isCompletedExceptionally();
    }

    @Test
    void aTransactionThatReadsADamagedKeyFailsAsAWhole() throws IOException {
        cluster.call(new Admin.SplitRanges(List.of(Key.of("m"))));
        damage();
        List<Step> steps = List.of(Step.put(Key.of("a"), new byte[1]), new Step.Append(DAMAGED, new byte[1]));

        for (List<Step> order : List.of(steps, steps.reversed())) {
            var write = cluster.client().write(new Write(List.of(), order, false));
            cluster.eventually("its end", write::isDone);
            assertThat(write.exceptionNow()).hasMessageContaining("The store is damaged");
        }

        assertThat(cluster.result(cluster.client().get(Key.of("a"))).isLive()).isFalse();
        cluster.put(DAMAGED.toString(), "no longer held");
    }

    @Test
    void aRestoreReplacesADamagedKey() throws IOException {
        JobInfo backup = run(new JobCalls.CreateBackup(1, "/backups", null, false, JobCalls.NEWEST, false));
        assertThat(backup.state()).isEqualTo(JobState.COMPLETE);
        damage();

        JobInfo restore = run(new JobCalls.ReplaceKeys(
                new JobCalls.StartRestore(2, "/backups", null, JobCalls.NEWEST, Key.of("{group}"))));

        expectedToFail(
                "The store is damaged",
                () -> assertThat(restore.state()).as(restore.toString()).isEqualTo(JobState.COMPLETE));
    }

    @Test
    void aFeedGoesOnWhileClientsRetryWritesOfADamagedKey() throws IOException {
        damage();
        long written = cluster.put("sound", "1");
        IntStream.range(0, 8).forEach(_ -> keepWritingTheDamagedKey());
        cluster.runFor(Duration.ofSeconds(1));

        var page = cluster.client().changes(Span.ofPrefix(Key.of("sound")), written - 1, 10, Duration.ofSeconds(1));
        cluster.eventually("the feed's answer", page::isDone);

        assertThat(page).isCompleted();
    }

    @Test
    void aPipelineOfSuchWritesHoldsUpNoneOfTheWritesBetweenThem() throws IOException {
        damage();

        List<CompletableFuture<Long>> failing = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            failing.add(cluster.client().increment(DAMAGED, 1));
            cluster.client().increment(COUNTER, 1);
        }

        assertThat(cluster.result(cluster.client().increment(COUNTER, 1))).isEqualTo(501);
        cluster.eventually("their ends", () -> failing.stream().allMatch(CompletableFuture::isDone));
        assertThat(failing)
                .allSatisfy(write -> assertThat(write.exceptionNow()).hasMessageContaining("The store is damaged"));
    }

    @Test
    void writesTryAKeyAgainThatCouldNotBeReadForAWhile() throws IOException {
        byte[] sound = damage();
        awaitFailure(1);
        Files.write(saved.largestFile(1), sound);

        cluster.runFor(Duration.ofSeconds(31));

        cluster.result(cluster.client().write(reading(1, DAMAGED)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryFailsInAReplayTooWhetherOrNotThatCanReadTheKey(boolean canRead) throws IOException {
        byte[] sound = damage();
        awaitFailure(1);
        awaitFailure(1);
        awaitFailure(Limits.ORDINARY_KEYS_MAX + 1);
        if (canRead) {
            Files.write(saved.largestFile(1), sound);
        }

        saved.crashAndStart(1);

        assertThat(cluster.result(cluster.client().increment(COUNTER, 1))).isEqualTo(1);
    }

    @Test
    void aConfirmedWriteWhoseReplayMeetsABadBlockIsNeverTakenForFailed() throws IOException {
        byte[] sound = crashAfterAWriteWhoseKeyThenGoesBad();

        var counter = cluster.client().get(COUNTER);
        cluster.eventually("an answer", counter::isDone);
        assertThat(counter.isCompletedExceptionally() || counter.join().isLive())
                .isTrue();

        Files.write(saved.largestFile(1), sound);
        assertThat(cluster.get(COUNTER.toString())).isEqualTo("1");
    }

    @Test
    void aRangeWhoseReplayMeetsABadBlockServesItsOtherKeys() throws IOException {
        cluster.put("sound", "1");
        crashAfterAWriteWhoseKeyThenGoesBad();

        var read = cluster.client().get(Key.of("sound"));
        cluster.eventually("an answer", read::isDone);

        expectedToFail("to be completed", () -> assertThat(read).isCompleted());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itGoesOnAfterNodesHaveJoinedAndIsCopiedOnceItCanBe(boolean damageIsKnown) throws IOException {
        byte[] sound = damage();
        if (damageIsKnown) {
            awaitFailure(1);
        }
        addTwoNodes();
        cluster.runFor(Duration.ofSeconds(40));

        awaitFailure(1);
        assertThat(cluster.result(cluster.client().increment(COUNTER, 1))).isEqualTo(1);

        Files.write(saved.largestFile(1), sound);
        cluster.eventually(
                "three replicas", () -> cluster.ranges().getFirst().replicas().size() == 3);
    }

    @Test
    void itGoesOnAfterAWriteThatMeetsTheBlockBeforeACopyDoes() throws IOException {
        damage();
        cluster.nodes.getFirst().stall("copy", Duration.ofSeconds(60));
        addTwoNodes();
        cluster.eventually(
                "a learner", () -> !cluster.ranges().getFirst().learners().isEmpty());

        cluster.client().write(reading(1, DAMAGED));
        cluster.runFor(Duration.ofSeconds(90));
        var next = cluster.client().put(Key.of("sound"), new byte[1]);
        cluster.eventually("the next write's end", next::isDone);

        expectedToFail("to be completed", () -> assertThat(next).isCompleted());
    }

    private void addTwoNodes() {
        cluster.add("").start();
        cluster.add("").start();
    }

    private byte[] crashAfterAWriteWhoseKeyThenGoesBad() throws IOException {
        cluster.runFor(UNTIL_FLUSHED);
        cluster.result(cluster.client().write(countingAfter(reading(1, DAMAGED))));
        byte[] sound = damageAtOnce();
        saved.crashAndStart(1);
        return sound;
    }

    private void awaitFailure(int keysRead) {
        var write = cluster.client().write(countingAfter(reading(keysRead, DAMAGED)));
        cluster.eventually("its end", write::isDone);
        assertThat(write.exceptionNow()).hasMessageContaining("The store is damaged");
    }

    private static Write countingAfter(Write write) {
        List<Step> steps = new ArrayList<>(write.steps());
        steps.add(new Step.Increment(COUNTER, 1));
        return new Write(List.of(), steps, false);
    }

    private void keepWritingTheDamagedKey() {
        cluster.client().increment(DAMAGED, 1).whenComplete((_, _) -> keepWritingTheDamagedKey());
    }

    private static Write reading(int keys, Key last) {
        List<Step> steps = IntStream.range(0, keys)
                .<Step>mapToObj(step -> new Step.Read(step == keys - 1 ? last : Key.of("{group}" + step)))
                .toList();
        return new Write(List.of(), steps, false);
    }

    private JobInfo run(Call<JobInfo> start) {
        JobCalls.ShowJob show = new JobCalls.ShowJob(cluster.call(start).job());
        cluster.eventually("the job's end", () -> cluster.call(show).state() != JobState.RUNNING);
        return cluster.call(show);
    }

    /** Returns the file's bytes from before. */
    private byte[] damage() throws IOException {
        cluster.runFor(UNTIL_FLUSHED);
        return damageAtOnce();
    }

    private byte[] damageAtOnce() throws IOException {
        byte[] sound = Files.readAllBytes(saved.largestFile(1));
        saved.damageValue(1, value);
        return sound;
    }
}
