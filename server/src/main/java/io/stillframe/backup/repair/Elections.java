package io.stillframe.backup.repair;

import io.stillframe.audit.SpanSet;
import io.stillframe.backup.jobs.Term;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a repair wait for the ranges that keep a majority but have no leaseholder, since only that can name the transactions
 * which the repair will roll back there. The wait must end: a range that is frozen to merge into a dead one serves only
 * after the repair.
 */
final class Elections {

    private static final Logger LOG = LoggerFactory.getLogger(Elections.class);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Term term;
    private final Set<Span> unexamined = new LinkedHashSet<>();
    private List<Span> leaderless = List.of();
    private long sinceNanos;

    Elections(Term term) {
        this.term = term;
    }

    boolean awaitsAny(Diagnosis diagnosis) {
        long nowNanos = term.cluster().loop().nanoTime();
        if (leaderless.isEmpty()) {
            sinceNanos = nowNanos;
        }
        SpanSet rest = new SpanSet(diagnosis.unserved());
        diagnosis.dead().forEach(rest::remove);
        leaderless = rest.spans();
        return !leaderless.isEmpty() && nowNanos - sinceNanos < PATIENCE.toNanos();
    }

    void onPlanned() {
        leaderless.forEach(span -> LOG.warn("{}", noteOf(span)));
        unexamined.addAll(leaderless);
        leaderless = List.of();
    }

    /** Names the keys that repairs have given up waiting for in this term. */
    List<String> notes() {
        return unexamined.stream().map(Elections::noteOf).toList();
    }

    private static String noteOf(Span span) {
        return "The keys " + span
                + " had no leader when the repair began. Their unfinished transactions may be cut in half, and are not listed.";
    }
}
