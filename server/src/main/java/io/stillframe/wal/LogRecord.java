package io.stillframe.wal;

import io.stillframe.raft.Entry;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One change, as it is stored: a length, a type, the fields and a checksum. A record has a checksum of its own because
 * old entries are read back without the rest of their batch.
 */
sealed interface LogRecord {
    /** The length, the type and the checksum. */
    int FRAME_BYTES = 9;

    byte APPENDED = 1;
    byte CARRIED = 2;
    byte STATE = 3;
    byte RESET = 4;
    byte WITNESS = 5;
    byte NOTE = 6;
    byte CHECKPOINT = 7;
    byte PARITY = 8;

    int STATE_BYTES = 6 * Long.BYTES + Integer.BYTES;

    /**
     * An entry of a range.
     *
     * @param carried whether it is a copy out of an old segment, which leaves later entries in place
     */
    record Stored(long rangeId, Entry entry, boolean carried) implements LogRecord {}

    /**
     * All that a range's log holds besides its entries. It replaces the range's earlier states.
     *
     * @param reset whether it drops every entry, and not only those up to the base
     */
    record State(
            long rangeId,
            long term,
            int votedFor,
            long commit,
            long baseIndex,
            long baseTerm,
            long lastTimestamp,
            boolean reset)
            implements LogRecord {
        State withBaseOf(State other) {
            return new State(rangeId, term, votedFor, commit, other.baseIndex, other.baseTerm, lastTimestamp, reset);
        }
    }

    /**
     * Every range's state as it would be with all released entries dropped. Its batch also has the note and the
     * witnesses, so nothing before {@code neededFrom} is needed. Recovery uses it only to get past damage.
     */
    record Checkpoint(long neededFrom, List<State> states) implements LogRecord {}

    /** How far a peer's log was seen to reach. */
    record Witness(int node, long position) implements LogRecord {}

    /** The node's own note. It replaces the earlier ones. */
    record Note(byte[] content) implements LogRecord {}

    /** The masked XOR of the sectors between two offsets of the segment file with this salt. Releases before 0.7.1 cannot read it. */
    record Parity(long salt, long from, long to, byte[] sum) implements LogRecord {}

    default int storedBytes() {
        return FRAME_BYTES
                + switch (this) {
                    case Stored stored -> 4 * Long.BYTES + 1 + stored.entry().payload().length;
                    case State _ -> STATE_BYTES;
                    case Checkpoint checkpoint ->
                        Long.BYTES + checkpoint.states().size() * STATE_BYTES;
                    case Witness _ -> Integer.BYTES + Long.BYTES;
                    case Note note -> note.content().length;
                    case Parity parity -> 3 * Long.BYTES + parity.sum().length;
                };
    }

    default void writeTo(ByteBuffer out) {
        int start = out.position();
        out.putInt(storedBytes());
        switch (this) {
            case Stored(long rangeId, Entry entry, boolean carried) -> {
                out.put(carried ? CARRIED : APPENDED).putLong(rangeId);
                out.putLong(entry.index()).putLong(entry.term()).putLong(entry.timestamp());
                out.put((byte) entry.kind().ordinal()).put(entry.payload());
            }
            case State state -> writeState(state, out.put(state.reset() ? RESET : STATE));
            case Checkpoint(long neededFrom, List<State> states) -> {
                out.put(CHECKPOINT).putLong(neededFrom);
                states.forEach(state -> writeState(state, out));
            }
            case Witness(int node, long position) ->
                out.put(WITNESS).putInt(node).putLong(position);
            case Note(byte[] content) -> out.put(NOTE).put(content);
            case Parity(long salt, long from, long to, byte[] sum) ->
                out.put(PARITY).putLong(salt).putLong(from).putLong(to).put(sum);
        }
        out.putInt(Checksums.of(out, start, out.position() - start));
    }

    private static void writeState(State state, ByteBuffer out) {
        out.putLong(state.rangeId());
        out.putLong(state.term()).putInt(state.votedFor()).putLong(state.commit());
        out.putLong(state.baseIndex()).putLong(state.baseTerm()).putLong(state.lastTimestamp());
    }

    /** Reads the record at the buffer's position, and moves past it. */
    static LogRecord readFrom(ByteBuffer bytes) throws DamagedLogException {
        int length = bytes.remaining() < FRAME_BYTES ? 0 : bytes.getInt(bytes.position());
        if (length < FRAME_BYTES || length > bytes.remaining()) {
            throw new DamagedLogException("a record has an impossible length");
        }
        ByteBuffer in = bytes.slice(bytes.position(), length);
        if (!Checksums.trailerMatches(in, length)) {
            throw new DamagedLogException("a record does not match its checksum");
        }
        bytes.position(bytes.position() + length);
        try {
            LogRecord record = readFields(in.position(Integer.BYTES).limit(length - Integer.BYTES));
            if (in.hasRemaining()) {
                throw new DamagedLogException("a record is longer than its fields");
            }
            return record;
        } catch (BufferUnderflowException e) {
            throw new DamagedLogException("a record is shorter than its fields");
        }
    }

    private static LogRecord readFields(ByteBuffer in) throws DamagedLogException {
        byte type = in.get();
        return switch (type) {
            case APPENDED, CARRIED -> new Stored(in.getLong(), readEntry(in), type == CARRIED);
            case STATE, RESET -> readState(in, type == RESET);
            case CHECKPOINT -> readCheckpoint(in);
            case WITNESS -> new Witness(in.getInt(), in.getLong());
            case NOTE -> new Note(readRest(in));
            case PARITY -> new Parity(in.getLong(), in.getLong(), in.getLong(), readRest(in));
            default -> throw new DamagedLogException("a record has the unknown type " + type);
        };
    }

    private static State readState(ByteBuffer in, boolean reset) {
        return new State(
                in.getLong(), in.getLong(), in.getInt(), in.getLong(), in.getLong(), in.getLong(), in.getLong(), reset);
    }

    private static Checkpoint readCheckpoint(ByteBuffer in) {
        long neededFrom = in.getLong();
        List<State> states = new ArrayList<>();
        while (in.hasRemaining()) {
            states.add(readState(in, false));
        }
        return new Checkpoint(neededFrom, states);
    }

    private static Entry readEntry(ByteBuffer in) throws DamagedLogException {
        long index = in.getLong();
        long term = in.getLong();
        long timestamp = in.getLong();
        int kind = Byte.toUnsignedInt(in.get());
        Entry.Kind[] kinds = Entry.Kind.values();
        if (kind >= kinds.length) {
            throw new DamagedLogException("a record has an entry of the unknown kind " + kind);
        }
        return new Entry(index, term, timestamp, kinds[kind], readRest(in));
    }

    private static byte[] readRest(ByteBuffer in) {
        byte[] rest = new byte[in.remaining()];
        in.get(rest);
        return rest;
    }
}
