package io.stillframe.range.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Tuning;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.raft.Entry;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.MemoryDisk;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Receipts are bounded for the node, and no way of bounding them lets a write apply twice. */
class ReceiptsTest {
    private static final long BYTES_MAX = 1 << 20;
    private static final long WINDOW = Limits.RETRY_WINDOW_NANOS;

    private final SimProcess process = new Simulator(1).newMachine("node").start();
    private final Store store = new MemoryDisk().open(process, process.newLoop("timers"));
    private final NavigableMap<Key, RangeState> states = new TreeMap<>();
    private RangeStore ranges = new RangeStore(store, Tuning.USUAL, BYTES_MAX);
    private long timestamp = WINDOW;
    private long nextId = 3;
    private LogForm form = LogForm.TAGGED;

    ReceiptsTest() {
        states.put(Key.EMPTY, RangeState.founded(new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false)));
        ranges.found(List.copyOf(states.values()));
    }

    @Test
    void splitsDoNotMultiplyReceipts() {
        List<Request.Attempt> writes = LongStream.range(0, 2_000)
                .mapToObj(i -> attempt(7, i, Step.put(key(i % 100), new byte[1])))
                .toList();
        List<Response> outcomes = writes.stream().map(this::write).toList();
        long whole = savedBytes(states.firstEntry().getValue());

        LongStream.range(1, 100).forEach(i -> split(key(i)));

        assertThat(states.values().stream().mapToLong(ReceiptsTest::savedBytes).sum())
                .isLessThan(2 * whole);
        assertThat(writes.stream().map(this::write)).containsExactlyElementsOf(outcomes);
    }

    @Test
    void idleRangesKeepTheirReceiptsOutOfMemoryAlsoAfterARestart() {
        LongStream.range(1, 40).forEach(i -> split(key(i)));
        Map<Request.Attempt, Long> stamps = new HashMap<>();
        for (int range = 0; range < 40; range++) {
            write(attempt(7, 100L * range, Step.put(key(range), new byte[16_000])));
            for (int i = 1; i <= 20; i++) {
                Step peek = new Step.Set(key(range), new byte[1], Step.When.IF_ABSENT, null, true);
                Request.Attempt attempt = attempt(7, 100L * range + i, peek);
                stamps.put(attempt, stampOf(write(attempt)));
            }
            assertThat(bytesInMemory()).isLessThanOrEqualTo(BYTES_MAX);
        }

        restart(BYTES_MAX);

        stamps.forEach((attempt, stamp) -> assertThat(stampOf(write(attempt))).isEqualTo(stamp));
        assertThat(bytesInMemory()).isLessThanOrEqualTo(BYTES_MAX);
    }

    @Test
    void statesThatAnEarlierVersionMultipliedOpenWithinTheBoundAndShrinkOnceExpired() {
        Request.Attempt first = attempt(7, 0, new Step.Increment(key(0), 1));
        long stamp = stampOf(write(first));
        LongStream.range(1, 2_000).forEach(i -> write(attempt(7, i, Step.put(key(0), new byte[1]))));
        Sessions inherited = states.firstEntry().getValue().sessions(timestamp);
        LongStream.range(1, 50).forEach(i -> split(key(i)));
        Store.Batch batch = store.batch();
        for (RangeState state : states.values()) {
            byte[] flat = flat(state, inherited);
            ByteWriter row = new ByteWriter(0).writeByte(1).writeVarint(0).writeBytes(flat);
            batch.putSystem(Journal.numbered(Key.of("range/"), state.shape.id()), row.toBytes());
        }
        batch.clearSystem(Span.ofPrefix(Key.of("journal/")));
        batch.putSystem(Journal.numbered(Key.of("journal/"), 0), new byte[0]);
        batch.commit();

        restart(BYTES_MAX);

        assertThat(bytesInMemory()).isLessThanOrEqualTo(BYTES_MAX);
        assertThat(stampOf(write(first))).isEqualTo(stamp);
        timestamp += 2 * WINDOW;
        states.values().forEach(state -> apply(state, Entry.Kind.EMPTY, new byte[0], null));
        restart(BYTES_MAX);
        assertThat(states.values()).allMatch(state -> state.savedBytes < 100);
    }

    /** A node of 0.6.0 makes such an offer until it has heard its peers' releases. */
    @Test
    void aCopyWithItsReceiptsInTheOfferAppliesNoRetryTwice() {
        form = LogForm.POSITIONAL;
        Request.Attempt answered = attempt(7, 1, new Step.Increment(key(0), 1));
        Request.Attempt untold = attempt(7, 2, new Step.Increment(key(0), 1));
        Response answer = write(answered);
        RangeState sent = states.firstEntry().getValue();
        Sessions sessions = sent.sessions(timestamp);
        sessions.add(new Receipt(7, 2, 0, untold.issuedAt(), new Outcome.Untold(), null), timestamp);

        RangeState copied = RangeState.decodeOffer(flat(sent, sessions));
        ranges.replace(sent, RangeState.hollow(sent.shape.descriptor()), Spared.NOTHING);
        ranges.complete(copied, new byte[0]);
        restart(BYTES_MAX);
        form = LogForm.TAGGED;

        assertThat(write(answered)).usingRecursiveComparison().isEqualTo(answer);
        assertThat(write(untold)).isEqualTo(new Response.Redirect(null));
        assertThat(store.latest(key(0)).isLive())
                .as("whether a retry wrote to the copy, which was given no keys")
                .isFalse();
    }

    /** As version 0.5.0 saved it: the empty list that ends a positional state is one of all receipts. */
    private static byte[] flat(RangeState state, Sessions sessions) {
        byte[] head = new RangeState(state.shape, state.applied, new Sessions()).encode();
        ByteWriter out = new ByteWriter(0).writeRaw(head, 0, head.length - 1);
        List<Receipt> receipts = sessions.byId().stream()
                .flatMap(session -> session.receipts().stream())
                .toList();
        return out.writeList(receipts, PositionalStates::writeReceipt).toBytes();
    }

    static LongStream seeds() {
        return LongStream.range(0, 30);
    }

    /**
     * Every replica gets the same result from a log only if nothing but the log decides it. So the model copies all numbers
     * in a split, as version 0.5.0 does, and a retry may even name another key.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void whichWritesApplyDependsOnlyOnTheLog(long seed) {
        Random random = new Random(seed);
        Map<Key, Map<Long, ModelSession>> model = new HashMap<>(Map.of(Key.EMPTY, new HashMap<>()));
        for (int step = 0; step < 1_500; step++) {
            Key key = key(random.nextInt(8));
            Key start = states.floorKey(key);
            Map<Long, ModelSession> sessions = model.get(start);
            timestamp += random.nextLong(WINDOW / 50);
            sessions.values().removeIf(session -> session.issuedAt < timestamp + 1 - WINDOW);
            // During an upgrade, a leader that has heard of it can be followed by one that has not.
            form = step > 300 && random.nextInt(1_200) < step - 300 ? LogForm.TAGGED : LogForm.POSITIONAL;
            int choice = random.nextInt(100);
            if (choice < 4 && !start.equals(key)) {
                split(key);
                model.put(key, new HashMap<>());
                addAll(sessions, model.get(key));
            } else if (choice < 8 && !start.isEmpty()) {
                Map<Long, ModelSession> left = model.get(states.lowerKey(start));
                merge(start);
                sessions.values().removeIf(session -> session.issuedAt < timestamp - WINDOW);
                left.values().removeIf(session -> session.issuedAt < timestamp - WINDOW);
                addAll(model.remove(start), left);
            } else if (choice < 11) {
                restart(1L << random.nextInt(16));
            } else if (choice < 14) {
                copy(start);
            } else {
                long sequence = step / 10L + random.nextInt(12);
                long settledBelow = Math.max(0, sequence - 5 - random.nextInt(20));
                long id = random.nextInt(6);
                ModelSession session = sessions.computeIfAbsent(id, _ -> new ModelSession());
                boolean fresh = sequence >= session.settledBelow && !session.applied.contains(sequence);
                if (fresh) {
                    session.add(List.of(sequence), settledBelow, timestamp);
                }
                Step put = new Step.Set(key, new byte[random.nextInt(400)], Step.When.ALWAYS, null, true);
                Write write = new Write(List.of(), List.of(put), false);

                write(new Request.Attempt(id, sequence, settledBelow, timestamp, 0, new long[0], write));

                assertThat(store.latest(key).timestamp() == timestamp)
                        .as("whether step %d is applied", step)
                        .isEqualTo(fresh);
            }
        }
    }

    private static final class ModelSession {
        final List<Long> applied = new ArrayList<>();
        long settledBelow;
        long issuedAt;

        void add(List<Long> sequences, long settled, long issued) {
            sequences.stream().filter(each -> !applied.contains(each)).forEach(applied::add);
            settledBelow = Math.max(settledBelow, settled);
            issuedAt = Math.max(issuedAt, issued);
        }
    }

    private static void addAll(Map<Long, ModelSession> from, Map<Long, ModelSession> to) {
        from.forEach((id, session) -> to.computeIfAbsent(id, _ -> new ModelSession())
                .add(session.applied, session.settledBelow, session.issuedAt));
    }

    private static Key key(long number) {
        return Key.of("key/" + (char) ('a' + number / 26) + (char) ('a' + number % 26));
    }

    private Request.Attempt attempt(long session, long sequence, Step step) {
        return new Request.Attempt(
                session, sequence, 0, timestamp, 0, new long[0], new Write(List.of(), List.of(step), false));
    }

    private static long stampOf(Response outcome) {
        return outcome instanceof Response.Done lost ? lost.timestamp() : ((Response.Written) outcome).timestamp();
    }

    private Response write(Request.Attempt attempt) {
        Key key = attempt.routingKey();
        RangeState state = states.floorEntry(key).getValue();
        Entry entry = next(state, Entry.Kind.DATA, PositionalWriter.encode(LogCommand.of(attempt), form));
        ApplyTask task = new ApplyTask(state, List.of(entry), null, null, Map.of(key, store.latest(key)));
        return ranges.apply(List.of(task)).getFirst().outcomes().getFirst().toResponse();
    }

    private void split(Key key) {
        byte[] command = PositionalWriter.encode(new LogCommand.Split(key, nextId++, false), form);
        states.put(
                key,
                apply(states.floorEntry(key).getValue(), Entry.Kind.CONTROL, command, null)
                        .born());
    }

    private void merge(Key start) {
        RangeState right = states.remove(start);
        RangeState left = states.floorEntry(start).getValue();
        MergeRole frozen = new MergeRole.Frozen(left.shape.id(), left.shape.generation(), 0, 0);
        apply(right, Entry.Kind.CONTROL, PositionalWriter.encode(new LogCommand.TakeRole(frozen), form), null);
        apply(
                left,
                Entry.Kind.CONTROL,
                PositionalWriter.encode(new LogCommand.Merge(right.shape.id(), 0), form),
                right);
    }

    private void copy(Key start) {
        RangeState state = states.get(start);
        RangeState copied = RangeState.decodeOffer(state.encodeOffer());
        byte[] receipts = state.encodeReceipts();
        ranges.replace(state, RangeState.hollow(state.shape.descriptor()), Spared.NOTHING);
        ranges.complete(copied, receipts);
        states.put(start, copied);
    }

    private Applied apply(RangeState state, Entry.Kind kind, byte[] payload, RangeState absorbed) {
        return ranges.apply(List.of(new ApplyTask(state, List.of(next(state, kind, payload)), absorbed)))
                .getFirst();
    }

    private Entry next(RangeState state, Entry.Kind kind, byte[] payload) {
        return new Entry(state.applied.index() + 1, 1, ++timestamp, kind, payload);
    }

    private void restart(long receiptBytesMax) {
        ranges = new RangeStore(store, Tuning.USUAL, receiptBytesMax);
        ranges.recover().states().forEach(state -> states.put(state.shape.span().start(), state));
    }

    private long bytesInMemory() {
        return states.values().stream()
                .mapToLong(RangeState::receiptBytesInMemory)
                .sum();
    }

    private static long savedBytes(RangeState state) {
        return state.encode().length;
    }
}
