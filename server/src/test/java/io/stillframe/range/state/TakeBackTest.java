package io.stillframe.range.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.raft.Entry;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import io.stillframe.storage.compact.KeptHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica may apply a rollback's undoing long after the job has let go of its history. */
class TakeBackTest {
    private static final long JOB = 9;
    private static final Key KEY = Key.of("k");
    private static final RangeDescriptor RANGE = new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false);
    private static final Version OLD = new Version(KEY, 1, new byte[] {'1'});
    private static final LogCommand TAKE_BACK = new LogCommand.TakeBack(-JOB, Span.ALL, 2);

    private final Simulator simulator = new Simulator(1);
    private final SimProcess process = simulator.newMachine("node").start();
    private final Store store = new MemoryDisk().open(process, process.newLoop("timers"));
    private RangeStore ranges = new RangeStore(store);
    private RangeState state = RangeState.founded(RANGE);
    private long timestamp;

    @BeforeEach
    void rollBack() {
        ranges.found(List.of(state));
        apply(increment(1));
        apply(new LogCommand.Fence(JOB, Span.ALL), new LogCommand.Load(JOB, List.of(new Version(KEY, 0, new byte[] {'7'
        }))));
    }

    @Test
    void theOldVersionOutlastsTheGcThreshold() {
        assertUndoneAfterGc();
    }

    @Test
    void alsoInAReplicaThatIsBeingCopied() {
        List<Version> versions = List.of(OLD, store.latest(KEY));
        RangeState copied = RangeState.decode(LogForm.TAGGED, state.encode());
        ranges.replace(state, RangeState.hollow(RANGE), Spared.NOTHING);
        ranges.fill(RANGE, versions, timestamp);
        collectGarbage();
        ranges.complete(copied, new byte[0]);
        state = copied;

        assertUndoneAfterGc();
    }

    @Test
    void alsoIfAnEarlierReleaseRaisedTheFence() {
        Store.Batch batch = store.batch();
        batch.clearSystem(Span.ofPrefix(KeptHistory.ROWS));
        batch.commit();
        ranges = new RangeStore(store);
        state = ranges.recover().states().getFirst();

        assertUndoneAfterGc();
    }

    @Test
    void itIsCollectedOnceTheRollbackIsComplete() {
        collectGarbage();
        apply(new LogCommand.Unfence(JOB, Span.ALL, timestamp));
        collectGarbage();

        assertThat(store.collectedVersions()).isEqualTo(1);
    }

    @Test
    void aWriteUsesNoValueThatWasFetchedBeforeTheUndoing() {
        apply(
                new LogCommand.Fence(-JOB, Span.ALL),
                TAKE_BACK,
                new LogCommand.Unfence(-JOB, Span.ALL, timestamp),
                increment(2));
        apply(increment(2));

        assertThat(store.latest(KEY).value()).containsExactly('2');
    }

    @Test
    void aLateRequestTakesNoWriteBack() {
        apply(new LogCommand.Fence(-JOB, Span.ALL), TAKE_BACK, new LogCommand.Unfence(-JOB, Span.ALL, timestamp));
        apply(increment(2), TAKE_BACK);

        assertThat(store.latest(KEY).value()).containsExactly('2');
    }

    @Test
    void scansFindTheKeysThatItHadDeleted() {
        apply(new LogCommand.Load(
                JOB,
                IntStream.range(0, 100)
                        .mapToObj(n -> Version.absent(Key.of("k" + "x".repeat(n))))
                        .toList()));
        assertThat(scan()).isEmpty();

        apply(new LogCommand.Fence(-JOB, Span.ALL), TAKE_BACK);
        assertThat(scan()).containsExactly(OLD);
    }

    private List<Version> scan() {
        try (Store.Snapshot snapshot = store.snapshot()) {
            return snapshot.read(Cursor.at(KEY), Key.EMPTY, Selection.stateAt(timestamp), new PageLimits(1 << 20, 10))
                    .versions();
        }
    }

    @Test
    void aWriteInTheSameTaskAsADiscardDoesNotSeeTheRowThatWasFetchedForIt() {
        apply(
                new LogCommand.Fence(-JOB, Span.ALL),
                new LogCommand.Discard(-JOB, Span.ALL),
                new LogCommand.Unfence(-JOB, Span.ALL, timestamp + 3),
                increment(2));

        assertThat(store.latest(KEY).value()).containsExactly('1');
        assertThat(store.latest(KEY).timestamp()).isEqualTo(timestamp);
    }

    private void assertUndoneAfterGc() {
        collectGarbage();
        apply(new LogCommand.Fence(-JOB, Span.ALL), TAKE_BACK);
        assertThat(store.latest(KEY)).isEqualTo(OLD);
    }

    private void collectGarbage() {
        store.flush();
        store.raiseGcThreshold(Duration.ofDays(1).toNanos());
        simulator.runFor(Duration.ofSeconds(10));
    }

    private static LogCommand increment(long sequence) {
        return new LogCommand.Attempt(
                7, sequence, 0, 1, new long[0], new Write(List.of(), List.of(new Step.Increment(KEY, 1)), false));
    }

    private void apply(LogCommand... commands) {
        List<Entry> entries = new ArrayList<>();
        for (LogCommand command : commands) {
            long index = state.applied().index() + entries.size() + 1;
            entries.add(new Entry(index, 1, ++timestamp, Entry.Kind.DATA, command.encode()));
        }
        ranges.apply(List.of(new ApplyTask(state, entries, null, null, Map.of(KEY, store.latest(KEY)))));
    }
}
