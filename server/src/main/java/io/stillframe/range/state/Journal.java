package io.stillframe.range.state;

import static io.stillframe.runtime.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every {@link RangeState} in the store, atomically with its keys, at the cost of one row a batch.
 *
 * <p>A range's whole state is saved seldom. Each batch adds one numbered page, with the applied positions and receipts
 * of all the ranges in it. Recovery reads the saved states and replays the pages that came after each. A row for each
 * range and each receipt would instead double the store's work for a small write.
 *
 * <p>While the node has too many receipts, those of its least busy ranges are <i>shelved</i>: they stay only in the saved
 * state, and are read from there if an entry needs them before they expire. See {@code journal/at-most-once-writes.md}.
 *
 * <p>Writers commit one at a time. Each then saves or shelves whichever states are due, but none that another is using.
 */
final class Journal {
    private static final int FLAT_FORMAT = 1;
    private static final int POSITIONAL_FORMAT = 2;
    private static final int TAGGED_FORMAT = 3;
    private static final Key STATES = Key.of("range/");
    private static final Key PAGES = Key.of("journal/");

    /** A range is saved once this many bytes of pages have followed its first unsaved change. */
    private static final Knob UNSAVED_BYTES_MAX = Knob.limit("unsaved bytes of the journal", 8 << 20);

    private static final Knob SAVES_PER_BATCH_MAX = Knob.limit("saves in a batch", 8);
    private static final Knob TRIM_EVERY_BYTES = Knob.limit("bytes between trims", 4 << 20);

    private static final Knob RECEIPT_BYTES_MAX = Knob.limit("bytes of receipts in memory", 1 << 30);

    private static final int ROW_HEADER_BYTES_MAX = 32;
    private static final long BEFORE_START = Long.MIN_VALUE;

    private final Store store;
    private final Tuning tuning;
    private final ReceiptMemory memory;

    private final int writers;
    private final TentativeLoads tentative = new TentativeLoads();
    private long commits;

    /** A page's number is the count of bytes in all pages before it. */
    private long pageNumber;

    private long trimmedBelow;

    /** What transactions hold in all ranges. */
    private long heldBytes;

    /** For each range with unsaved changes, the first page that has some; oldest first. */
    private final SequencedMap<RangeState, Long> unsavedSince = new LinkedHashMap<>();

    Journal(Store store, Tuning tuning, long receiptBytesMax, int writers) {
        this.writers = writers;
        this.store = store;
        this.tuning = tuning;
        this.memory = new ReceiptMemory(Math.min(receiptBytesMax, tuning.valueOf(RECEIPT_BYTES_MAX)));
    }

    /** Until they are {@linkplain #release released}, no other writer touches the tasks' states. */
    synchronized void claim(List<ApplyTask> tasks) {
        for (ApplyTask task : tasks) {
            check(task.state().writer == null, "a range has one writer at a time");
            task.state().writer = Thread.currentThread();
        }
    }

    void release(List<ApplyTask> tasks) {
        tasks.forEach(task -> task.state().writer = null);
    }

    private static boolean isFree(RangeState state) {
        Thread writer = state.writer;
        return writer == null || writer == Thread.currentThread();
    }

    /** Every batch that touches a range is committed by this, so that the store has the pages in order. */
    synchronized void commit(JournalPage page, Store.Batch batch) {
        commits++;
        page.changes.forEach(change -> take(change, batch));
        saveOverdue(batch);
        shelveExcess(batch);
        trim(batch);
        byte[] row = page.toBytes();
        batch.putSystem(numbered(PAGES, pageNumber), row);
        pageNumber += row.length + 1;
        batch.commit();
    }

    private void take(JournalPage.Change change, Store.Batch batch) {
        switch (change) {
            case JournalPage.Advanced(RangeState state) -> {
                memory.onUsed(state, commits);
                countHeld(state, state.heldBytes());
                if (!unsavedSince.containsKey(state)) {
                    unsavedSince.put(state, pageNumber);
                }
            }
            case JournalPage.Saved(RangeState state, byte[] encoded) -> {
                memory.onUsed(state, commits);
                countHeld(state, state.heldBytes());
                tentative.onSaved(state, batch);
                write(state, encoded, batch);
            }
            case JournalPage.Forgotten(RangeState state) -> {
                memory.forget(state);
                countHeld(state, 0);
                unsavedSince.remove(state);
                tentative.onForgotten(state.shape.id(), batch);
                batch.deleteSystem(numbered(STATES, state.shape.id()));
            }
        }
    }

    private void countHeld(RangeState state, long bytes) {
        heldBytes += bytes - state.countedHeldBytes;
        state.countedHeldBytes = bytes;
    }

    private void save(RangeState state, Store.Batch batch) {
        write(state, state.encode(), batch);
    }

    private void write(RangeState state, byte[] encoded, Store.Batch batch) {
        unsavedSince.remove(state);
        int format = state.form == LogForm.TAGGED ? TAGGED_FORMAT : POSITIONAL_FORMAT;
        ByteWriter row = new ByteWriter(encoded.length + ROW_HEADER_BYTES_MAX)
                .writeByte(format)
                .writeVarint(pageNumber);
        batch.putSystem(
                numbered(STATES, state.shape.id()), row.writeBytes(encoded).toBytes());
        state.savedBytes = row.size();
    }

    private void saveOverdue(Store.Batch batch) {
        long overdueBelow = pageNumber - tuning.valueOf(UNSAVED_BYTES_MAX);
        if (oldestNeeded() < overdueBelow) {
            unsavedSince.entrySet().stream()
                    .takeWhile(unsaved -> unsaved.getValue() < overdueBelow)
                    .filter(unsaved -> isWorthSaving(unsaved.getKey(), pageNumber - unsaved.getValue()))
                    .map(Map.Entry::getKey)
                    .filter(Journal::isFree)
                    .limit(tuning.valueOf(SAVES_PER_BATCH_MAX))
                    .toList()
                    .forEach(state -> save(state, batch));
        }
    }

    /** A save repeats what its range holds. So all such saves together wait until they free as much as they write. */
    private boolean isWorthSaving(RangeState state, long laterPageBytes) {
        return laterPageBytes >= heldBytes
                || state.countedHeldBytes <= Math.max(JournalPage.SMALL_ROW_BYTES, memory.bytesOf(state));
    }

    /** The ranges of about each writer's last batch stay, or a busy one would be saved and read for each write. */
    private void shelveExcess(Store.Batch batch) {
        for (RangeState idle; (idle = memory.nextToLeave(commits - writers, Journal::isFree)) != null; ) {
            if (unsavedSince.containsKey(idle)) {
                idle.dropLargeReplies();
                save(idle, batch);
            }
            shelve(idle);
        }
    }

    private void trim(Store.Batch batch) {
        if (oldestNeeded() - trimmedBelow > tuning.valueOf(TRIM_EVERY_BYTES)) {
            batch.clearSystem(new Span(numbered(PAGES, trimmedBelow), numbered(PAGES, oldestNeeded())));
            trimmedBelow = oldestNeeded();
        }
    }

    /** The state must have no unsaved changes. */
    private void shelve(RangeState state) {
        long id = state.shape.id();
        memory.forget(state);
        state.shelve(() -> {
            try (Store.Snapshot snapshot = store.snapshot()) {
                return requireNonNull(Saved.find(snapshot, id)).state().sessions(0);
            }
        });
    }

    private record Saved(long page, RangeState state) {
        static @Nullable Saved find(Store.Snapshot snapshot, long rangeId) {
            List<Saved> found = new ArrayList<>(1);
            snapshot.forEachSystem(Span.ofPrefix(numbered(STATES, rangeId)), (_, row) -> found.add(decode(row)));
            return found.isEmpty() ? null : found.getFirst();
        }

        static Saved decode(byte[] row) {
            ByteReader in = new ByteReader(row);
            Saved saved = switch (in.readByte()) {
                case FLAT_FORMAT ->
                    new Saved(
                            in.readVarint(),
                            PositionalStates.readState(
                                    new ByteReader(in.readBytes()), PositionalStates::readFlatSessions));
                case POSITIONAL_FORMAT ->
                    new Saved(in.readVarint(), RangeState.decode(LogForm.POSITIONAL, in.readBytes()));
                case TAGGED_FORMAT -> new Saved(in.readVarint(), TaggedStates.readState(FieldReader.ofSized(in)));
                default -> throw ByteReader.malformed("a range was saved by a newer Stillframe; upgrade this node");
            };
            saved.state.savedBytes = row.length;
            return saved;
        }
    }

    private long oldestNeeded() {
        return unsavedSince.isEmpty() ? pageNumber : unsavedSince.firstEntry().getValue();
    }

    /** Reads every range's state, by id. */
    Map<Long, RangeState> recover(Store.Snapshot snapshot) {
        Map<Long, RangeState> states = new TreeMap<>();
        Map<Long, Long> savedInPage = new HashMap<>();
        snapshot.forEachSystem(Span.ofPrefix(STATES), (key, row) -> {
            Saved saved = Saved.decode(row);
            savedInPage.put(numberOf(key), saved.page());
            states.put(numberOf(key), saved.state());
            memory.onUsed(saved.state(), BEFORE_START);
            for (RangeState idle; (idle = memory.nextToLeave(BEFORE_START, Journal::isFree)) != null; ) {
                shelve(idle);
            }
        });
        snapshot.forEachSystem(Span.ofPrefix(PAGES), (key, row) -> {
            pageNumber = numberOf(key);
            JournalPage.replay(
                    row,
                    id -> savedInPage.getOrDefault(id, Long.MAX_VALUE) < pageNumber ? states.get(id) : null,
                    moved -> {
                        unsavedSince.putIfAbsent(moved, pageNumber);
                        memory.onUsed(moved, BEFORE_START);
                    });
            pageNumber += row.length + 1;
        });
        tentative.recover(store, snapshot, states);
        return states;
    }

    /** One range's state, apart from the one in use. Any thread may call this. */
    static @Nullable RangeState read(Store.Snapshot snapshot, long rangeId) {
        Saved saved = Saved.find(snapshot, rangeId);
        if (saved == null) {
            return null;
        }
        Span later =
                new Span(numbered(PAGES, saved.page() + 1), Span.ofPrefix(PAGES).end());
        snapshot.forEachSystem(
                later, (_, row) -> JournalPage.replay(row, id -> id == rangeId ? saved.state() : null, _ -> {}));
        return saved.state();
    }

    static Key numbered(Key prefix, long number) {
        ByteBuffer key = ByteBuffer.allocate(prefix.length() + Long.BYTES);
        return Key.of(key.put(prefix.bytes()).putLong(number).array());
    }

    /** The number that follows the prefix. */
    static long numberOf(Key key, Key prefix) {
        return ByteBuffer.wrap(key.bytes()).getLong(prefix.length());
    }

    static long numberOf(Key key) {
        return ByteBuffer.wrap(key.bytes()).getLong(key.length() - Long.BYTES);
    }
}
