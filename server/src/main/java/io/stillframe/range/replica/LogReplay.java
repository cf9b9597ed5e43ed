package io.stillframe.range.replica;

import io.stillframe.raft.Membership;
import io.stillframe.raft.RaftLog;
import io.stillframe.range.olddisk.UnbornRanges;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a restarted node has in its log, but not yet in its replicas. Only the node's loop uses it.
 *
 * <p>A range with entries, no replica and no tombstone is <i>unborn</i>: the store had not flushed the split that made it.
 * A split is saved as committed before its right half logs anything. So such a range is born by the time that every
 * replica has applied what it knew to be committed at the start. Otherwise its parent's data is gone, and only a copy can
 * bring it here. See {@code journal/replay.md}.
 */
public final class LogReplay implements UnbornRanges {
    private final Map<Long, RaftLog> unborn = new TreeMap<>();

    /** The index at which each replica's replay ends. */
    private final Map<Replica, Long> ends = new LinkedHashMap<>();

    public void begin(List<Replica> recovered, Map<Long, RaftLog> unbornLogs) {
        recovered.forEach(replica -> ends.put(replica, replica.raft.commit()));
        unborn.putAll(unbornLogs);
    }

    public void onOpened(Replica replica) {
        if (unborn.remove(replica.id) != null) {
            ends.put(replica, replica.raft.commit());
        }
    }

    @Override
    public boolean isUnborn(long rangeId) {
        return unborn.containsKey(rangeId);
    }

    @Override
    public boolean hasUnborn() {
        return !unborn.isEmpty();
    }

    /** Whether the range is unborn, and its keys may still be in a replica here. */
    public boolean mayBeBorn(long rangeId) {
        return isUnborn(rangeId) && awaitsBirths();
    }

    @Override
    public boolean awaitsBirths() {
        forgetFinished();
        return !unborn.isEmpty() && !ends.isEmpty();
    }

    /** Whether some replica has more to replay, and can. */
    public boolean isUnderWay() {
        forgetFinished();
        return ends.keySet().stream()
                .anyMatch(replica -> !replica.isStalled() && !replica.trust().isUnfit());
    }

    /** The latest timestamp that an unborn range has logged, or 0. */
    public long lastUnbornTimestamp() {
        return unborn.values().stream().mapToLong(RaftLog::lastTimestamp).max().orElse(0);
    }

    public long highestUnbornId() {
        return unborn.keySet().stream().reduce(0L, Math::max);
    }

    /** The members of the ranges that may be born, where those have changed since their splits. */
    public Stream<Membership> unbornMemberships() {
        return (awaitsBirths() ? unborn.values().stream() : Stream.<RaftLog>empty())
                .flatMap(log -> log.membershipEntries().stream())
                .map(entry -> Membership.decode(entry.payload()));
    }

    private void forgetFinished() {
        ends.entrySet().removeIf(end -> !end.getKey().hasData() || end.getKey().appliedIndex() >= end.getValue());
    }
}
