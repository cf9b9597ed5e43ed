package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.archive.History;
import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.ImportedFile;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RowFormat;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.work.Totals;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nodes' half of an import. Its keys lie between live ones with which they share every prefix. */
class ImportTest extends ClusterFixture {
    private static final long CHECKSUM = 7;
    private static final int BATCH_ROWS = 40;
    private static final Span SPAN = new Span(key(95), key(304).next());

    private final List<Version> rows = IntStream.rangeClosed(95, 304)
            .mapToObj(n -> new Version(key(n), 0, ("value " + n).repeat(30).getBytes(UTF_8)))
            .toList();
    private final SimProcess command = simulator.newMachine("command").start();
    private final RpcCaller caller = new RpcCaller(command, command.newLoop("command"), Self.OPERATOR);
    private List<Version> before;
    private List<Version> after;

    @BeforeEach
    void writeNeighbours() {
        cluster.splitEvery(300, 100);
        cluster.write(List.of(key(94), SPAN.end(), key(305)), 10);
        before = cluster.contents();
        after = Stream.concat(before.stream(), rows.stream())
                .sorted(Comparator.comparing(Version::key))
                .toList();
    }

    @Test
    void itsKeysAppearAllAtOnceAlthoughEveryNodeLosesPower() {
        JobInfo job = start();
        sendOneBatch(job);
        long done = cluster.show(job).doneBytes();
        assertThatThrownBy(() -> cluster.await(() -> cluster.client.get(key(95))))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING);

        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);
        pass(90);

        assertThat(cluster.show(job).waitingFor()).contains("run `stillframe import` with the same file again");
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("an import"));
        assertThat(start().doneBytes()).isPositive().isEqualTo(done);
        assertThat(finish(job).keys()).isEqualTo(rows.size());
        assertThat(cluster.contents()).isEqualTo(after);
    }

    @Test
    void backupsAndAStandbyHoldNoneOfItOrAll() {
        cluster.completed(cluster.startFull());
        JobInfo job = start();
        sendOneBatch(job);
        long incremental = cluster.completed(cluster.startIncremental()).asOf();
        TestCluster early = anotherCluster("b", 1);
        TestCluster late = anotherCluster("c", 1);
        JobInfo following = late.untilWaitingFor(late.startStandby(), "next backup");
        early.completed(early.call(new JobCalls.PromoteJob(early.startStandby().job(), false)));
        sendOneBatch(job);
        long full = cluster.completed(cluster.startFull()).asOf();
        finish(job);
        cluster.completed(cluster.startIncremental());
        late.completed(late.call(new JobCalls.PromoteJob(following.job(), false)));

        assertThat(savedAt(incremental)).isEqualTo(before);
        assertThat(savedAt(full)).isEqualTo(before);
        assertThat(early.contents()).isEqualTo(before);
        assertThat(savedAt(null)).isEqualTo(after);
        assertThat(late.contents()).isEqualTo(after);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aCancelledOneLeavesNothingAndTakesNoLateBatch() {
        JobInfo job = start();
        sendOneBatch(job);
        Span span = missing(job).getLast();
        long late = stage(job, span);

        assertThat(cluster.ended(cluster.call(new JobCalls.CancelJob(job.job())))
                        .state())
                .isEqualTo(JobState.CANCELLED);
        assertThatThrownBy(() -> load(late, span)).isInstanceOf(StillframeException.class);

        assertThat(cluster.contents()).isEqualTo(before);
        finish(start());
        assertThat(cluster.contents()).isEqualTo(after);
    }

    @Test
    void itsKeysOpenAgainIfItsCommandStaysAway() {
        JobInfo job = start();
        sendOneBatch(job);
        pass(3500);
        assertThat(cluster.show(job).state()).isEqualTo(JobState.RUNNING);

        assertThat(cluster.ended(job).error()).contains("silent for an hour");
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void rowsThatAreSentTwiceCountOnce() {
        JobInfo job = start();
        sendOneBatch(job);
        Span overlapping = SPAN.withEnd(key(150));
        load(stage(job, overlapping), overlapping);

        assertThat(finish(job).versions()).isEqualTo(rows.size());
        assertThat(cluster.contents()).isEqualTo(after);
    }

    @Test
    void aRowThatIsSentTwiceComesOnceInAFeed() {
        long from = cluster.await(cluster.client::now);
        JobInfo job = start();
        sendOneBatch(job);
        Span overlapping = SPAN.withEnd(key(150));
        load(stage(job, overlapping), overlapping);
        finish(job);

        Span row = new Span(key(95), key(96));
        List<Version> versions = cluster.await(() -> cluster.client.changes(row, from, 10, Duration.ofSeconds(10)))
                .versions();

        assertThat(versions).hasSize(1);
    }

    @Test
    void itIsUndoneIfRowsAreLeftOut() {
        JobInfo job = start();
        sendOneBatch(job);
        Span rest = SPAN.withStart(key(100));
        load(stage(job, rest.withEnd(key(300))), rest);

        assertThat(cluster.ended(job).error()).contains("the file has 210 keys, but 205 arrived");
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void itTakesNoRowsWhilePausedAndNoneOfAnotherFile() {
        JobInfo job = start();
        sendOneBatch(job);
        assertThatThrownBy(() -> ask(new ImportCalls.OpenBatch(new ImportCalls.Ticket(job.job(), 8))))
                .hasMessageContaining("takes no rows");
        assertThatThrownBy(() -> start(8)).hasMessageContaining("job " + job.job() + " is importing");

        cluster.call(new JobCalls.PauseJob(job.job()));
        assertThatThrownBy(() -> stage(job, SPAN)).hasMessageContaining("takes no rows");
        cluster.call(new JobCalls.ResumeJob(job.job()));
        finish(job);
    }

    @Test
    void batchesThatADeadCommandLeftGiveTheirMemoryBack() {
        JobInfo job = start();
        sendOneBatch(job);
        assertThatThrownBy(() -> IntStream.range(0, 100).forEach(_ -> stage(job, SPAN)))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.OVERLOADED);
        pass(10);

        finish(job);
    }

    @Test
    void aLiveKeyAmongItsOwnRefusesIt() {
        cluster.write(List.of(key(200).next()), 1);
        List<Version> live = cluster.contents();
        // A lease that is changing hands sets the check back. The start is then answered first, and the job fails
        // later.
        cluster.set("placement.balance", "off");
        pass(5);

        assertThatThrownBy(this::start).hasMessageContaining("live keys between the file's least and greatest");
        assertThat(cluster.contents()).isEqualTo(live);
    }

    @Test
    void continuousBackupOfOtherKeysGoesOnAfterIt() {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        pass(15);
        cluster.set("export.rate", "1KiB");
        JobInfo job = start();
        sendOneBatch(job);
        assertThat(isAWriteSavedWithinTenSeconds()).isTrue();

        finish(job);
        pass(3);

        assertThat(isAWriteSavedWithinTenSeconds()).isTrue();
        assertThat(savedAt(archive.list().getLast().asOf())).isEqualTo(cluster.contents());
    }

    private boolean isAWriteSavedWithinTenSeconds() {
        long written = cluster.await(() -> cluster.client.put(key(0), new byte[1]));
        pass(10);
        return archive.list().stream().anyMatch(backup -> backup.asOf() >= written);
    }

    private List<Version> savedAt(Long time) {
        return Acknowledged.withoutTimestamps(History.restore(archive, time));
    }

    @Test
    void aHugeImportIsCutIntoRangesOfTheSizeThatItsDataCallsFor() {
        long bytes = 40_000_000_000_000L;
        ImportedFile file = new ImportedFile(CHECKSUM, rows.size(), bytes, 0, List.of());

        missing(cluster.call(new ImportCalls.StartImport(cluster.newRequestId(), SPAN, file)));

        String size = cluster.call(new Admin.ListSettings()).settings().stream()
                .filter(setting -> setting.name().equals("range.auto-size"))
                .findFirst()
                .orElseThrow()
                .value();
        KnownIssue.expectedToFail("512MiB", () -> assertThat(size).isEqualTo("4096MiB"));
    }

    private JobInfo start() {
        return start(CHECKSUM);
    }

    private JobInfo start(long checksum) {
        ImportedFile file =
                new ImportedFile(checksum, rows.size(), Totals.of(rows, 0).logicalBytes(), 0, List.of());
        return cluster.call(new ImportCalls.StartImport(cluster.newRequestId(), SPAN, file));
    }

    private JobInfo finish(JobInfo job) {
        while (cluster.show(job).versions() < rows.size()) {
            sendOneBatch(job);
        }
        return cluster.completed(job);
    }

    private List<Span> missing(JobInfo job) {
        return cluster.until(
                        () -> new ImportCalls.ListMissingRows(ticketOf(job)),
                        missing -> !missing.spans().isEmpty())
                .spans();
    }

    private void sendOneBatch(JobInfo job) {
        Span first = missing(job).getFirst();
        Span span = rows.stream()
                .map(Version::key)
                .filter(first::contains)
                .skip(BATCH_ROWS)
                .findFirst()
                .map(first::withEnd)
                .orElse(first);
        load(stage(job, span), span);
    }

    private long stage(JobInfo job, Span span) {
        long batch = ask(new ImportCalls.OpenBatch(ticketOf(job))).batch();
        ByteWriter out = new ByteWriter(1024);
        rows.stream()
                .filter(row -> span.contains(row.key()))
                .forEach(row -> RowFormat.write(out, row.key().bytes(), row.value(), row.expires()));
        ask(new ImportCalls.SendRows(batch, ByteBuffer.wrap(out.toBytes())));
        return batch;
    }

    private void load(long batch, Span span) {
        if (!ask(new ImportCalls.LoadBatch(batch, span)).done()) {
            load(batch, span);
        }
    }

    private <R> R ask(Call<R> call) {
        return cluster.await(() -> caller.call(cluster.nodes.getFirst().address(), call, Duration.ofMinutes(1)));
    }

    private static ImportCalls.Ticket ticketOf(JobInfo job) {
        return new ImportCalls.Ticket(job.job(), CHECKSUM);
    }
}
