package io.stillframe.gateway.cuts;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The topics on which a node may have transactions, or cut ones.
 *
 * @param run a random number for the node's process, whose memory has the details
 * @param sequence rises with each note of the run
 * @param prints the filter of {@link Prints} that a stopping node leaves behind. A keeper shows an empty one in its place
 */
public record Note(
        int node,
        long run,
        long sequence,
        List<Topic> topics,
        @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] prints) {
    /** The sequence of a note on disk, which is not written again for each new one. */
    static final long UNORDERED = 0;

    /** The node of the note that a switchover has brought. Its run is the time of the former source's last write. */
    static final int FORMER_SOURCE = -1;

    Note withPrints(byte @Nullable [] others) {
        return new Note(node, run, sequence, topics, others);
    }
}
