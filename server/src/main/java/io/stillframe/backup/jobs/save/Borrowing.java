package io.stillframe.backup.jobs.save;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.environment.Feature;
import io.stillframe.history.Birth;
import io.stillframe.history.Branches;
import io.stillframe.history.Breaks;
import java.util.Optional;
import java.util.SplittableRandom;

/** This cluster's borrowed full. Like a {@link Claim}, it is prepared on the loop, and made on a worker. */
public final class Borrowing {
    private final String clusterId;
    private final Birth birth;
    private final Configuration configuration;
    private final SplittableRandom random;

    private Borrowing(Term term, Birth birth, Configuration configuration) {
        this.clusterId = term.cluster().clusterId();
        this.birth = birth;
        this.configuration = configuration.withRanges(RestoreRanges.startsIn(term.leader()));
        this.random = new SplittableRandom(term.random().nextLong());
    }

    /** Empty unless the cluster began with all of another's keys, and an incremental can still save all that came since. */
    public static Optional<Borrowing> prepare(Term term, Ledger ledger, Configuration configuration) {
        return birthOf(term)
                .filter(birth -> obstacle(term, ledger, birth).isEmpty())
                .map(birth -> new Borrowing(term, birth, configuration));
    }

    /** Why no collection can lend the state of that birth now. */
    public static Optional<String> obstacle(Term term, Ledger ledger, Birth birth) {
        if (!term.cluster().has(Feature.BORROWED_FULLS)) {
            return Optional.of("`upgrade finalize` had not been run");
        }
        Breaks breaks = ledger.breaks();
        if (ledger.isRepairing() || breaks.wholeSince(Long.MAX_VALUE) > birth.at()) {
            return Optional.of("`range repair` has broken the history since the recovery");
        }
        return breaks.firstUsable(term.leader().gcThreshold()) > birth.at()
                ? Optional.of("the recovery was longer ago than history.retention")
                : Optional.empty();
    }

    public static Optional<Birth> birthOf(Term term) {
        return new Branches(term.cluster().clusterId(), term.leader().settings().branches()).birthBy(Long.MAX_VALUE);
    }

    public Birth birth() {
        return birth;
    }

    /** See {@link io.stillframe.archive.Loans#borrow}. The collection must have been claimed. */
    public boolean makeOn(Archive archive) {
        return archive.loans().borrow(clusterId, birth, configuration, random);
    }
}
