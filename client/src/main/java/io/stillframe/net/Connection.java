package io.stillframe.net;

import io.stillframe.runtime.Loop;

/** An ordered stream of frames. Any thread may use it. */
public interface Connection {
    /** Queues a frame. Returns false, having sent none of it, if the connection is closed or its buffer is full. */
    boolean send(byte[] frame);

    /** What the other end has proved itself to be. Without TLS, everyone is a {@link Role#NODE}. */
    Role peerRole();

    /** From the receiver only. Later frames may then arrive on this loop, in order, which saves handing each over. */
    default void preferLoop(Loop loop) {}

    void close();

    /** Each role may do all that the ones before it may. */
    enum Role {
        READ,
        WRITE,
        ADMIN,
        NODE
    }
}
