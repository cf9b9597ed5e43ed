package io.stillframe.range.state;

import static java.util.Objects.requireNonNull;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.hold.Hold;
import io.stillframe.range.hold.Holds;
import io.stillframe.storage.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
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
 */
final class Journal {
    private static final int FLAT_FORMAT = 1;
    private static final int POSITIONAL_FORMAT = 2;
    private static final int TAGGED_FORMAT = 3;
    private static final Key STATES = Key.of("range/");
    private static final Key PAGES = Key.of("journal/");
    private static final int POSITION = 1;
    private static final int RECEIPT = 2;

    /** A record with one field, whose number is one of those two, or of the next two. */
    private static final int TAGGED = 3;

    private static final int NEW_HOLDS = 4;

    /** A log entry that changes or ends holds or decisions. */
    private static final int HOLDS_ENTRY = 5;

    /** A range is saved once this many bytes of pages have followed its first unsaved change. */
    private static final Knob UNSAVED_BYTES_MAX = Knob.limit("unsaved bytes of the journal", 8 << 20);

    private static final Knob SAVES_PER_BATCH_MAX = Knob.limit("saves in a batch", 8);
    private static final Knob TRIM_EVERY_BYTES = Knob.limit("bytes between trims", 4 << 20);

    private static final Knob BATCH_BYTES = Knob.limit("bytes of states and receipts in a batch", 8 << 20);
    private static final Knob RECEIPT_BYTES_MAX = Knob.limit("bytes of receipts in memory", 1 << 30);

    /** A larger row is saved again as soon as all its receipts have expired, so that no start has to read them. */
    private static final int SMALL_ROW_BYTES = 32 << 10;

    private static final long NO_PAGE = -1;

    private final Store store;
    private final Tuning tuning;
    private final ReceiptMemory memory;

    /** What this batch has taken of the heap, beside its page. */
    private long batchBytes;

    /** A page's number is the count of bytes in all pages before it. */
    private long pageNumber;

    private long trimmedBelow;
    private final ByteWriter page = new ByteWriter(16 << 10);
    private final FieldWriter pageFields = new FieldWriter(page);

    /** For each range with unsaved changes, the first page that has some; oldest first. */
    private final SequencedMap<RangeState, Long> unsavedSince = new LinkedHashMap<>();

    Journal(Store store, Tuning tuning, long receiptBytesMax) {
        this.store = store;
        this.tuning = tuning;
        this.memory = new ReceiptMemory(Math.min(receiptBytesMax, tuning.valueOf(RECEIPT_BYTES_MAX)));
    }

    /** Notes a receipt of the entry that the range has just applied. */
    void addReceipt(RangeState state, Receipt receipt) {
        if (state.form == LogForm.TAGGED) {
            page.writeByte(TAGGED).writeVarint(state.shape.id());
            TaggedReceipts.writeReceipt(pageFields, RECEIPT, receipt, state.applied.timestamp());
        } else {
            page.writeByte(RECEIPT).writeVarint(state.shape.id()).writeLong(state.applied.timestamp());
            PositionalStates.writeReceipt(page, receipt);
        }
    }

    void addHold(RangeState state, Hold hold, long base) {
        page.writeByte(TAGGED).writeVarint(state.shape.id());
        int start = pageFields.begin(NEW_HOLDS);
        TaggedTransactions.writeHold(pageFields, hold, base);
        pageFields.end(start);
    }

    void addDecision(RangeState state, Decision decision) {
        page.writeByte(TAGGED).writeVarint(state.shape.id());
        int start = pageFields.begin(NEW_HOLDS);
        TaggedTransactions.writeDecision(pageFields, decision);
        pageFields.end(start);
    }

    /** Notes an entry that has gone to {@link TransactionApplier#settle}. */
    void addSettlement(RangeState state, byte[] payload) {
        page.writeByte(TAGGED).writeVarint(state.shape.id());
        pageFields.bytes(HOLDS_ENTRY, payload);
    }

    /** Notes the entries that the range has applied in this batch, none of which changed its shape or form. */
    void addPosition(RangeState state, Store.Batch batch) {
        if (state.savedBytes > SMALL_ROW_BYTES && !state.hasReceipts()) {
            save(state, batch);
            return;
        }
        batchBytes += memory.onUsed(state, pageNumber);
        if (state.form == LogForm.TAGGED) {
            page.writeByte(TAGGED).writeVarint(state.shape.id());
            TaggedStates.writeProgress(pageFields, POSITION, state);
        } else {
            PositionalStates.writePosition(page.writeByte(POSITION).writeVarint(state.shape.id()), state.applied);
        }
        unsavedSince.putIfAbsent(state, pageNumber);
    }

    /** Saves a whole state, which must not change again in this batch. It outdates this batch's page too. */
    void save(RangeState state, Store.Batch batch) {
        batchBytes += memory.onUsed(state, pageNumber);
        write(state, batch);
    }

    private void write(RangeState state, Store.Batch batch) {
        unsavedSince.remove(state);
        int format = state.form == LogForm.TAGGED ? TAGGED_FORMAT : POSITIONAL_FORMAT;
        ByteWriter row = new ByteWriter(256).writeByte(format).writeVarint(pageNumber);
        batch.putSystem(
                numbered(STATES, state.shape.id()),
                row.writeBytes(state.encode()).toBytes());
        state.savedBytes = row.size();
        batchBytes += row.size();
    }

    /** A few bytes of entry can cost megabytes here, so the size of its entries does not bound a batch. */
    boolean isBatchFull() {
        return page.size() + batchBytes > tuning.valueOf(BATCH_BYTES);
    }

    void forget(RangeState state, Store.Batch batch) {
        memory.forget(state);
        unsavedSince.remove(state);
        batch.deleteSystem(numbered(STATES, state.shape.id()));
    }

    /** Ends the batch's page. Every batch that touches a range must call this, last. */
    void endPage(Store.Batch batch) {
        for (int i = 0;
                i < tuning.valueOf(SAVES_PER_BATCH_MAX)
                        && pageNumber - oldestNeeded() > tuning.valueOf(UNSAVED_BYTES_MAX);
                i++) {
            write(unsavedSince.firstEntry().getKey(), batch);
        }
        for (RangeState idle; (idle = memory.nextToLeave(pageNumber)) != null; ) {
            if (unsavedSince.containsKey(idle)) {
                idle.dropLargeReplies();
                write(idle, batch);
            }
            shelve(idle);
        }
        if (oldestNeeded() - trimmedBelow > tuning.valueOf(TRIM_EVERY_BYTES)) {
            batch.clearSystem(new Span(numbered(PAGES, trimmedBelow), numbered(PAGES, oldestNeeded())));
            trimmedBelow = oldestNeeded();
        }
        batch.putSystem(numbered(PAGES, pageNumber), page.toBytes());
        pageNumber += page.size() + 1;
        page.clear();
        batchBytes = 0;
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
                case TAGGED_FORMAT -> new Saved(in.readVarint(), RangeState.decode(LogForm.TAGGED, in.readBytes()));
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
            memory.onUsed(saved.state(), NO_PAGE);
            for (RangeState idle; (idle = memory.nextToLeave(pageNumber)) != null; ) {
                shelve(idle);
            }
        });
        snapshot.forEachSystem(Span.ofPrefix(PAGES), (key, row) -> {
            pageNumber = numberOf(key);
            replay(
                    row,
                    id -> savedInPage.getOrDefault(id, Long.MAX_VALUE) < pageNumber ? states.get(id) : null,
                    moved -> {
                        unsavedSince.putIfAbsent(moved, pageNumber);
                        memory.onUsed(moved, NO_PAGE);
                    });
            pageNumber += row.length + 1;
        });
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
        snapshot.forEachSystem(later, (_, row) -> replay(row, id -> id == rangeId ? saved.state() : null, _ -> {}));
        return saved.state();
    }

    /** Replays a page on the states that the function gives for ranges' ids, and tells of each whose position it moves. */
    private static void replay(byte[] row, LongFunction<@Nullable RangeState> states, Consumer<RangeState> onMoved) {
        ByteReader in = new ByteReader(row);
        while (in.hasMore()) {
            int kind = in.readByte();
            long id = in.readVarint();
            RangeState state = states.apply(id);
            switch (kind) {
                case POSITION ->
                    replay(state, new TaggedStates.Progress(PositionalStates.readPosition(in), 0, false), onMoved);
                case RECEIPT -> {
                    long timestamp = in.readLong();
                    replay(state, new Receipt.Replayed(PositionalStates.readReceipt(in), timestamp));
                }
                case TAGGED -> {
                    FieldReader field = FieldReader.ofOne(in);
                    switch (field.number()) {
                        case POSITION -> replay(state, TaggedStates.readProgress(field.fields()), onMoved);
                        case RECEIPT -> replay(state, TaggedReceipts.readReceipt(field.fields()));
                        case NEW_HOLDS ->
                            TaggedTransactions.readInto(
                                    state == null ? new Holds() : state.openHolds(), field.fields());
                        case HOLDS_ENTRY -> {
                            byte[] payload = field.bytes();
                            if (state != null) {
                                TransactionApplier.settle(state.openHolds(), LogCommand.decode(payload), _ -> {});
                            }
                        }
                        default -> field.skip();
                    }
                }
                default -> throw ByteReader.malformed("the journal of ranges has a record of unknown kind " + kind);
            }
        }
    }

    private static void replay(
            @Nullable RangeState state, TaggedStates.Progress progress, Consumer<RangeState> onMoved) {
        if (state != null) {
            progress.applyTo(state);
            onMoved.accept(state);
        }
    }

    private static void replay(@Nullable RangeState state, Receipt.Replayed replayed) {
        if (state != null) {
            state.replay(replayed.receipt(), replayed.timestamp());
        }
    }

    static Key numbered(Key prefix, long number) {
        ByteBuffer key = ByteBuffer.allocate(prefix.length() + Long.BYTES);
        return Key.of(key.put(prefix.bytes()).putLong(number).array());
    }

    static long numberOf(Key key) {
        return ByteBuffer.wrap(key.bytes()).getLong(key.length() - Long.BYTES);
    }
}
