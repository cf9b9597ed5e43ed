package io.stillframe.range.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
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
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.Parcel;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One range's life, with every byte that it logs, stores and offers, and so with its running hash too. Version 0.6.0 gives
 * the same positional bytes. Never change a line of the files: nodes have stored them. A new kind of entry adds lines.
 */
class StoredBytesTest {
    private static final long START = 1_800_000_000_000_000_000L;
    private static final long SESSION = 0x0123_4567_89ab_cdefL;
    private static final Key A = Key.of("{a}text");
    private static final Key B = Key.of("{a}count");
    private static final Span FENCED = new Span(Key.of("m"), Key.of("p"));

    private final SimProcess process = new Simulator(1).newMachine("node").start();
    private final Store store = new MemoryDisk().open(process, process.newLoop("timers"));
    private final RangeStore ranges = new RangeStore(store);
    private final List<String> lines = new ArrayList<>();
    private LogForm form;
    private long timestamp = START;

    @ParameterizedTest
    @EnumSource
    void whatIsLoggedStoredAndOfferedNeverChanges(LogForm chosen) throws IOException {
        form = chosen;
        RangeState left = RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1, 2, 3), List.of(4), true));
        ranges.found(List.of(left));

        apply(left, attempt(1, List.of(), false, Step.put(A, bytes("x".repeat(130)))));
        apply(
                left,
                attempt(
                        2,
                        List.of(new Condition.HasVersion(A, START + 1)),
                        true,
                        Step.put(A, bytes("one")),
                        new Step.Set(A, bytes("two"), Step.When.IF_EQUAL, bytes("one"), true),
                        new Step.Set(A, null, Step.When.IF_ABSENT, null, false),
                        new Step.Set(B, bytes(""), Step.When.IF_PRESENT, null, false),
                        new Step.Increment(B, -300),
                        new Step.Increment(B, Long.MIN_VALUE),
                        new Step.Increment(A, 1),
                        new Step.Read(B)));
        apply(left, attempt(3, List.of(), false, new Step.Increment(A, 1)));
        apply(left, attempt(4, List.of(new Condition.HasVersion(A, 0)), false, Step.delete(A)));
        apply(left, new LogCommand.Fence(9, FENCED));
        apply(left, new LogCommand.Load(9, List.of(row("m1", "v"), new Version(Key.of("m2"), 0, null))));
        apply(left, new LogCommand.Ingest(9, 99, new Parcel(1L << 62, FENCED, 1_000, 900, 1_100, -5)));
        apply(left, new LogCommand.Fence(-9, FENCED));
        apply(left, new LogCommand.Discard(-9, FENCED));
        apply(left, new LogCommand.Unfence(-9, FENCED, START + 50));
        apply(left, new LogCommand.SetRows(List.of(row("meta/row", "v"))));
        RangeState right = apply(left, new LogCommand.Split(Key.of("n"), 3, true), null);
        apply(left, new LogCommand.TakeRole(new MergeRole.Left(3, 2, true)));
        note("offer", left.encodeOffer());
        apply(right, new LogCommand.TakeRole(new MergeRole.Frozen(2, 3, 0, 0)));
        note("offer", right.encodeOffer());
        apply(left, new LogCommand.Merge(3, 2), right);
        note("receipts", left.encodeReceipts());
        try (Store.Snapshot snapshot = store.snapshot()) {
            snapshot.forEachSystem(Span.ofPrefix(Key.of("journal/")), (_, page) -> note("page", page));
            snapshot.forEachSystem(Span.ofPrefix(Key.of("range/")), (_, row) -> note("state", row));
        }
        noteReceipt(new Outcome.ResultsDropped(START));
        noteReceipt(new Outcome.Untold());
        if (form == LogForm.TAGGED) {
            Write late = new Write(List.of(), List.of(Step.delete(A)), false, START);
            apply(left, new LogCommand.Attempt(SESSION, 5, 5, START, new long[0], late));
            note("state", left.encode());
            takePartInTransactions(left);
            useDeadlines(left);
        }

        assertThat(String.join("", lines)).isEqualTo(pinned(form.name().toLowerCase(Locale.ROOT)));
        assertThat(new RangeStore(store).recover().states().getFirst().encode()).isEqualTo(left.encode());
    }

    @Test
    void norDoesWhatAnOnlineRestoreLogsAndStores() throws IOException {
        form = LogForm.TAGGED;
        RangeState state = RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), true), true);
        ranges.found(List.of(state));

        apply(state, new LogCommand.Unfence(FenceToken.UNLOADED, Span.ALL, START));
        apply(state, new LogCommand.Supply(FENCED, List.of(row("m1", "v"))));
        note("state", state.encode());

        assertThat(String.join("", lines)).isEqualTo(pinned("online"));
        assertThat(RangeState.decode(form, state.encode()).encode()).isEqualTo(state.encode());
        apply(state, new LogCommand.Supply(Span.ALL, List.of(row("m1", "late"), row("m2", "late"), row("z", "v"))));
        assertThat(Stream.of("m1", "m2", "z")
                        .map(key -> store.latest(Key.of(key)).value()))
                .containsExactly(bytes("v"), null, bytes("v"));
    }

    /** Version 0.7.0 gave each hold its anchor. */
    @Test
    void repeatedAnchorsReadAsTheSharedOnes() throws IOException {
        List<String> old = pinned("repeated-anchors").lines().toList();
        for (String line : old) {
            String[] words = line.split(" ", -1);
            byte[] bytes = HexFormat.of().parseHex(words[1]);
            if (words[0].equals("state")) {
                note("state", RangeState.decode(LogForm.TAGGED, bytes).encode());
            } else {
                RangeState state = RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), true));
                state.form = LogForm.TAGGED;
                state.decodeReceipts(bytes);
                note("receipts", state.encodeReceipts());
            }
        }

        assertThat(pinned("tagged")).contains(lines).doesNotContain(old.toArray(String[]::new));
    }

    private void takePartInTransactions(RangeState state) {
        Key anchor = Key.of("anchor");
        TryId adder = new TryId(SESSION, 1);
        TryId writer = new TryId(SESSION, 2);
        TryId decided = new TryId(SESSION, 3);
        Write debit = new Write(List.of(new Condition.AtLeast(B, -900)), List.of(new Step.Increment(B, -5)), false);
        apply(state, new LogCommand.Prepare(adder, anchor, debit));
        apply(
                state,
                new LogCommand.Prepare(
                        writer, anchor, new Write(List.of(), List.of(Step.put(A, bytes("held"))), true)));
        apply(state, new LogCommand.Raise(B, adder, timestamp));
        LogCommand.Attempt rest = new LogCommand.Attempt(SESSION, 6, 6, START, new long[0], debit.withAnchor(B));
        apply(state, new LogCommand.Decide(decided, rest, List.of(FENCED), 0, null, Long.MAX_VALUE));
        apply(
                state,
                new LogCommand.Decide(
                        decided, rest, List.of(), START, new Response.Failure(ErrorCode.ERR, "no"), Long.MAX_VALUE));
        note("state", state.encode());
        note("receipts", state.encodeReceipts());
        assertThat(new RangeStore(store).recover().states().getFirst().encode()).isEqualTo(state.encode());
        apply(state, new LogCommand.Resolve(B, adder, timestamp));
        apply(state, new LogCommand.Forget(B, List.of(decided, adder)));
        note("state", state.encode());
        apply(state, new LogCommand.HoldSpan(adder, anchor, FENCED));
        note("receipts", state.encodeReceipts());
    }

    private void useDeadlines(RangeState state) {
        IntStream.rangeClosed(1, 2)
                .forEach(number -> apply(state, new LogCommand.Resolve(A, new TryId(SESSION, number), 0)));
        TryId id = new TryId(SESSION, 4);
        List<Step> steps = List.of(
                Step.put(A, bytes("brief"), Lifetime.of(Duration.ofSeconds(1))),
                new Step.Append(A, bytes("!")),
                new Step.Expire(B, Lifetime.until(2 * START), Step.Expire.Only.IF_SOONER),
                new Step.Inspect(B));
        apply(state, new LogCommand.Prepare(id, A, new Write(List.of(), steps, true)));
        note("receipts", state.encodeReceipts());
        Write rest = new Write(List.of(), List.of(Step.put(A, bytes(""), Lifetime.KEPT)), true);
        apply(
                state,
                new LogCommand.Decide(
                        id,
                        new LogCommand.Attempt(SESSION, 7, 7, START, new long[0], rest),
                        List.of(),
                        0,
                        null,
                        START));
        apply(state, new LogCommand.Load(1, List.of(new Version(A, 0, bytes("row"), 2 * START))));
    }

    private String pinned(String name) throws IOException {
        try (InputStream in = getClass().getResourceAsStream("/formats/" + name + ".txt")) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }

    private static LogCommand attempt(long sequence, List<Condition> conditions, boolean goesOn, Step... steps) {
        long[] follows = sequence == 2 ? new long[] {0, 1} : new long[0];
        return new LogCommand.Attempt(
                SESSION, sequence, 1, START, follows, new Write(conditions, List.of(steps), goesOn));
    }

    private void apply(RangeState state, LogCommand command) {
        apply(state, command, null);
    }

    private RangeState apply(RangeState state, LogCommand command, RangeState absorbed) {
        Entry entry = new Entry(
                state.applied.index() + 1, 5, ++timestamp, command.kind(), PositionalWriter.encode(command, form));
        note(command.getClass().getSimpleName(), entry.payload());
        Map<Key, Version> fetched = Stream.of(A, B).collect(Collectors.toMap(key -> key, store::latest));
        return ranges.apply(List.of(new ApplyTask(state, List.of(entry), absorbed, null, fetched)))
                .getFirst()
                .born();
    }

    private void noteReceipt(Outcome outcome) {
        Receipt receipt = new Receipt(SESSION, 5, 1, START, outcome, null);
        ByteWriter out = new ByteWriter(0);
        switch (form) {
            case POSITIONAL -> PositionalStates.writeReceipt(out, receipt);
            case TAGGED -> TaggedReceipts.writeReceipt(new FieldWriter(out), 2, receipt, START);
        }
        note("receipt", out.toBytes());
    }

    private void note(String what, byte[] bytes) {
        lines.add((what + " " + HexFormat.of().formatHex(bytes)).strip() + "\n");
    }

    private static Version row(String key, String value) {
        return new Version(Key.of(key), 0, bytes(value));
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
