package io.stillframe.rpc;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;

/** A frame's first byte. The order is part of the protocol: add new kinds last. */
public enum FrameKind {
    /** See {@link Hello}. */
    HELLO,
    /** A reason, in place of a hello. The connection then closes. */
    REFUSAL,
    /** An id and a data request. A write may add when it was first sent, which version 0.5.0 ignores. */
    REQUEST,
    /** An id, the node's clock and a response. A call that fails is answered this way too. */
    RESPONSE,
    /** An id, a call's name, its JSON and any cargo. */
    CALL,
    /** An id, the node's clock and the JSON of a call's reply. */
    REPLY,
    /** A node's id. The receiver passes all later frames on to that node, and its answers back, from its hello on. */
    RELAY,
    /** From a node that relays, before any request: who its caller has proved to be, and the caller's address. */
    RELAYED;

    private static final FrameKind[] ALL = values();

    public static FrameKind read(ByteReader in) {
        return in.readEnum(ALL);
    }

    public ByteWriter start(int expectedBytes) {
        return new ByteWriter(expectedBytes).writeByte(ordinal());
    }
}
