package io.stillframe.protocol;

/**
 * A hint of where a range is served.
 *
 * @param leader a node id, or {@link RangeDescriptor#NO_NODE} if none is known
 * @param term the Raft term of the hint; of two routes of one generation, the higher term is newer
 */
public record Route(RangeDescriptor range, int leader, long term) {}
