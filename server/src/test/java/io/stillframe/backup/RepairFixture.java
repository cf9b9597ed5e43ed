package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A simulated cluster with keys, and the steps of losing nodes and repairing it. */
abstract class RepairFixture {

    static final int KEYS = 120;
    static final String URI = TestCluster.URI;

    final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    final MemoryDestination destination = new MemoryDestination();
    final Archive archive = new Archive(destination.withoutFaults(), null);
    TestCluster cluster;
    List<Integer> lost;

    SimMachine machine(int id) {
        return node(id).process().machine();
    }

    /** With seven nodes, the first key is on the last three. */
    void form(int nodes) {
        cluster = new TestCluster(simulator, "a", nodes, destination);
        cluster.set("placement.balance", "off");
        cluster.splitEvery(KEYS, 20);
        if (nodes == 7) {
            place(key(0), 5, 6, 7);
        }
        cluster.load(KEYS, 100);
        pass(2);
    }

    void place(Key key, Integer... ids) {
        cluster.until(
                () -> {
                    Stream.of(ids).forEach(id -> cluster.call(new Admin.MoveLease(key, id)));
                    return new Admin.ListRanges(key);
                },
                list -> list.ranges().getFirst().replicas().equals(List.of(ids)));
    }

    TestNode node(int id) {
        return cluster.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }

    void destroy(Integer... ids) {
        lost = List.of(ids);
        lost.forEach(id -> node(id).cutPower());
    }

    RepairRanges usual() {
        return new RepairRanges(lost, null, null, false, false, true, false);
    }

    RepairReport repair(RepairRanges request) {
        return cluster.until(() -> request, report -> report.waitingFor() == null);
    }

    static RepairedSpan spanOfFirstKey(RepairReport report) {
        return report.spans().stream()
                .filter(span -> span.span().contains(key(0)))
                .findFirst()
                .orElseThrow();
    }

    void schedule() {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, URI, null, "0 0 29 2 *", "0 30 * * * *", 0, false, true, Pace.USUAL, false));
        awaitRound();
    }

    void awaitRound() {
        long now = cluster.await(cluster.client::now);
        cluster.until(
                Admin.GetStatus::new,
                _ -> archive.list().stream().anyMatch(backup -> RoundId.isRound(backup.id()) && backup.asOf() >= now));
    }

    List<Version> saved() {
        List<Version> rows = new ArrayList<>();
        archive.liveKeys(archive.chain(null), Span.ALL).forEachRemaining(rows::add);
        return Acknowledged.withoutTimestamps(rows);
    }

    void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }
}
