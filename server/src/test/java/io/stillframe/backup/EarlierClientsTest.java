package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Origin;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.RpcConnection;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Java client uses only its own history, or the one that took its place. */
class EarlierClientsTest extends ClusterFixture {
    private final AsyncClient client = cluster.newClient(options -> options);
    private TestCluster standby;

    @Test
    void aStandbyThatIsCancelledAfterTheCommitStaysClosedAndTheClientComesBack() {
        JobInfo job = follow(false);
        cutOffAfterTheCommit();
        assertIsRefused(client);

        standby.ended(standby.call(new JobCalls.CancelJob(job.job())));
        assertIsRefused(client);
        assertThat(answerToAClientOf080(standby)).isInstanceOf(Response.Failure.class);
        assertThat(standby.status().role().name()).isEqualTo("erased");
        assertThatThrownBy(() -> standby.call(new RecoveryCalls.Reopen())).hasMessageContaining("erased");

        cluster.call(new RecoveryCalls.Reopen());
        pass(5);
        assertIsServed(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItUseWhatIsRestoredThereNextBeforeThatIsDeclaredTheSuccessor(boolean gated) {
        JobInfo job = follow(gated);
        cluster.write(List.of(key(0)), 20);
        cutOffAfterTheCommit();
        assertIsRefused(client);
        standby.ended(standby.call(new JobCalls.CancelJob(job.job())));

        standby.completed(standby.startRestore(JobCalls.NEWEST, ""));
        assertIsRefused(client);
        assertIsServed(standby.newClient(options -> options));

        standby.call(new RecoveryCalls.DeclareSuccessor(false));
        assertIsServed(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFormerSourceThatIsPromotedForADrillServesOnlyNewClients(boolean restarts) {
        follow(false);
        long job = new SwitchoverCommand(simulator).run(cluster, standby).standbyJob();
        cluster.completed(cluster.call(new JobCalls.PromoteJob(job, true)));
        AsyncClient ofDrill = cluster.newClient(options -> options);
        assertIsServed(ofDrill);
        if (restarts) {
            cluster.nodes.forEach(TestNode::cutPower);
            cluster.nodes.forEach(TestNode::start);
            pass(15);
        }

        assertThatThrownBy(() -> cluster.await(() -> client.put(key(0), new byte[1])))
                .hasMessageContaining("declare-successor");
        assertThat(answerToAClientOf080(cluster)).isInstanceOf(Response.Failure.class);
        assertIsServed(ofDrill);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("declare-successor"));

        cluster.call(new RecoveryCalls.DeclareSuccessor(false));
        assertIsServed(client);
        assertIsServed(ofDrill);
        assertThat(answerToAClientOf080(cluster)).isInstanceOf(Response.Values.class);
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("declare-successor"));
        pass(12);
        assertThat(standby.status().role().name()).isEqualTo("closed");
    }

    @Test
    void soDoesOneThatIsRestoredFromItsOwnBackupsUntilItIsReopened() {
        follow(false);
        long ownBackup = archive.list().getFirst().asOf();
        long job = new SwitchoverCommand(simulator).run(cluster, standby).standbyJob();
        cluster.ended(cluster.call(new JobCalls.CancelJob(job)));

        cluster.completed(cluster.startRestore(ownBackup, ""));

        assertIsServed(cluster.newClient(options -> options));
        assertIsRefused(client);
        cluster.call(new RecoveryCalls.Reopen());
        pass(2);
        assertIsServed(client);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientThatFollowsRestoresNeverGoesBackToAFormerSuccessor(boolean thatIsOpen) {
        follow(false);
        List<Origin> moves = new CopyOnWriteArrayList<>();
        List<String> addresses = Stream.concat(cluster.nodes.stream(), standby.nodes.stream())
                .map(TestNode::address)
                .toList();
        String own = cluster.status().clusterId();
        AsyncClient follower = cluster.newClient(
                _ -> ClientOptions.of(addresses).withCluster(own).withFollowRestore(moves::add));
        assertIsServed(follower);
        long job = new SwitchoverCommand(simulator).run(cluster, standby).standbyJob();
        if (thatIsOpen) {
            standby.nodes.forEach(node -> node.destinations = _ -> new MemoryDestination());
            standby.nodes.forEach(node -> node.process().kill());
            standby.nodes.forEach(TestNode::start);
        }
        cluster.completed(cluster.call(new JobCalls.PromoteJob(job, true)));
        cluster.call(new RecoveryCalls.DeclareSuccessor(false));
        pass(12);
        assertThat(standby.status().role().name()).isEqualTo(thatIsOpen ? "serving" : "closed");
        if (thatIsOpen) {
            assertIsServed(follower);
            pass(1);
        }

        cluster.nodes.forEach(TestNode::cutPower);
        assertIsRefused(follower);
        assertThat(moves).isEmpty();
    }

    @Test
    void theWayBackNeedsNoDeclaration() {
        follow(false);
        new SwitchoverCommand(simulator).run(cluster, standby);
        SimProcess command = simulator.newMachine("desk").start();
        SwitchoverCommand.start(command, standby, cluster, step -> {
            if (step == Switchover.Step.SAVING) {
                command.kill();
            }
        });
        simulator.await("the cut", Duration.ofMinutes(1), () -> !command.isAlive());

        assertThat(answerToAClientOf080(cluster)).isInstanceOf(Response.Values.class);
    }

    private JobInfo follow(boolean gated) {
        cluster.load(10, 10);
        assertIsServed(client);
        cluster.completed(cluster.startFull());
        standby = new TestCluster(
                simulator,
                "b",
                1,
                _ -> destination,
                Duration.ZERO,
                gated ? new Admin.InitForRestore() : new Admin.Init());
        JobInfo job = gated
                ? standby.call(new JobCalls.RestoreCluster(100, URI, null, JobCalls.NEWEST, null, true))
                : standby.startStandby();
        return standby.untilWaitingFor(job, "next backup");
    }

    private void cutOffAfterTheCommit() {
        SimProcess command = simulator.newMachine("desk").start();
        SwitchoverCommand.start(command, cluster, standby, step -> {
            if (step == Switchover.Step.OPENING) {
                command.kill();
            }
        });
        simulator.await("the cut", Duration.ofMinutes(1), () -> !command.isAlive());
        pass(10);
    }

    private void assertIsServed(AsyncClient some) {
        assertThat(cluster.await(() -> some.get(key(0))).isLive()).isTrue();
    }

    private void assertIsRefused(AsyncClient some) {
        assertThatThrownBy(() -> cluster.await(() -> some.get(key(0)))).isInstanceOf(StillframeException.class);
    }

    /** Such a client names no opening in its hello, and neither does a bare connection. */
    private Response answerToAClientOf080(TestCluster of) {
        SimProcess process = simulator.newMachine("old-client").start();
        Loop loop = process.newLoop("client");
        RpcCaller caller = new RpcCaller(process, loop, Self.CLIENT);
        List<Response> answers = new ArrayList<>();
        loop.repeat(Duration.ofMillis(50), () -> {
            for (TestNode node : of.nodes) {
                RpcConnection connection = caller.connection(node.address());
                connection.send(new Request.Get(List.of(key(0)), Request.LATEST), answer -> {
                    if (!(answer instanceof Response.Redirect)) {
                        answers.add(answer);
                    }
                });
            }
        });
        simulator.await("an answer", Duration.ofSeconds(10), () -> !answers.isEmpty());
        process.kill();
        return answers.getFirst();
    }
}
