package io.stillframe.protocol;

import java.util.List;

/**
 * One page of a change feed. It may be empty, and its cursor still further on.
 *
 * @param cursor where the next page starts. It is plain ASCII, and works on any node and in any client
 * @param resolved every version at or below this timestamp is in this page or an earlier one. It never falls
 * @param versions deletes included, and in order for each key. Some may be above {@code resolved}
 * @param awaitsRestore whether the feed has caught up except for keys that a restore or an import has closed
 */
public record ChangePage(String cursor, long resolved, List<Version> versions, boolean awaitsRestore) {}
