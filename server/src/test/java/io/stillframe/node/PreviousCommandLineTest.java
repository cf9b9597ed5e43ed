package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.ImportedFile;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.rpc.FrameKind;
import io.stillframe.rpc.Frames;
import io.stillframe.rpc.Hello;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The command line of 0.6.0 cannot read a reply that names any kind of job but its own four. */
class PreviousCommandLineTest {
    private static final Hello HELLO = new Hello(Hello.PROTOCOL, new Hello.Support(2, 2), "", 0, 0, 0, false);

    private final TestCluster cluster = TestCluster.of(3);
    private final SimProcess commandLine = cluster.simulator.newMachine("old").start();

    @Test
    void itSeesAnImportAsARestore() {
        JobInfo started = cluster.call(
                new ImportCalls.StartImport(1, Span.ofPrefix(Key.of("a")), new ImportedFile(1, 1, 1, 1, List.of())));

        assertShown(started.job(), JobKind.IMPORT, JobKind.RESTORE);
    }

    @Test
    void itSeesAMergeAsAFull() {
        cluster.call(new ScheduleCalls.CreateMergingSchedule(
                new ScheduleCalls.CreateSchedule(1, "/backups", null, "*/20 * * * * *", "*/5 * * * * *", 0)));
        cluster.eventually("a merge", () -> !merges().isEmpty());

        assertShown(merges().getFirst().job(), JobKind.MERGE, JobKind.FULL);
    }

    private List<JobInfo> merges() {
        return cluster.call(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> job.kind() == JobKind.MERGE)
                .toList();
    }

    /** Through every node, since all but one forward the call. */
    private void assertShown(long job, JobKind toThisRelease, JobKind toPrevious) {
        for (TestNode node : cluster.nodes) {
            JobCalls.ShowJob show = new JobCalls.ShowJob(job);
            assertThat(cluster.result(cluster.send(node, show)).kind()).isEqualTo(toThisRelease);
            assertThat(callAsPrevious(node, show, JobInfo.class).kind()).isEqualTo(toPrevious);
            assertThat(callAsPrevious(node, new JobCalls.ListJobs(), JobCalls.JobList.class)
                            .jobs())
                    .filteredOn(listed -> listed.job() == job)
                    .extracting(JobInfo::kind)
                    .containsExactly(toPrevious);
        }
    }

    private <R> R callAsPrevious(TestNode node, Call<R> call, Class<R> type) {
        List<byte[]> frames = new ArrayList<>();
        Loop loop = commandLine.newLoop("call");
        Connection connection = commandLine.network().connect(node.address, loop, new Network.Receiver() {
            @Override
            public void onFrame(byte[] frame) {
                frames.add(frame);
            }

            @Override
            public void onClosed(String reason) {}
        });
        loop.execute(() -> {
            connection.send(HELLO.toFrame());
            connection.send(Frames.call(1, call));
        });
        cluster.eventually("a hello and a reply", () -> frames.size() == 2);

        ByteReader reply = new ByteReader(frames.getLast());
        assertThat(FrameKind.read(reply)).isEqualTo(FrameKind.REPLY);
        assertThat(reply.readVarint()).isEqualTo(1);
        long unusedClock = reply.readLong();
        return Json.fromBytes(reply.readBytes(), type);
    }
}
