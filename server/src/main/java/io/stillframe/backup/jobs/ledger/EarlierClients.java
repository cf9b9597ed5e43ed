package io.stillframe.backup.jobs.ledger;

import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import java.util.Objects;

/**
 * Java clients hold to a cluster's id, which outlasts its history. Those of a former source, and those that a switchover has
 * sent to a standby, may use its next history only if a switchover opened that, or once it has been declared the successor or reopened.
 */
final class EarlierClients {
    private static final String KEY = "last";

    /**
     * @param sentHere whether a switchover may have sent clients here since the cluster last opened
     * @param undeclaredSince see {@link io.stillframe.protocol.FindSuccessor.Reply}
     */
    record Row(boolean sentHere, long undeclaredSince) {
        static final Row NONE = new Row(false, 0);
    }

    private final Term term;
    private final Forks forks;
    private final MetaTable<Row> table;

    EarlierClients(Term term, Forks forks) {
        this.term = term;
        this.forks = forks;
        table = term.leader().table("earlier-clients.1", Row.class);
    }

    boolean mayBeSentHere() {
        return row().sentHere();
    }

    long undeclaredSince() {
        return row().undeclaredSince();
    }

    void noteSentHere(Changes changes) {
        put(new Row(true, undeclaredSince()), changes);
    }

    /** Takes what the nodes remember of a row that a repair has lost. */
    void recall(long undeclaredSince, Changes changes) {
        put(new Row(mayBeSentHere(), undeclaredSince), changes);
    }

    Changes noteDeclared(Changes changes) {
        return put(new Row(mayBeSentHere(), 0), changes);
    }

    /** For a restore of all keys that is about to open them. Safe to repeat. */
    Changes noteOpening(Job restore, boolean wasClosed, Changes changes) {
        boolean isSwitchover = restore.order().mode().follows()
                && restore.following().promotion() == Following.Promotion.BY_SWITCHOVER;
        long since = undeclaredSince();
        if (isSwitchover) {
            since = 0;
        } else if ((wasClosed
                        || ((mayBeSentHere() || since != 0)
                                && forks.formerClusterOf(restore).isPresent()))
                && term.cluster().has(Feature.CLUSTER_ROLES)) {
            since = restore.restore().visibleAt().orElseThrow();
        }
        return put(new Row(false, since), changes);
    }

    private Changes put(Row next, Changes changes) {
        return next.equals(row()) ? changes : changes.put(table, KEY, next);
    }

    private Row row() {
        return Objects.requireNonNullElse(table.get(KEY), Row.NONE);
    }
}
