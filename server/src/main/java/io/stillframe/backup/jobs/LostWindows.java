package io.stillframe.backup.jobs;

import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;

/**
 * The periods in which repaired ranges may have lost writes. No backup that this cluster completes ends inside one. So a
 * backup that does may hold writes that the cluster no longer has, and nothing may follow it.
 */
public final class LostWindows {

    public static final long OPEN = Long.MAX_VALUE;

    /**
     * One period, without its start.
     *
     * @param historyFrom no job may read an earlier time
     */
    record Row(long after, long until, long historyFrom) {}

    private final MetaTable<Row> table;
    private boolean planning;

    LostWindows(MetaLeader leader) {
        table = leader.table("lost-windows.1", Row.class);
    }

    /** Whether a repair is under way, beside which no backup may begin. */
    public boolean isOpen() {
        return planning || table.rows().values().stream().anyMatch(row -> row.until() == OPEN);
    }

    public void setPlanning(boolean underWay) {
        planning = underWay;
    }

    public Changes forget(String key, Changes changes) {
        return changes.delete(table, key);
    }

    Changes put(String key, Row row, Changes changes) {
        return changes.put(table, key, row);
    }

    long historyFrom() {
        return table.rows().values().stream().mapToLong(Row::historyFrom).max().orElse(0);
    }

    /** The failure passes unless an operator gave the time. */
    void requireUsable(long asOf, boolean given) {
        if (!given && (isOpen() || contains(asOf) || asOf < historyFrom())) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the end of `range repair`");
        }
        if (contains(asOf) || asOf < historyFrom()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "`range repair` could not bring back the state of " + Timestamps.format(asOf)
                            + ". Choose a time after the repair");
        }
    }

    void requireFollowable(long backupTime) {
        if (contains(backupTime) || backupTime < historyFrom()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the collection's newest backup is as of " + Timestamps.format(backupTime)
                            + ", and `range repair` could not bring back that state. Take a full backup");
        }
    }

    private boolean contains(long timestamp) {
        return table.rows().values().stream().anyMatch(row -> row.after() < timestamp && timestamp <= row.until());
    }
}
