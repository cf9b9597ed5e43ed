package io.stillframe.gateway.cuts;

import java.util.List;

/**
 * The topics on which a node may have transactions, or cut ones.
 *
 * @param run a random number for the node's process, whose memory has the details
 * @param sequence rises with each note of the run
 */
public record Note(int node, long run, long sequence, List<Topic> topics) {
    /** The sequence of a note on disk, which is not written again for each new one. */
    static final long UNORDERED = 0;
}
