package io.stillframe.range.state;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.hold.Hold;
import io.stillframe.range.hold.Holds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** What one batch adds to the {@link Journal}. Its writer fills it without a lock, and it gets its number at the commit. */
final class JournalPage {
    private static final int POSITION = 1;
    private static final int RECEIPT = 2;

    /** A record with one field, whose number is one of those two, or of the next two. */
    private static final int TAGGED = 3;

    private static final int NEW_HOLDS = 4;

    /** A log entry that changes or ends holds or decisions. */
    private static final int HOLDS_ENTRY = 5;

    private static final Knob BATCH_BYTES = Knob.limit("bytes of states and receipts in a batch", 8 << 20);

    /** A larger row is saved again as soon as all its receipts and holds have ended, so that no start has to read them. */
    static final int SMALL_ROW_BYTES = 32 << 10;

    sealed interface Change {}

    record Advanced(RangeState state) implements Change {}

    record Saved(RangeState state, byte[] encoded) implements Change {}

    record Forgotten(RangeState state) implements Change {}

    final List<Change> changes = new ArrayList<>();
    private final ByteWriter page;
    private final FieldWriter pageFields;
    private final Anchors pageAnchors = new Anchors();

    /** What the batch has taken of the heap, beside its page. */
    private long batchBytes;

    JournalPage(int expectedBytes) {
        page = new ByteWriter(expectedBytes);
        pageFields = new FieldWriter(page);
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
        TaggedTransactions.writeHold(pageFields, hold, base, pageAnchors);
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
    void addPosition(RangeState state) {
        if (state.savedBytes > SMALL_ROW_BYTES && !state.hasReceipts() && !state.hasHolds()) {
            save(state);
            return;
        }
        if (state.form == LogForm.TAGGED) {
            page.writeByte(TAGGED).writeVarint(state.shape.id());
            TaggedStates.writeProgress(pageFields, POSITION, state);
        } else {
            PositionalStates.writePosition(page.writeByte(POSITION).writeVarint(state.shape.id()), state.applied);
        }
        changes.add(new Advanced(state));
    }

    /** Saves a whole state, which must not change again in this batch. It outdates this page too. */
    void save(RangeState state) {
        byte[] encoded = state.encode();
        batchBytes += encoded.length;
        changes.add(new Saved(state, encoded));
    }

    void forget(RangeState state) {
        changes.add(new Forgotten(state));
    }

    void countReceipts(long grownBytes) {
        batchBytes += Math.max(0, grownBytes);
    }

    /** A few bytes of entry can cost megabytes here, so the size of its entries does not bound a batch. */
    boolean isFull(Tuning tuning) {
        return page.size() + batchBytes > tuning.valueOf(BATCH_BYTES);
    }

    byte[] toBytes() {
        return page.toBytes();
    }

    /** Replays a page on the states that the function gives for ranges' ids, and tells of each whose position it moves. */
    static void replay(byte[] row, LongFunction<@Nullable RangeState> states, Consumer<RangeState> onMoved) {
        ByteReader in = new ByteReader(row);
        Anchors anchors = new Anchors();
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
                                    state == null ? new Holds() : state.openHolds(), field.fields(), anchors);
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
}
