package io.stillframe.backup.continuous;

import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.jobs.Term;
import java.time.Duration;

/**
 * Tells when rounds would be empty. Each costs dozens of requests that a bucket charges for, so an idle cluster is only asked
 * for changes, as often as rounds would run. Being wrong here delays a round, and never leaves anything out of one. See
 * journal/idle-rounds.md.
 */
final class Idleness {
    /** An idle cluster still gets a round this often, which shows standbys and operators that backups work. */
    static final Duration ROUND_EVERY = Duration.ofMinutes(1);

    /** Rounds go on for so long after the last change, since the moments just after one are those that people ask for. */
    private static final Duration AFTER = Duration.ofSeconds(10);

    private final Term term;
    private final ContinuousBackup.Host host;
    private Configuration configuration;
    private long activeAt;
    private long quietThrough;
    private long askedAt;
    private boolean asking;

    Idleness(Term term, ContinuousBackup.Host host) {
        this.term = term;
        this.host = host;
        configuration = host.configuration();
        activeAt = term.time();
    }

    /** Whether nothing is known to have changed since shortly before the time that is saved. */
    boolean isIdleAt(long saved) {
        return saved - activeAt >= AFTER.toNanos();
    }

    /** Up to this time, all that has changed is saved. */
    long quietThrough() {
        return quietThrough;
    }

    /** A round that ends at this time is saved. */
    void onRound(long asOf, boolean foundChanges) {
        askedAt = Math.max(askedAt, asOf);
        note(asOf, foundChanges);
    }

    /** Call it in place of starting a round. */
    void askIfDue(long saved, long asOf) {
        if (asking || asOf - askedAt < ContinuousBackup.PERIOD.toNanos()) {
            return;
        }
        asking = true;
        askedAt = asOf;
        ChangeSurvey.changedSpans(term, saved, asOf).whenComplete((changed, failure) -> {
            asking = false;
            note(asOf, failure != null || !changed.isEmpty());
            if (isIdleAt(saved)) {
                quietThrough = asOf;
            }
        });
    }

    private void note(long asOf, boolean keysChanged) {
        Configuration present = host.configuration();
        activeAt = Math.max(activeAt, keysChanged || !present.equals(configuration) ? asOf : host.lastAwaitedAt());
        configuration = present;
    }
}
