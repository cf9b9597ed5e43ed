package io.stillframe.net;

import io.stillframe.runtime.Loop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens connections. Addresses are {@code host:port}. */
public interface Network {
    /**
     * Returns at once; frames sent meanwhile wait. A name is looked up anew, and leads to any of its addresses that
     * accepts. The receiver runs on the loop, and hears of a failure to connect.
     */
    Connection connect(String address, Loop loop, Receiver receiver);

    /** All that an address now stands for, sorted. Call it on the loop, where it also completes, perhaps after seconds. */
    default CompletableFuture<List<String>> addressesOf(String address, Loop loop) {
        return CompletableFuture.completedFuture(List.of(address));
    }

    /**
     * Takes a frame in place of {@link Receiver#onFrame}.
     *
     * @param room is filled with the frame's last bytes
     * @param onFilled then gets those before them
     */
    record Tail(ByteBuffer room, Consumer<byte[]> onFilled) {}

    /** Gets one connection's frames, in order. */
    interface Receiver {
        void onFrame(byte[] frame);

        /**
         * A large frame that starts with these bytes is arriving, and memory is short. Returns true if the receiver has
         * refused it, so that it can be skipped. Otherwise it is delivered as usual.
         */
        default boolean refuses(byte[] start) {
            return false;
        }

        /** A large frame of this length is arriving. A receiver that trusts its sender may say where its end is to go. */
        default @Nullable Tail tailOf(byte[] start, int frameBytes) {
            return null;
        }

        /** Bytes of a frame are still arriving. It is called a few times a second while that lasts. */
        default void onSlowFrame() {}

        /** Called once, last. */
        void onClosed(String reason);
    }
}
