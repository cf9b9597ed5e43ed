package io.stillframe.range.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.raft.Entry;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The journal is trimmed only after megabytes of receipts, which no simulated cluster writes. */
@ParameterizedClass
@EnumSource
class JournalTest {
    private static final int RANGES = 20;
    private static final int VALUE_BYTES = 15 << 10;

    private final Simulator simulator = new Simulator(1);
    private final SimProcess process = simulator.newMachine("node").start();
    private final Store store = new MemoryDisk().open(process, process.newLoop("timers"));
    private final LogForm form;
    private long timestamp;

    JournalTest(LogForm form) {
        this.form = form;
    }

    @Test
    void everyRangeRecoversItsPositionAndReceiptsWhileTheJournalStaysSmall() {
        RangeStore ranges = new RangeStore(store);
        List<RangeState> states =
                IntStream.range(0, RANGES).mapToObj(JournalTest::newRange).toList();
        ranges.found(states);

        for (int restart = 0; restart < 12; restart++) {
            for (int i = 0; i < 400; i++) {
                // Later ranges are ever more idle, so that their only changes lie in the oldest pages.
                int range = simulator.random().nextInt(1 + simulator.random().nextInt(RANGES - restart));
                ranges.apply(List.of(nextWrite(states.get(range))));
            }
            ranges = new RangeStore(store);
            List<RangeState> recovered = ranges.recover().states();
            assertThat(digests(recovered)).isEqualTo(digests(states));
            states = recovered;
        }
        assertThat(states.stream()
                        .mapToLong(state -> state.applied().index() - 1)
                        .sum())
                .isEqualTo(timestamp);
        assertThat(journalBytes()).as("of 70 MiB written").isLessThan(14 << 20);
    }

    @Test
    void theReceiptsOfFailedWritesAreRecoveredWithAllThatFollowsThem() {
        RangeStore ranges = new RangeStore(store);
        RangeState state = newRange(0);
        Key key = state.shape().span().start();
        Step swap = new Step.Set(key, new byte[20 << 10], Step.When.ALWAYS, null, true);
        ranges.found(List.of(state));

        for (Step step : List.of(swap, swap, new Step.Increment(key, 1), Step.delete(key))) {
            ranges.apply(List.of(nextWrite(state, step)));
        }

        assertThat(digests(new RangeStore(store).recover().states())).isEqualTo(digests(List.of(state)));
        assertThat(state.applied().timestamp()).isEqualTo(timestamp);
        assertThat(RangeState.decode(form, state.encode()).encode()).isEqualTo(state.encode());
    }

    @Test
    void aRecordOfUnknownKindIsRefused() {
        Store.Batch batch = store.batch();
        ByteWriter page = new ByteWriter(0).writeByte(9).writeVarint(2).writeLong(1);
        PositionalStates.writeReceipt(page, new Receipt(7, 1, 1, 1, new Outcome.ConditionFailed(1), null));
        batch.putSystem(Journal.numbered(Key.of("journal/"), 0), page.toBytes());
        batch.commit();

        assertThatThrownBy(() -> new RangeStore(store).recover()).hasMessageContaining("unknown kind");
    }

    private static RangeState newRange(int number) {
        Span span = Span.ofPrefix(Key.of(number + "/"));
        return RangeState.founded(new RangeDescriptor(2 + number, 1, span, List.of(1), List.of(), false));
    }

    /** Its receipt holds the value that it replaces. */
    private ApplyTask nextWrite(RangeState state) {
        byte[] value = new byte[VALUE_BYTES];
        simulator.random().nextBytes(value);
        return nextWrite(state, new Step.Set(state.shape().span().start(), value, Step.When.ALWAYS, null, true));
    }

    private ApplyTask nextWrite(RangeState state, Step step) {
        timestamp++;
        Request attempt = new Request.Attempt(
                7,
                timestamp,
                Math.max(0, timestamp - 20),
                1,
                0,
                new long[0],
                new Write(List.of(), List.of(step), false));
        byte[] command = PositionalWriter.encode(LogCommand.of(attempt), form);
        // Unless its key has been fetched, the write would only be parked.
        return new ApplyTask(
                state,
                List.of(new Entry(state.applied().index() + 1, 1, timestamp, Entry.Kind.DATA, command)),
                null,
                null,
                Map.of(step.key(), store.latest(step.key())));
    }

    private static List<Integer> digests(List<RangeState> states) {
        return states.stream().map(state -> Arrays.hashCode(state.encode())).toList();
    }

    private long journalBytes() {
        long[] bytes = {0};
        try (Store.Snapshot snapshot = store.snapshot()) {
            snapshot.forEachSystem(Span.ofPrefix(Key.of("journal/")), (_, page) -> bytes[0] += page.length);
        }
        return bytes[0];
    }
}
