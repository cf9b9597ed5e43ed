package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.RepairPort.Saved;
import io.stillframe.range.RepairPort.Site;
import io.stillframe.range.peer.PeerMessage;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A repair on node 3 makes a new range from "m" on, and must lose nothing that the old replica there has logged. */
class RepairLogTest {
    private static final long RANGE = 2;
    private static final RangeDescriptor HEIR =
            new RangeDescriptor(100, 1_000_000, Span.ALL.withStart(Key.of("m")), List.of(3), List.of(), false);

    private final TestCluster cluster = new TestCluster();
    private final RepairPort repairs = cluster.node(3).ranges.repairs();

    @Test
    void aSurvivorKeepsWhatItAcknowledgedForTheHalfThatLives() {
        found(acknowledgeBehindASplit());

        assertThatTheWriteOutlivesItsLeader();
    }

    @Test
    void itKeepsThatThroughARestart() {
        found(acknowledgeBehindASplit());
        cluster.restart(3);
        cluster.run(5000);

        assertThatTheWriteOutlivesItsLeader();
    }

    @Test
    void aReplicaInTheWayOfAnEmptySiteKeepsWhatItAcknowledged() {
        loseData(acknowledgeBehindASplit());

        found(cluster.await(repairs.buildAnew(List.of(HEIR))));

        assertThatTheWriteOutlivesItsLeader();
    }

    @Test
    void aRetiredReplicaKeepsWhatItAcknowledged() {
        RangeDescriptor whole = cluster.descriptor("a");
        loseData(acknowledgeBehindASplit());

        repairs.retire(whole, HEIR.span().start());
        cluster.run(5000);

        assertThatTheWriteOutlivesItsLeader();
    }

    @Test
    void aTailOfSmallEntriesThatWriteLargeVersionsCountsToItsEnd() {
        cluster.put("n", "x".repeat(500_000));
        cluster.run(100);
        cluster.lose((_, message) -> message instanceof PeerMessage.ForRaft(long _, RaftMessage.Appended _));
        for (int i = 0; i < 80; i++) {
            cluster.send(cluster.node(1), cluster.attempt(new Step.Append(Key.of("n"), new byte[] {'y'})));
        }
        cluster.send(cluster.node(1), cluster.attempt(Step.put(Key.of("z"), new byte[] {'v'})));
        cluster.run(100);
        cluster.cutOff(1);
        cluster.cutOff(2);

        found(buildOnSurvivor());

        assertThat(cluster.get("n").length()).isEqualTo(500_080);
        assertThat(cluster.get("z")).isEqualTo("v");
    }

    @Test
    void theHollowRestOfASurvivorGivesWayToASecondRepairAndTakesNoKeyOfTheFirstWithIt() {
        cluster.put("a", "old");
        cluster.put("n", "kept");
        cluster.run(100);
        cluster.cutOff(1);
        cluster.cutOff(2);
        found(buildOnSurvivor());
        RangeDescriptor left =
                new RangeDescriptor(101, 2_000_000, Span.ALL.withEnd(Key.of("m")), List.of(3), List.of(), false);

        assertThat(cluster.await(repairs.examine(List.of(left.span()), List.of()))
                        .remnants())
                .singleElement()
                .matches(rest -> rest.range().span().equals(left.span()) && !rest.sound() && !rest.mayLead());
        assertThat(cluster.await(repairs.buildOn(RANGE, List.of(left)))).isEmpty();
        found(cluster.await(repairs.buildAnew(List.of(left))));
        cluster.put("b", "new");
        cluster.restart(3);

        assertThat(Stream.of("a", "b", "n").map(cluster::get)).containsExactly(null, "new", "kept");
    }

    /** Node 3 logs a split and a write to the left half, and applies neither. Only the leader has that write too. */
    private Site acknowledgeBehindASplit() {
        cluster.run(100);
        Site site = buildOnSurvivor();
        cluster.change("a", cluster.splitAt("m"));
        cluster.run(3000);
        cluster.lose((to, message) -> message instanceof PeerMessage.CopyOffer || (to == 2 && hasEntries(message)));
        cluster.put("a", "acknowledged");
        return site;
    }

    private Site buildOnSurvivor() {
        return cluster.await(repairs.buildOn(RANGE, List.of(HEIR))).orElseThrow();
    }

    private void found(Site site) {
        cluster.await(site.found(Saved.NOTHING, RepairPort.Past.NONE));
    }

    private void loseData(Site site) {
        site.abandon();
        cluster.node(3).ranges.discardData(RANGE);
        cluster.run(100);
    }

    /** The leader is lost in the middle of a copy to node 3. */
    private void assertThatTheWriteOutlivesItsLeader() {
        cluster.lose((to, message) -> message instanceof PeerMessage.CopyStep || (to == 2 && hasEntries(message)));
        cluster.send(cluster.node(1), cluster.attempt(Step.delete(Key.of("b"))));
        cluster.run(5000);
        cluster.cutOff(1);
        cluster.run(10);
        cluster.lose((_, _) -> false);
        cluster.run(10_000);
        cluster.heal();

        assertThat(cluster.get("a")).isEqualTo("acknowledged");
    }

    private static boolean hasEntries(PeerMessage message) {
        return message instanceof PeerMessage.ForRaft(long _, RaftMessage.Append append)
                && !append.entries().isEmpty();
    }
}
