package io.stillframe.range;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import java.util.List;

/**
 * One replica at one moment. Counters start at 0 when the node starts or the replica is made.
 *
 * @param leading whether this replica leads and can serve
 * @param hasData false while the replica waits for, or receives, a copy
 * @param appliedHash the running hash of its effects up to the applied index
 * @param lagging on a leader, the members that are down or far behind
 * @param requests reads and writes that it has served as leader
 * @param writtenBytes key and value bytes that it has applied
 * @param restoredBytes those of them that came while a restore had it fenced
 * @param awaitsLoad whether a restore or an import has yet to fill it
 * @param sampledKeys the keys of some recent requests
 */
public record ReplicaStatus(
        Route route,
        boolean leading,
        boolean hasData,
        long appliedIndex,
        long appliedHash,
        List<Integer> lagging,
        long requests,
        long writtenBytes,
        long restoredBytes,
        boolean awaitsLoad,
        List<Key> sampledKeys) {}
