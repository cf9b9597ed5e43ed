package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Membership;
import io.stillframe.range.hold.HeldKeys;
import io.stillframe.range.hold.Holds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state, apart from its keys. Once it is in the store, only the writer touches it; the range loop holds
 * it as a handle and learns of changes from {@link Applied}.
 */
public final class RangeState {
    /** Starts a tagged offer. A positional one starts with the range's id, which is never 0. */
    private static final int TAGGED_OFFER = 0;

    RangeShape shape;
    LogPosition applied;

    /** It turns tagged with the first tagged entry, so at the same point of the log on every replica. */
    LogForm form = LogForm.POSITIONAL;

    /** The {@link RunningHash} of its entries since then, and 0 before. */
    long hash;

    Trust trust = Trust.TRUSTED;

    /** Up to here another replica has confirmed what its writes did. It is stored only while it is the applied index. */
    long confirmedIndex;

    /** Null while it has no part in any transaction. */
    @Nullable
    Holds holds;

    UnreadableKeys unreadable = UnreadableKeys.NONE;

    /** Where a remnant's {@link Tail} ends, if it has one. */
    @Nullable
    LogPosition tailEnd;

    private HeldKeys heldKeys = HeldKeys.NONE;
    private Sessions sessions;

    /** If present, it stands in for the sessions. */
    private @Nullable ShelvedSessions shelved;

    /** The size of its row in the store. */
    int savedBytes;

    /** Its {@link #heldBytes} as of its last commit. The journal's lock guards it. */
    long countedHeldBytes;

    /** Whether the next entry waits for cold keys. It is not stored. */
    boolean parked;

    /** The writer that has {@linkplain Journal#claim claimed} it. */
    volatile @Nullable Thread writer;

    RangeState(RangeShape shape, LogPosition applied, Sessions sessions) {
        this.shape = shape;
        this.applied = applied;
        this.sessions = sessions;
    }

    public static RangeState founded(RangeDescriptor descriptor) {
        return new RangeState(RangeShape.of(descriptor), LogPosition.first(0), new Sessions());
    }

    /** With {@code gated}, its keys are behind {@linkplain FenceToken#GATE the gate} from its first moment. */
    public static RangeState founded(RangeDescriptor descriptor, boolean gated) {
        RangeState state = founded(descriptor);
        if (gated && descriptor.holdsKeys()) {
            state.shape = state.shape.with(Fences.gate(descriptor.span()));
        }
        return state;
    }

    /** A replica that claims its span but has no data, because it waits for a copy. */
    public static RangeState hollow(RangeDescriptor descriptor) {
        return new RangeState(RangeShape.of(descriptor), LogPosition.NONE, new Sessions());
    }

    /** A remnant's share of this state, which must not be used for anything else afterwards. */
    RangeState partFor(RangeDescriptor remnant) {
        Span span = remnant.span();
        long sealedAt = shape.sealedAt(applied);
        MergeRole role = shape.isFrozen() ? shape.merge() : new MergeRole.None();
        RangeState part = new RangeState(
                new RangeShape(remnant, role, shape.fences().within(span)),
                applied,
                peekAtSessions().half(span, sealedAt));
        part.form = form;
        part.hash = hash;
        part.trust = trust;
        part.holds = Holds.within(span, List.of(peekAtHolds()));
        part.publishHolds();
        return part;
    }

    /** All but its receipts and holds, which follow by {@link #encodeReceipts}. */
    public byte[] encodeOffer() {
        return encodeOffer(false);
    }

    /** An offer is one message, and fences only ever grow. So they follow too. */
    public byte[] encodeOffer(boolean fencesFollow) {
        ByteWriter out = new ByteWriter(256);
        return write(
                form == LogForm.TAGGED ? out.writeByte(TAGGED_OFFER) : out,
                fencesFollow ? Fences.NONE : shape.fences(),
                new Sessions(),
                null);
    }

    public static RangeState decodeOffer(byte[] bytes) {
        return bytes.length > 0 && bytes[0] == TAGGED_OFFER
                ? TaggedStates.readState(FieldReader.of(bytes, 1))
                : PositionalStates.readState(new ByteReader(bytes), PositionalStates::readFlatSessions);
    }

    /**
     * The offer of a confirmed state, as its receiver is to store it. What the sender had stored of its own standing may be out of
     * date. A state from before the receiver joined lists it as a learner, as a later entry will.
     */
    public static byte[] endorseOffer(byte[] offer, int receiver) {
        RangeState state = decodeOffer(offer);
        state.trust = Trust.TRUSTED;
        state.confirm();
        RangeDescriptor range = state.shape.descriptor();
        if (!range.hasMember(receiver)) {
            Membership members = state.shape.membership().withLearner(receiver);
            state.shape = state.shape.next(range.id(), range.generation() - 1, range.span(), members, range.pinned());
        }
        return state.encodeOffer();
    }

    byte[] encodeReceipts() {
        return encodeReceipts(false);
    }

    /** Empty if there are none. */
    public byte[] encodeReceipts(boolean withFences) {
        Sessions all = peekAtSessions();
        ByteWriter out = new ByteWriter(256);
        if (form == LogForm.TAGGED) {
            TaggedReceipts.writeSessions(new FieldWriter(out), all);
            TaggedStates.writeHolds(new FieldWriter(out), holds);
            TaggedStates.writeFences(new FieldWriter(out), withFences ? shape.fences() : Fences.NONE);
        } else if (!all.isEmpty()) {
            PositionalStates.writeSessions(out, all);
        }
        return out.toBytes();
    }

    void decodeReceipts(byte[] bytes) {
        sessions = switch (form) {
            case POSITIONAL -> PositionalStates.readSessions(new ByteReader(bytes));
            case TAGGED -> {
                FieldReader in = FieldReader.of(bytes, 0);
                List<Fences.Fence> fences = new ArrayList<>(0);
                Sessions read = TaggedReceipts.readSessions(in, () -> {
                    if (in.number() == TaggedStates.HOLDS) {
                        TaggedTransactions.readInto(openHolds(), in.fields());
                    } else if (in.number() == TaggedStates.FENCE) {
                        fences.add(TaggedStates.readFence(in.fields()));
                    } else {
                        in.skip();
                    }
                });
                shape = shape.with(shape.fences().plus(new Fences(fences)));
                yield read;
            }
        };
    }

    byte[] encode() {
        return write(new ByteWriter(256), shape.fences(), peekAtSessions(), holds);
    }

    static RangeState decode(LogForm form, byte[] bytes) {
        return switch (form) {
            case POSITIONAL -> PositionalStates.readState(new ByteReader(bytes), PositionalStates::readSessions);
            case TAGGED -> TaggedStates.readState(FieldReader.of(bytes, 0));
        };
    }

    /** The positional form always has all its fences. */
    private byte[] write(ByteWriter out, Fences fences, Sessions included, @Nullable Holds includedHolds) {
        switch (form) {
            case POSITIONAL -> PositionalStates.writeState(out, this, included);
            case TAGGED -> {
                TaggedStates.writeState(new FieldWriter(out), this, fences, included);
                TaggedStates.writeHolds(new FieldWriter(out), includedHolds);
            }
        }
        return out.toBytes();
    }

    /** The sessions, for an entry with this timestamp. Any that are shelved come back into memory. */
    Sessions sessions(long timestamp) {
        sweep(timestamp);
        sessions = peekAtSessions();
        shelved = null;
        return sessions;
    }

    private Sessions peekAtSessions() {
        return shelved == null ? sessions : shelved.read();
    }

    /** No entry that is still to be applied may be stamped below the timestamp. */
    void sweep(long timestamp) {
        if (shelved != null && shelved.areExpired(timestamp)) {
            shelved = null;
        }
        sessions.sweep(timestamp);
    }

    /** Keeps only the sessions of its own span, and returns those of the other. */
    Sessions divideSessions(Span other, long timestamp) {
        Sessions whole = sessions(timestamp);
        sessions = whole.half(shape.span(), timestamp);
        return whole.half(other, timestamp);
    }

    void replay(Receipt receipt, long timestamp) {
        if (shelved == null) {
            sessions.add(receipt, timestamp);
        } else {
            shelved.add(receipt, timestamp);
        }
    }

    void dropLargeReplies() {
        sessions = sessions.withoutLargeReplies();
    }

    /** Frees the memory of its sessions, all of which the supplier must be able to read from now on. */
    void shelve(Supplier<Sessions> saved) {
        shelved = new ShelvedSessions(saved, sessions.newestIssuedAt());
        sessions = new Sessions();
    }

    Holds openHolds() {
        if (holds == null) {
            holds = new Holds();
        }
        return holds;
    }

    /** Only for the store's writer, and only to read. */
    public Holds peekAtHolds() {
        return holds == null ? new Holds() : holds;
    }

    /** Call it only once the store shows all that has been applied. */
    void publishHolds() {
        if (holds != null) {
            heldKeys = holds.publish();
            holds = holds.isEmpty() ? null : holds;
        }
    }

    public HeldKeys heldKeys() {
        return heldKeys;
    }

    boolean hasHolds() {
        return holds != null && !holds.isEmpty();
    }

    /** The batch in hand counts only if it has ended every hold. */
    long heldBytes() {
        return hasHolds() ? heldKeys.heapBytes() : 0;
    }

    boolean hasReceipts() {
        return shelved != null || !sessions.isEmpty();
    }

    long receiptBytesInMemory() {
        return sessions.heapBytes();
    }

    public RangeShape shape() {
        return shape;
    }

    public long hash() {
        return hash;
    }

    public Trust trust() {
        return trust;
    }

    boolean isConfirmed() {
        return hash == 0 || confirmedIndex == applied.index();
    }

    void confirm() {
        confirmedIndex = applied.index();
    }

    public long confirmedIndex() {
        return confirmedIndex;
    }

    /** For a remnant, the last entry of which it knows the effects. */
    public LogPosition tailEnd() {
        return tailEnd == null ? applied : tailEnd;
    }

    public LogPosition applied() {
        return applied;
    }
}
