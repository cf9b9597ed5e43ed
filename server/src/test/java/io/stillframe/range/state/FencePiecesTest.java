package io.stillframe.range.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.raft.Entry;
import io.stillframe.range.state.Fences.Fence;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FencePiecesTest {
    private static final int PIECES = 50_000;
    private static final long JOB = 9;
    private static final long STANDING = Long.MAX_VALUE;

    private final SimProcess process = new Simulator(1).newMachine("node").start();
    private final Store store = new MemoryDisk().open(process, process.newLoop("timers"));
    private final RangeStore ranges = new RangeStore(store);
    private long timestamp = 1_000_000;

    @Test
    void aLoadBehindAFenceInVeryManyPiecesIsTakenBack() {
        RangeState state = mergedFrom(PIECES);

        loadAndTakeBack(state);
        apply(state, new LogCommand.Unfence(-JOB, Span.ALL, timestamp));

        assertThat(store.latest(key(1)).isLive()).isFalse();
        assertThat(state.shape.fences().hide(Span.ALL, Request.LATEST, Request.NO_JOB))
                .isFalse();
        assertThat(ranges.recover().states().getFirst().shape.fences().all()).hasSizeLessThan(5);
    }

    /** Release 0.8.0 gave this hash. */
    @Test
    void aTakeBackHashesAsOnAReplicaThatJoinsNoPieces() {
        RangeState state = mergedFrom(20);

        loadAndTakeBack(state);

        assertThat(state.hash).isEqualTo(-4788919050966496604L);
    }

    @Test
    void liftedFencesAndTheClustersDoNotMultiplyWithSplitsAndMerges() {
        Fences whole = requireNonNull(Fences.gate(Span.ALL).raise(JOB, Span.ALL, 10));
        whole = requireNonNull(whole.lift(JOB, Span.ALL, 20));
        whole = requireNonNull(whole.lift(FenceToken.GATE, Span.ALL, 20));
        whole = requireNonNull(whole.raise(FenceToken.ofCluster(0, 1, true), Span.ALL, 30));

        Fences merged = Fences.NONE;
        for (int i = 0; i < 100; i++) {
            merged = merged.plus(whole.within(piece(i, 100)));
            assertThat(merged.all()).hasSizeLessThan(10);
        }

        for (long asOf : new long[] {Request.LATEST, 5, 15, 25, 35}) {
            assertThat(merged.refusalOf(key(50), asOf)).isEqualTo(whole.refusalOf(key(50), asOf));
        }
    }

    @Test
    void aStandbysFenceDoesNotGrowWithItsMerges() {
        RangeState left = RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), true));
        ranges.found(List.of(left));
        apply(left, new LogCommand.Fence(JOB, Span.ALL));
        long raisedAt = timestamp;
        List<RangeState> others = new ArrayList<>();
        for (int i = 100; i > 0; i--) {
            others.addFirst(apply(left, new LogCommand.Split(key(i), 2 + i, false), null));
        }

        int round = 0;
        for (RangeState right : others) {
            long token = FenceToken.ofRound(JOB, ++round);
            Stream.of(left, right).forEach(state -> apply(state, new LogCommand.Fence(token, state.shape.span())));
            apply(right, new LogCommand.TakeRole(new MergeRole.Frozen(2, left.shape.generation(), 0, 0)));
            apply(left, new LogCommand.Merge(right.shape.id(), right.applied.index(), true), right);
        }

        assertThat(left.shape.fences().all())
                .containsExactly(new Fence(FenceToken.ofRound(JOB, round), Span.ALL, raisedAt, STANDING));
    }

    @Test
    void aKeyIsReadableAfterVeryManyPeriodsInARow() {
        Fences fences = new Fences(IntStream.range(0, PIECES)
                .mapToObj(i -> new Fence(i + 1L, Span.ALL, PIECES - i, PIECES - i + 1L))
                .toList());

        assertThat(fences.nextReadable(key(0), 1)).isEqualTo(PIECES + 1);
    }

    @Test
    void scatteredFencesHideJustTheirOwnKeysAndTimes() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            List<Fence> pieces = IntStream.range(0, random.nextInt(60))
                    .mapToObj(_ -> new Fence(random.nextLong(1, 3), someSpan(random), random.nextLong(1, 4), 3))
                    .toList();
            Fences fences = new Fences(pieces);
            for (int i = 0; i < 100; i++) {
                Span span = someSpan(random);
                long asOf = random.nextLong(1, 4);
                List<Span> hidden = pieces.stream()
                        .filter(piece -> piece.hides(asOf, Request.NO_JOB))
                        .map(Fence::span)
                        .toList();
                assertThat(fences.hide(span, asOf, Request.NO_JOB))
                        .isEqualTo(hidden.stream().anyMatch(span::overlaps));
                assertThat(fences.hide(span.start(), asOf))
                        .isEqualTo(hidden.stream().anyMatch(one -> one.contains(span.start())));
            }
        }
    }

    private static Span someSpan(Random random) {
        int start = random.nextInt(100);
        int end = start + 1 + random.nextInt(random.nextInt(20) == 0 ? 100 : 4);
        return new Span(key(start), end >= 100 ? Key.EMPTY : key(end));
    }

    /** As it is stored once so many ranges behind one fence have merged. */
    private RangeState mergedFrom(int count) {
        RangeState state = RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), true));
        state.shape = state.shape.with(new Fences(IntStream.range(0, count)
                .mapToObj(i -> new Fence(JOB, piece(i, count), i < count / 2 ? 10 : 20, STANDING))
                .toList()));
        ranges.found(List.of(state));
        return state;
    }

    private void loadAndTakeBack(RangeState state) {
        apply(state, new LogCommand.Load(JOB, List.of(new Version(key(1), 0, new byte[1]))));
        assertThat(store.latest(key(1)).isLive()).isTrue();
        assertThat(state.shape.isWhollyFencedBy(JOB)).isTrue();
        apply(state, new LogCommand.Fence(-JOB, Span.ALL));
        apply(state, new LogCommand.TakeBack(-JOB, Span.ALL, 15));
    }

    private void apply(RangeState state, LogCommand command) {
        apply(state, command, null);
    }

    private RangeState apply(RangeState state, LogCommand command, RangeState absorbed) {
        Entry entry = new Entry(state.applied.index() + 1, 5, ++timestamp, command.kind(), command.encode());
        return ranges.apply(List.of(new ApplyTask(state, List.of(entry), absorbed, null, Map.of())))
                .getFirst()
                .born();
    }

    private static Span piece(int index, int count) {
        return new Span(index == 0 ? Key.EMPTY : key(index), index == count - 1 ? Key.EMPTY : key(index + 1));
    }

    private static Key key(int index) {
        return Key.of("%07d".formatted(index));
    }
}
