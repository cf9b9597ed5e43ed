package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state, apart from its keys. Once it is in the store, only the writer touches it; the range loop holds
 * it as a handle and learns of changes from {@link Applied}.
 */
public final class RangeState {
    RangeShape shape;
    LogPosition applied;
    private Sessions sessions;

    /** If present, it stands in for the sessions. */
    private @Nullable ShelvedSessions shelved;

    /** The size of its row in the store. */
    int savedBytes;

    /** Whether the next entry waits for cold keys. It is not stored. */
    boolean parked;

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

    /** Reads a copy's offer, or a state that version 0.5.0 or an earlier one saved. */
    public static RangeState decodeFlat(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new RangeState(RangeShape.read(in), LogPosition.read(in), Sessions.readFlat(in));
    }

    /** The form that every version reads. Without receipts, they must follow by {@link #encodeReceipts}. */
    public byte[] encodeFlat(boolean withReceipts) {
        ByteWriter out = writeHead();
        (withReceipts ? peekAtSessions() : new Sessions()).writeFlat(out);
        return out.toBytes();
    }

    /** Empty if there are none. */
    public byte[] encodeReceipts() {
        Sessions all = peekAtSessions();
        ByteWriter out = new ByteWriter(256);
        if (!all.isEmpty()) {
            all.write(out);
        }
        return out.toBytes();
    }

    void decodeReceipts(byte[] bytes) {
        sessions = Sessions.read(new ByteReader(bytes));
    }

    static RangeState decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new RangeState(RangeShape.read(in), LogPosition.read(in), Sessions.read(in));
    }

    byte[] encode() {
        ByteWriter out = writeHead();
        peekAtSessions().write(out);
        return out.toBytes();
    }

    private ByteWriter writeHead() {
        ByteWriter out = new ByteWriter(256);
        shape.write(out);
        applied.write(out);
        return out;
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

    boolean hasReceipts() {
        return shelved != null || !sessions.isEmpty();
    }

    long receiptBytesInMemory() {
        return sessions.heapBytes();
    }

    public RangeShape shape() {
        return shape;
    }

    public LogPosition applied() {
        return applied;
    }
}
