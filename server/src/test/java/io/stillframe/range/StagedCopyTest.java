package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.RepairPort.Saved;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.state.LogCommand;
import io.stillframe.wal.WalOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 3 has been away for longer than the log reaches, so it gets a copy over keys that it still has. */
class StagedCopyTest {
    private static final long RANGE = 2;
    private static final String LAST_KEYS = "the keys of the last replica";

    enum Missed {
        WRITES,
        SPLIT,
        MERGE
    }

    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @EnumSource
    void theOldKeysOutliveTheSenderOfAnUnfinishedCopy(Missed missed) {
        fallBehind(missed);
        AtomicBoolean nearlyDone = new AtomicBoolean();
        cluster.heal();
        cluster.lose((_, message) -> {
            boolean last = message instanceof PeerMessage.CopyPart part && part.last();
            nearlyDone.compareAndSet(false, last);
            return last;
        });
        cluster.await("the last part", nearlyDone::get);
        cluster.cutOff(1);
        cluster.cutOff(2);
        cluster.run(5000);

        RepairPort repairs = cluster.node(3).ranges.repairs();
        RangeDescriptor heir =
                new RangeDescriptor(100, 1_000_000, Span.ALL.withEnd(Key.of("m")), List.of(3), List.of(), false);
        assertThat(cluster.node(3).store.latest(Key.of("z")).isLive()).isTrue();
        RepairPort.Site site =
                cluster.await(repairs.buildOn(RANGE, List.of(heir))).orElseThrow();
        cluster.await(site.found(Saved.NOTHING, RepairPort.Past.NONE));

        assertThat(Stream.of("a", "gone").map(cluster::get)).containsExactly("old", "old");
    }

    @ParameterizedTest
    @EnumSource
    void aFinishedCopyLeavesNothingOfThem(Missed missed) {
        fallBehind(missed);

        cluster.heal();
        cluster.run(10_000);

        assertThatNode3HasCaughtUp();
    }

    @Test
    void rowsThatComeInSeveralPartsWaitOnTheDisk() {
        Stream.of(1, 2).forEach(id -> cluster.node(id).storeDisk.useLargeSegments());
        fallBehind(Missed.WRITES);
        for (int i = 0; i < 3000; i++) {
            cluster.put("n" + i, "v");
        }
        cluster.run(3000);
        List<PeerMessage.CopyPart> parts = new ArrayList<>();
        cluster.heal();
        cluster.lose((_, message) -> message instanceof PeerMessage.CopyPart part && !parts.add(part));
        cluster.run(10_000);

        assertThat(parts).anyMatch(part -> !part.last());
        assertThatNode3HasCaughtUp();
        assertThat(IntStream.range(0, 3000))
                .allMatch(i -> cluster.node(3).store.latest(Key.of("n" + i)).isLive());
    }

    @Test
    void aDiskWithoutRoomForBothStillGetsItsCopy() {
        fallBehind(Missed.WRITES);
        TestNode small = cluster.node(3);
        cluster.heal();
        cluster.lose((_, message) -> {
            if (message instanceof PeerMessage.OfCopy step) {
                boolean hasBoth = step instanceof PeerMessage.CopyPart
                        && small.store.latest(Key.of("gone")).isLive()
                        && !small.store.latest(Key.of("b")).isLive();
                small.ranges.setDiskSpace(hasBoth ? 0 : 1L << 40, hasBoth);
            }
            return false;
        });
        cluster.run(20_000);

        assertThatNode3HasCaughtUp();
    }

    @Test
    void theOldKeysOutliveTheSenderOnADiskWithoutRoomForBoth() {
        Stream.of(1, 2).forEach(id -> cluster.node(id).storeDisk.useLargeSegments());
        fallBehind(Missed.WRITES);
        IntStream.range(0, 3000).forEach(i -> cluster.put("n" + i, "v"));
        cluster.run(3000);
        TestNode small = cluster.node(3);
        cluster.heal();
        cluster.lose((_, message) -> {
            boolean isLast = message instanceof PeerMessage.CopyPart part && part.last();
            boolean hasOldKeys = small.store.latest(Key.of("gone")).isLive();
            if (message instanceof PeerMessage.OfCopy) {
                boolean hasBoth = hasOldKeys && isLast;
                small.ranges.setDiskSpace(hasBoth ? 0 : 1L << 40, hasBoth);
            }
            return !hasOldKeys && isLast;
        });
        cluster.run(20_000);

        KnownIssue.expectedToFail(LAST_KEYS, this::assertThatNode3AloneHasTheKeys);
    }

    @Test
    void theOldKeysOutliveTheSenderWhenTheOtherHalfOfASplitNeedsTheNode() {
        BiPredicate<Integer, PeerMessage> rightHalfToNode2 = (to, message) ->
                to == 2 && message instanceof PeerMessage.ForRaft(long range, RaftMessage _) && range > RANGE;
        cluster.lose(rightHalfToNode2);
        fallBehind(Missed.SPLIT);
        cluster.heal();
        cluster.lose(rightHalfToNode2.or((_, message) -> message instanceof PeerMessage.CopyPart));
        cluster.run(60_000);

        KnownIssue.expectedToFail(LAST_KEYS, this::assertThatNode3AloneHasTheKeys);
    }

    private void assertThatNode3AloneHasTheKeys() {
        cluster.cutOff(1);
        cluster.cutOff(2);
        cluster.run(5000);
        assertThat(Stream.of("a", "z"))
                .as(LAST_KEYS)
                .allMatch(key -> cluster.node(3).store.latest(Key.of(key)).isLive());
    }

    private void assertThatNode3HasCaughtUp() {
        for (String key : List.of("a", "b", "gone", "z")) {
            assertThat(cluster.node(3).store.latest(Key.of(key)))
                    .isEqualTo(cluster.node(1).store.latest(Key.of(key)));
        }
        cluster.moveLease("a", 3);
        cluster.moveLease("z", 3);
        assertThat(Stream.of("a", "gone", "z").map(cluster::get)).containsExactly("new", null, "old");
    }

    private void fallBehind(Missed missed) {
        for (int id = 1; id <= 2; id++) {
            cluster.node(id).logOptions = new WalOptions(128 << 10, 16 << 10, 32 << 10, 1 << 20);
            cluster.restart(id);
        }
        Stream.of("a", "gone", "z").forEach(key -> cluster.put(key, "old"));
        if (missed == Missed.MERGE) {
            cluster.change("a", cluster.splitAt("m"));
        }
        cluster.run(5000);
        if (missed == Missed.MERGE) {
            // A merge needs every replica until its last entry.
            cluster.lose((to, message) -> to == 3 && hasMerge(message));
            cluster.change("a", new RangeChange.Merge(Key.of("m")));
        }
        cluster.cutOff(3);
        if (missed == Missed.SPLIT) {
            cluster.change("a", cluster.splitAt("m"));
        }
        cluster.put("a", "new");
        cluster.ask(cluster.attempt(Step.delete(Key.of("gone"))));
        for (int i = 0; i < 20; i++) {
            cluster.put("b", "x".repeat(32 << 10));
            cluster.run(1500);
            cluster.node(1).store.flush();
            cluster.node(2).store.flush();
            cluster.restart(1 + i % 2);
        }
    }

    private static boolean hasMerge(PeerMessage message) {
        return message instanceof PeerMessage.ForRaft(long _, RaftMessage.Append append)
                && append.entries().stream()
                        .anyMatch(entry -> entry.kind() == Entry.Kind.CONTROL
                                && LogCommand.decode(entry.payload()) instanceof LogCommand.Merge);
    }
}
