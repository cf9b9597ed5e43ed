package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.Write;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster that is closed, or a standby, answers no client's read or write of any time, and says what it is. */
class ShutClusterTest extends ClusterFixture {
    private final TestCluster other = anotherCluster("b", 1);

    @Test
    void aFormerSourceShowsNothingOfItsPast() {
        follow();
        long before = cluster.await(cluster.client::now);
        assertThat(answers(cluster, readsAsOf(before))).isNotEmpty().noneMatch(Response.Failure.class::isInstance);

        new SwitchoverCommand(simulator).run(cluster, other);

        assertThat(answers(cluster, readsAsOf(before))).isNotEmpty().allMatch(FailureKind.CLUSTER_CLOSED::matches);
    }

    @Test
    void norWhileItIsPausedForTheWayBack() {
        follow();
        long before = cluster.await(cluster.client::now);
        new SwitchoverCommand(simulator).run(cluster, other);
        SimProcess command = simulator.newMachine("desk").start();
        SwitchoverCommand.start(command, other, cluster, step -> {
            if (step == Switchover.Step.PAUSING) {
                command.kill();
            }
        });
        simulator.await("the cut", Duration.ofMinutes(1), () -> !command.isAlive());

        assertThat(answers(cluster, readsAsOf(before))).isNotEmpty().allMatch(FailureKind.CLUSTER_PAUSED::matches);
        assertHasNoFeed(cluster, before);
    }

    @Test
    void aStandbyShowsNothingOfWhatItHeldBefore() {
        other.load(2, 10);
        long before = other.await(other.client::now);
        other.write(List.of(key(0), key(1)), -1);
        follow();
        pass(1);

        assertThat(answers(other, readsAsOf(before))).isNotEmpty().allMatch(Response.Failure.class::isInstance);
        assertHasNoFeed(other, before);
    }

    @Test
    void aRetriedTransactionStillGetsWhatItFoundInOtherRanges() {
        follow();
        List<Key> keys = List.of(Key.of("a"), key(15), key(25), key(35));
        IntStream.range(0, keys.size()).forEach(n -> cluster.call(new Admin.MoveLease(keys.get(n), n % 3 + 1)));
        long now = cluster.await(cluster.client::now);
        Request attempt = attempt(now, keys.stream().<Step>map(Step.Read::new).toList());
        AsyncClient raw = cluster.newClient(options -> options);
        List<StepResult> found = ((Response.Written) cluster.await(() -> raw.send(attempt))).results();

        new SwitchoverCommand(simulator).run(cluster, other);

        assertThat(((Response.Written) cluster.await(() -> raw.send(attempt))).results())
                .usingRecursiveComparison()
                .isEqualTo(found);
    }

    @Test
    void theFenceGoesPastMoreDeadRangesThanItTriesAtOnce() {
        List<TestNode> left = failOverFromHalfDeadSource(1100);

        pass(15);
        Request write = attempt(cluster.nodes.getFirst().ranges().now(), List.of(Step.put(Key.of("z"), new byte[1])));
        assertThat(answers(left, List.of(write))).isNotEmpty().allMatch(FailureKind.CLUSTER_CLOSED::matches);
        pass(30);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("has yet to close 110"));
    }

    @Test
    void aRangeThatComesBackServesNobodyBeforeTheFenceReachesIt() {
        List<TestNode> left = failOverFromHalfDeadSource(1);
        pass(15);
        cluster.nodes.stream().filter(node -> !left.contains(node)).forEach(TestNode::start);
        List<Response> answers = new ArrayList<>();
        Request get = new Request.Get(List.of(key(0)), Request.LATEST);
        for (TestNode node : cluster.nodes) {
            node.process().newLoop("reader").repeat(Duration.ofMillis(5), () -> {
                if (node.ranges() != null) {
                    node.ranges().serve(get, answers::add);
                }
            });
        }

        pass(15);
        assertThat(answers.stream().filter(Response.Values.class::isInstance).count())
                .isZero();
        assertThat(answers.stream().filter(FailureKind.CLUSTER_CLOSED::matches).count())
                .isPositive();
    }

    @Test
    void statusAndEveryNodeNameTheRole() {
        JobInfo job = follow();
        assertRole(cluster, "serving");
        assertRole(other, "standby");
        assertThat(other.status().role().note()).contains("job promote " + job.job());
        assertThat(other.status().role().lagSeconds()).isPositive();

        other.completed(other.call(new JobCalls.PromoteJob(job.job(), true)));
        assertRole(other, "serving");
        other.call(new RecoveryCalls.DeclareSuccessor(false));
        pass(12);
        assertRole(cluster, "closed");

        TestCluster third =
                new TestCluster(simulator, "c", 1, _ -> destination, Duration.ZERO, new Admin.InitForRestore());
        assertRole(third, "gated");
        third.set("restore.rate", "1KiB");
        third.call(new JobCalls.RestoreCluster(1, TestCluster.URI, null, JobCalls.NEWEST, null, false));
        assertRole(third, "restoring");
    }

    private JobInfo follow() {
        cluster.splitEvery(40, 10);
        cluster.load(40, 1000);
        cluster.completed(cluster.startFull());
        return other.untilWaitingFor(other.startStandby(), "next backup");
    }

    /** The ranges from the first key on lose their majority, and those from "y" on keep it. Gives the nodes that are left. */
    private List<TestNode> failOverFromHalfDeadSource(int deadRanges) {
        cluster = anotherCluster("five", 5);
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.SplitRanges(List.of(key(0), Key.of("y"))));
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        place(key(0), List.of(3, 4, 5));
        place(Key.of("y"), List.of(1, 2, 3));
        place(Key.EMPTY, List.of(1, 2, 3));
        cluster.load(1, 10);
        cluster.completed(cluster.startFull());
        if (deadRanges > 1) {
            cluster.splitEvery(deadRanges, 1);
        }
        FailoverFixture.promote(other, other.startStandby());
        List<TestNode> left =
                cluster.nodes.stream().filter(node -> node.id() <= 3).toList();
        cluster.nodes.stream().filter(node -> !left.contains(node)).forEach(TestNode::cutPower);
        pass(5);
        other.call(new RecoveryCalls.DeclareSuccessor(false));
        return left;
    }

    private void place(Key key, List<Integer> ids) {
        cluster.until(
                () -> {
                    ids.forEach(id -> cluster.call(new Admin.MoveLease(key, id)));
                    return new Admin.ListRanges(key);
                },
                list -> list.ranges().getFirst().replicas().equals(ids));
    }

    private void assertRole(TestCluster of, String name) {
        pass(1);
        assertThat(of.status().role().name()).isEqualTo(name);
        for (TestNode node : of.nodes) {
            FindSuccessor.Reply notice =
                    of.await(() -> of.client.call(node.address(), new FindSuccessor(), Duration.ofSeconds(1)));
            assertThat(notice.role()).isEqualTo(name.equals("serving") ? null : name);
        }
    }

    private static void assertHasNoFeed(TestCluster of, long from) {
        AsyncClient client = of.newClient(options -> options);
        ReadChanges call = new ReadChanges(Span.ALL, from - 1_000_000_000, null, 10, false);
        assertThatThrownBy(() -> of.await(() -> client.call(call, Duration.ofSeconds(2))))
                .hasMessageContaining("has no feed");
    }

    private static List<Request> readsAsOf(long time) {
        return List.of(
                new Request.Get(List.of(key(0)), time),
                new Request.Get(List.of(key(0), key(1)), time, true),
                Request.Scan.of(Span.ALL, time, 10, Direction.FORWARD),
                Request.Scan.of(Span.ALL, time, 10, Direction.REVERSE),
                Request.Scan.versionsOf(key(0), 0, time, 10),
                Request.Scan.anyChange(Span.ALL, time - 1_000_000, time));
    }

    private static Request attempt(long now, List<Step> steps) {
        return new Request.Attempt(1, 1, 1, now, 0, new long[0], new Write(List.of(), steps, false));
    }

    private List<Response> answers(TestCluster of, List<Request> requests) {
        return answers(of.nodes, requests);
    }

    /** The leaders'. It asks each node itself, since a client would move on or hold its requests back. */
    private List<Response> answers(List<TestNode> nodes, List<Request> requests) {
        List<Response> answers = new ArrayList<>();
        nodes.forEach(node -> node.process()
                .newLoop("reader")
                .execute(() -> requests.forEach(request -> node.ranges().serve(request, answers::add))));
        simulator.await("the answers", Duration.ofSeconds(10), () -> answers.size() == nodes.size() * requests.size());
        return answers.stream()
                .filter(answer -> !(answer instanceof Response.Redirect))
                .toList();
    }
}
