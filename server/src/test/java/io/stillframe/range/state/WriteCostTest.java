package io.stillframe.range.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Tuning;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.raft.Entry;
import io.stillframe.range.hold.Holds;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteCostTest {
    private static final Key LONG_ANCHOR = Key.of("z".repeat(8000));
    private static final int LARGE_BYTES = 4 << 20;

    private final SimProcess process = new Simulator(1).newMachine("node").start();
    private final Store store = new MemoryDisk().open(process, process.newLoop("timers"));
    private RangeStore ranges = rangeStore();
    private RangeState state = RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false));

    @Test
    void noCommandTakesMoreThanItIsChargedFor() {
        ranges.found(List.of(state));
        Random random = new Random(1);
        List<Key> keys = IntStream.range(0, 8)
                .mapToObj(i -> Key.of(i + "k".repeat(i % 2 * 8000)))
                .toList();
        for (int number = 1; number <= 300; number++) {
            TryId id = new TryId(1, number);
            LogCommand command = someCommand(id, keys, random);
            WriteCost cost = WriteCost.of(command, key -> store.latest(key).logicalBytes());
            long before = state.applied().timestamp();

            apply(command);
            assertThat(state.heldKeys().heapBytes()).isLessThanOrEqualTo(cost.heapBytes());
            ByteWriter saved = new ByteWriter(0);
            TaggedStates.writeHolds(new FieldWriter(saved), state.holds);
            assertThat((long) saved.size()).isLessThanOrEqualTo(cost.heapBytes());

            apply(new LogCommand.Resolve(Key.EMPTY, id, state.applied().timestamp() + 1));
            apply(new LogCommand.Forget(Key.EMPTY, List.of(id)));
            long written = keys.stream()
                    .map(store::latest)
                    .filter(version -> version.timestamp() > before && version.isLive())
                    .mapToLong(version -> version.value().length)
                    .sum();
            assertThat(written).isLessThanOrEqualTo(cost.broughtBytes() + cost.rewrittenBytes());
            assertThat(cost.rewrittenBytes())
                    .isLessThanOrEqualTo(WriteCost.atMost(command).rewrittenBytes());
            assertThat(state.heldKeys().heapBytes()).isZero();
        }
    }

    /** A save also has what other transactions hold. */
    @Test
    void preparesAreChargedForTheSavesThatTheyBringAbout() {
        ranges.found(List.of(state));
        IntStream.rangeClosed(1, 6).forEach(number -> apply(expiryOfLargeValue(number)));
        long charged = 0;
        long written = 0;
        for (int number = 7; number <= 18; number++) {
            LogCommand prepare = expiryOfLargeValue(number);
            charged += WriteCost.of(prepare, key -> store.latest(key).logicalBytes())
                    .rewrittenBytes();
            written += systemBytesWrittenBy(prepare);
            written += LARGE_BYTES
                    + systemBytesWrittenBy(new LogCommand.Resolve(
                            Key.EMPTY, new TryId(1, number), state.applied().timestamp() + 1));
        }

        assertThat(written).isLessThanOrEqualTo(charged);
    }

    @Test
    void holdsThatWereSavedWithAnAnchorEachShareItOnceTheyAreRead() {
        ranges.found(List.of(state));
        apply(widePrepare(1));
        apply(widePrepare(2));
        ByteWriter saved = new ByteWriter(0);
        state.peekAtHolds()
                .all()
                .forEach(hold -> TaggedTransactions.writeHold(new FieldWriter(saved), hold, 0, new Anchors()));

        Holds read = new Holds();
        TaggedTransactions.readInto(read, FieldReader.of(saved.toBytes(), 0));

        Set<Key> anchors = Collections.newSetFromMap(new IdentityHashMap<>());
        read.all().forEach(hold -> anchors.add(hold.anchor));
        assertThat(saved.size()).isGreaterThan(600 * 8000);
        assertThat(anchors.size()).isEqualTo(2);
    }

    @Test
    void pagesAndStatesHaveEachAnchorOnceAndGiveEveryHoldItsOwn() {
        ranges.found(List.of(state));
        IntStream.rangeClosed(1, 3).forEach(number -> apply(widePrepare(number)));

        try (Store.Snapshot snapshot = store.snapshot()) {
            snapshot.forEachSystem(Span.ALL, (_, row) -> assertThat(row.length).isLessThan(50_000));
        }
        RangeState recovered = rangeStore().recover().states().getFirst();
        RangeState decoded = RangeState.decode(LogForm.TAGGED, state.encode());
        assertThat(List.of(recovered, decoded)).allMatch(read -> Arrays.equals(read.encode(), state.encode()));
    }

    @Test
    void aStateThatIsSavedToShelveItsReceiptsHasEachAnchorOnce() {
        ranges = new RangeStore(store, Tuning.USUAL, 1, 1);
        ranges.found(List.of(state));
        apply(widePrepare(1));
        Write write = new Write(List.of(), List.of(Step.put(Key.of("other"), new byte[1])), false);
        apply(new LogCommand.Attempt(7, 1, 1, 1, new long[0], write));

        ranges.confirm(Map.of());

        assertThat(state.receiptBytesInMemory()).isZero();
        assertThat(state.savedBytes).isBetween(8000, 50_000);
    }

    private static LogCommand widePrepare(int number) {
        List<Step> steps = IntStream.range(0, 300)
                .<Step>mapToObj(i -> Step.put(Key.of(number + "/" + i), new byte[1]))
                .toList();
        return new LogCommand.Prepare(
                new TryId(1, number), Key.of("z".repeat(8000) + number), new Write(List.of(), steps, false));
    }

    private static LogCommand someCommand(TryId id, List<Key> keys, Random random) {
        List<Step> steps = random.ints(random.nextInt(1, 7), 0, keys.size())
                .mapToObj(i -> someStep(keys.get(i), random))
                .toList();
        Write write = new Write(List.of(), steps, true);
        LogCommand.Attempt attempt = new LogCommand.Attempt(7, id.number(), id.number(), 1, new long[0], write);
        Span span = new Span(keys.get(1), keys.get(3));
        return switch (random.nextInt(4)) {
            case 0 -> attempt;
            case 1 -> new LogCommand.Prepare(id, LONG_ANCHOR, write);
            case 2 -> new LogCommand.HoldSpan(id, LONG_ANCHOR, span);
            default -> new LogCommand.Decide(id, attempt, List.of(span, span), 0, null, Long.MAX_VALUE);
        };
    }

    private static Step someStep(Key key, Random random) {
        byte[] value = new byte[random.nextBoolean() ? 1 : 50_000];
        return switch (random.nextInt(6)) {
            case 0 -> Step.put(key, value);
            case 1 -> new Step.Append(key, value);
            case 2 -> Step.expire(key, Lifetime.of(Duration.ofDays(1)));
            case 3 -> Step.expire(key, Lifetime.UNLIMITED);
            case 4 -> new Step.Increment(key, Long.MIN_VALUE);
            default -> Step.delete(key);
        };
    }

    private LogCommand expiryOfLargeValue(int number) {
        Key key = Key.of("large/" + number);
        ranges.add(List.of(new Version(key, 1, new byte[LARGE_BYTES])));
        Step expiry = Step.expire(key, Lifetime.of(Duration.ofDays(1)));
        return new LogCommand.Prepare(new TryId(1, number), LONG_ANCHOR, new Write(List.of(), List.of(expiry), false));
    }

    private long systemBytesWrittenBy(LogCommand command) {
        Map<Key, byte[]> before = systemRows();
        apply(command);
        return systemRows().entrySet().stream()
                .filter(row -> !Arrays.equals(row.getValue(), before.get(row.getKey())))
                .mapToLong(row -> row.getValue().length)
                .sum();
    }

    private Map<Key, byte[]> systemRows() {
        Map<Key, byte[]> rows = new HashMap<>();
        try (Store.Snapshot snapshot = store.snapshot()) {
            snapshot.forEachSystem(Span.ALL, rows::put);
        }
        return rows;
    }

    private RangeStore rangeStore() {
        return new RangeStore(store, Tuning.USUAL, 1 << 20, 1);
    }

    private void apply(LogCommand command) {
        long index = state.applied().index() + 1;
        Entry entry = new Entry(index, 1, 10 * index, Entry.Kind.DATA, command.encode());
        Map<Key, Version> fetched = new HashMap<>();
        EntryApplier.keysRead(command).forEach(key -> fetched.put(key, store.latest(key)));
        Applied result = ranges.apply(List.of(new ApplyTask(state, List.of(entry), null, null, fetched)))
                .getFirst();
        assertThat(result.outcomes())
                .map(WriteOutcome::toResponse)
                .singleElement()
                .isNotInstanceOfAny(Response.Failure.class, Response.Redirect.class);
    }
}
