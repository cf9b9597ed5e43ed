package io.stillframe.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request, as {@link RequestParser} found it. */
sealed interface Frame {
    /**
     * A command's name and arguments.
     *
     * @param heldBytes about how much memory they take
     */
    record Words(List<byte[]> words, long heldBytes) implements Frame {}

    /**
     * A request that was read to its end but not kept. The connection is still usable.
     *
     * @param command what its first word named, if anything
     */
    record Skipped(@Nullable Command command, Refusal refusal) implements Frame {}

    /** Bytes that are not the protocol. Nothing after them can be trusted. */
    record Malformed(String problem) implements Frame {}
}
