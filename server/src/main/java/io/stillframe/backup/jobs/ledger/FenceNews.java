package io.stillframe.backup.jobs.ledger;

import io.stillframe.backup.jobs.ledger.ClusterFence.Closed;
import io.stillframe.backup.jobs.ledger.ClusterFence.Row;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.range.RepairPort.RoleSeen;
import io.stillframe.range.state.FenceToken;
import org.jspecify.annotations.Nullable;

/**
 * What a repair has learnt of the {@link ClusterFence}, whose row may have gone back in time.
 *
 * @param notice the nodes', unless it is known to be outdated
 * @param bornAt that birth, which has ended every earlier pause and closing; or 0
 * @param reopenedAt the last {@code reopen} that the nodes remember, or 0
 * @param doubtsPause whether the row's pause may have led to a switchover that nobody remembers
 * @param hasLostRestore whether a job that the group has forgotten keeps all keys closed
 * @param undoneAt when such a job last ended an undoing, the greatest time if it was cut off in one, or 0
 */
public record FenceNews(
        long now,
        RoleSeen ranges,
        FindSuccessor.@Nullable Reply notice,
        long bornAt,
        long reopenedAt,
        boolean doubtsPause,
        boolean hasLostRestore,
        long undoneAt) {

    private static final String CLOSED = "it was closed before `range repair`";
    private static final String PAUSED =
            "`range repair` found it paused for a switchover, which may have been completed";
    private static final String ADRIFT =
            "it was a standby or was being restored, and `range repair` has lost that job, so its keys may be incomplete or of different times";

    /** The row as it should be. It is the same one if there is no news. */
    Row amend(Row stored) {
        Row row = afterBirth(stored);
        if (ranges.token() > row.token()) {
            row = afterBirth(asInRanges(row));
        }
        if (!row.stands() && reopenedAt > row.reopenedAt()) {
            row = new Row(row.token(), false, null, null, reopenedAt, row.bornAt(), row.settled());
        }
        String why = notice == null ? null : notice.closedBecause();
        if (notice != null && why != null) {
            FindSuccessor.Successor addresses = notice.successor();
            return closing(row, new Closed(addresses == null ? Closed.UNKNOWN : addresses.clusterId(), why, addresses));
        }
        if (row.closed() == null && hasLostRestore) {
            return closing(row, Closed.forUnknown(ADRIFT));
        }
        return row.closed() == null && row.paused() && doubtsPause ? closing(row, Closed.forUnknown(PAUSED)) : row;
    }

    /**
     * Whether a closed cluster may no longer have the keys that it was closed with. A cancelled rejoin leaves those whole, and says so
     * with a token that is later than its undoing.
     */
    boolean doubtsKeys(Row amended) {
        Closed closed = amended.closed();
        return closed != null
                && (closed.why().equals(ADRIFT)
                        ? undoneAt == Long.MAX_VALUE
                        : hasLostRestore || undoneAt > amended.changedAt());
    }

    private Row afterBirth(Row row) {
        if (!row.stands() || row.changedAt() >= bornAt) {
            return row;
        }
        long since = row.closed() == null ? row.reopenedAt() : bornAt;
        return new Row(FenceToken.ofCluster(row.token(), bornAt, false), false, null, null, since, bornAt, false);
    }

    private Row asInRanges(Row row) {
        long token = ranges.token();
        if (!ranges.stands()) {
            long since = row.closed() == null ? row.reopenedAt() : FenceToken.timeOf(token);
            return new Row(token, false, null, null, since, 0, false);
        }
        boolean closes = FenceToken.closes(token);
        Closed closed = closes && row.closed() == null ? Closed.forUnknown(CLOSED) : row.closed();
        return new Row(token, !closes, null, closed, row.reopenedAt(), 0, false);
    }

    /** A new token gets past any that a replica has only logged. The row keeps an earlier time, so that a birth which is found later opens it. */
    private Row closing(Row row, Closed closed) {
        long token = row.isShut() ? row.token() : FenceToken.ofCluster(row.token(), now, true);
        return new Row(token, false, null, closed, row.reopenedAt(), 0, false, Math.max(row.changedAt(), bornAt + 1));
    }
}
