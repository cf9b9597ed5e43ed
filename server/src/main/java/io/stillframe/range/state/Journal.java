package io.stillframe.range.state;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.Store;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Keeps every {@link RangeState} in the store, atomically with its keys, at the cost of one row a batch.
 *
 * <p>A range's whole state is saved seldom. Each batch adds one numbered page, with the applied positions and receipts
 * of all the ranges in it. Recovery reads the saved states and replays the pages that came after each. A row for each
 * range and each receipt would instead double the store's work for a small write. See
 * {@code journal/at-most-once-writes.md}.
 */
final class Journal {
    private static final int FORMAT = 1;
    private static final Key STATES = Key.of("range/");
    private static final Key PAGES = Key.of("journal/");
    private static final int POSITION = 1;
    private static final int RECEIPT = 2;

    /** A range is saved once this many bytes of pages have followed its first unsaved change. */
    private static final Knob UNSAVED_BYTES_MAX = Knob.limit("unsaved bytes of the journal", 8 << 20);

    private static final Knob SAVES_PER_BATCH_MAX = Knob.limit("saves in a batch", 8);
    private static final Knob TRIM_EVERY_BYTES = Knob.limit("bytes between trims", 4 << 20);

    private final Tuning tuning;

    /** A page's number is the count of bytes in all pages before it. */
    private long pageNumber;

    private long trimmedBelow;
    private final ByteWriter page = new ByteWriter(16 << 10);

    /** For each range with unsaved changes, the first page that has some; oldest first. */
    private final SequencedMap<RangeState, Long> unsavedSince = new LinkedHashMap<>();

    Journal(Tuning tuning) {
        this.tuning = tuning;
    }

    /** Notes a receipt of the entry that the range has just applied. */
    void addReceipt(RangeState state, Receipt receipt) {
        page.writeByte(RECEIPT).writeVarint(state.shape.id()).writeLong(state.applied.timestamp());
        receipt.write(page);
    }

    void addPosition(RangeState state) {
        state.applied.write(page.writeByte(POSITION).writeVarint(state.shape.id()));
        unsavedSince.putIfAbsent(state, pageNumber);
    }

    /** Saves a whole state, which must not change again in this batch. It outdates this batch's page too. */
    void save(RangeState state, Store.Batch batch) {
        unsavedSince.remove(state);
        ByteWriter row = new ByteWriter(256).writeByte(FORMAT).writeVarint(pageNumber);
        batch.putSystem(
                numbered(STATES, state.shape.id()),
                row.writeBytes(state.encode()).toBytes());
    }

    void forget(RangeState state, Store.Batch batch) {
        unsavedSince.remove(state);
        batch.deleteSystem(numbered(STATES, state.shape.id()));
    }

    /** Ends the batch's page. Every batch that touches a range must call this, last. */
    void endPage(Store.Batch batch) {
        for (int i = 0;
                i < tuning.valueOf(SAVES_PER_BATCH_MAX)
                        && pageNumber - oldestNeeded() > tuning.valueOf(UNSAVED_BYTES_MAX);
                i++) {
            save(unsavedSince.firstEntry().getKey(), batch);
        }
        if (oldestNeeded() - trimmedBelow > tuning.valueOf(TRIM_EVERY_BYTES)) {
            batch.clearSystem(new Span(numbered(PAGES, trimmedBelow), numbered(PAGES, oldestNeeded())));
            trimmedBelow = oldestNeeded();
        }
        batch.putSystem(numbered(PAGES, pageNumber), page.toBytes());
        pageNumber += page.size() + 1;
        page.clear();
    }

    private long oldestNeeded() {
        return unsavedSince.isEmpty() ? pageNumber : unsavedSince.firstEntry().getValue();
    }

    /** Reads every range's state, by id. */
    Map<Long, RangeState> recover(Store.Snapshot snapshot) {
        Map<Long, RangeState> states = new TreeMap<>();
        Map<Long, Long> savedInPage = new HashMap<>();
        snapshot.forEachSystem(Span.ofPrefix(STATES), (key, row) -> {
            ByteReader in = new ByteReader(row);
            if (in.readByte() != FORMAT) {
                throw ByteReader.malformed("a range was saved by a newer Stillframe; upgrade this node");
            }
            savedInPage.put(numberOf(key), in.readVarint());
            states.put(numberOf(key), RangeState.decode(in.readBytes()));
        });
        snapshot.forEachSystem(Span.ofPrefix(PAGES), (key, row) -> {
            pageNumber = numberOf(key);
            replay(new ByteReader(row), states, savedInPage);
            pageNumber += row.length + 1;
        });
        return states;
    }

    private void replay(ByteReader in, Map<Long, RangeState> states, Map<Long, Long> savedInPage) {
        while (in.hasMore()) {
            int kind = in.readByte();
            long id = in.readVarint();
            RangeState state = savedInPage.getOrDefault(id, Long.MAX_VALUE) < pageNumber ? states.get(id) : null;
            if (kind == POSITION) {
                LogPosition position = LogPosition.read(in);
                if (state != null) {
                    state.applied = position;
                    unsavedSince.putIfAbsent(state, pageNumber);
                }
            } else if (kind == RECEIPT) {
                long timestamp = in.readLong();
                Receipt receipt = Receipt.read(in);
                if (state != null) {
                    state.sessions.add(receipt, timestamp);
                }
            } else {
                throw ByteReader.malformed("the journal of ranges has a record of unknown kind " + kind);
            }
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
