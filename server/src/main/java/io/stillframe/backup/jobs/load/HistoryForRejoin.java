package io.stillframe.backup.jobs.load;

import io.stillframe.backup.jobs.ledger.ClusterRole;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import java.time.Duration;

/**
 * Only a former source's history has every write that its successor lacks. So a closed cluster keeps all of it, however long its operator
 * takes to rejoin or reopen it. It takes no writes meanwhile, so nothing piles up.
 */
record HistoryForRejoin(Term term, Ledger ledger) {
    private static final String OWNER = "the closed cluster";
    private static final Duration TICK = Duration.ofMillis(250);

    /** The hold is renewed, and not made for ever, since version 0.8.0 would never release it. */
    private static final int RENEWALS_PER_RETENTION = 4;

    void start() {
        term.repeatWithTime(TICK, this::tick);
    }

    private void tick() {
        Duration retention = term.leader().settings().get(Setting.HISTORY_RETENTION);
        Protection held = term.leader().protections().stream()
                .filter(protection -> protection.owner().equals(OWNER))
                .findFirst()
                .orElse(null);
        ClusterRole role = ledger.role();
        if (!(role instanceof ClusterRole.Closed || role instanceof ClusterRole.Rejoining)) {
            if (held != null) {
                term.leader().changes().release(OWNER).commit();
            }
        } else if (held == null || term.time() - held.retainedFrom() >= retention.toNanos() / RENEWALS_PER_RETENTION) {
            long oldest = held == null ? term.leader().gcThreshold() : held.timestamp();
            term.leader()
                    .changes()
                    .protect(Protection.forOneRetention(OWNER, oldest, term.time(), retention))
                    .commit();
        }
    }
}
