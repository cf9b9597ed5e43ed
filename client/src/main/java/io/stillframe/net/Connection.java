package io.stillframe.net;

import io.stillframe.runtime.Loop;
import java.nio.ByteBuffer;

/** An ordered stream of frames. Any thread may use it. */
public interface Connection {
    /** Queues a frame. Returns false, having sent none of it, if the connection is closed or its buffer is full. */
    boolean send(byte[] frame);

    /** The same for a frame in two parts. The second may be read until it has been sent, and must not change. */
    default boolean send(byte[] head, ByteBuffer tail) {
        return send(ByteBuffer.allocate(head.length + tail.remaining())
                .put(head)
                .put(tail.duplicate())
                .array());
    }

    /** What the other end has proved itself to be. Without TLS, everyone is a {@link Role#NODE}. */
    Bearer peer();

    /** The other end's {@code host:port}, for the audit log. Empty if the network has no such thing. */
    default String peerAddress() {
        return "";
    }

    /** From the receiver only. Later frames may then arrive on this loop, in order, which saves handing each over. */
    default void preferLoop(Loop loop) {}

    /** On its loop only. How many packets TCP has sent again so far, or 0 if the system does not tell. */
    default long resentPackets() {
        return 0;
    }

    void close();

    /** Each role may do all that the ones before it may. */
    enum Role implements Bearer {
        READ,
        WRITE,
        ADMIN,
        NODE
    }
}
