package io.stillframe.backup.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link Standby} stands, in its job's row.
 *
 * @param rounds how many rounds it has begun
 * @param round the one that it has begun and not finished. While there is none, its keys are exact
 * @param problem why it last failed to go on, until it has gone on
 * @param needsKey whether the problem is a key that this cluster lacks
 * @param failures how many rounds in a row have failed
 */
public record Following(
        int rounds,
        @Nullable Round round,
        Promotion promotion,
        @Nullable String problem,
        boolean needsKey,
        int failures) {
    static final Following START = new Following(0, null, Promotion.NONE, null, false, 0);

    /** What an operator has asked for. It only ever moves down this list. */
    public enum Promotion {
        NONE,
        AFTER_CATCHING_UP,
        AT_ONCE
    }

    /** How a round takes the keys to its time. */
    public enum Way {
        /** Writes what the incrementals have changed. */
        CHANGES,
        /** Compares every key with a chain that starts from a full backup. */
        COMPARISON,
        /** Undoes a round that cannot be finished, from this cluster's own history. */
        REVERSAL,
        /** Deletes the keys that had expired by its time, which this cluster's time has yet to reach. The keys stay exact. */
        EXPIRY,
        /** The last try failed, so the round must be planned again, to its time or a later one. */
        UNPLANNED
    }

    /**
     * One step forward.
     *
     * @param asOf the source's time that the keys have once it is done
     * @param last whether the keys open after it
     * @param triedTo the later time of a failed round that it replaces, or 0
     */
    public record Round(
            Way way,
            List<String> chain,
            long asOf,
            boolean last,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long triedTo) {
        Round(Way way, List<String> chain, long asOf, boolean last) {
            this(way, chain, asOf, last, 0);
        }

        /** The latest time that some key may be at until it is done. */
        long furthest() {
            return Math.max(asOf, triedTo);
        }
    }

    Following beginning(Round next) {
        return new Following(rounds + 1, next, promotion, problem, needsKey, failures);
    }

    Following caughtUp() {
        return new Following(rounds, null, promotion, null, false, 0);
    }

    Following stoppedBy(String reason, boolean forKey) {
        Round unplanned = round == null || round.way() == Way.EXPIRY
                ? null
                : new Round(Way.UNPLANNED, List.of(), round.furthest(), false);
        boolean roundFailed = round != null && round.way() != Way.UNPLANNED;
        return new Following(rounds, unplanned, promotion, reason, forKey, roundFailed ? failures + 1 : failures);
    }

    Following promoted(Promotion asked) {
        return new Following(
                rounds, round, asked.compareTo(promotion) > 0 ? asked : promotion, problem, needsKey, failures);
    }
}
