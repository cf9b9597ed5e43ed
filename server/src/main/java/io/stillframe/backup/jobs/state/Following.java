package io.stillframe.backup.jobs.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@code Standby} stands, in its job's row.
 *
 * @param rounds how many rounds it has begun
 * @param round the one that it has begun and not finished. While there is none, its keys are exact
 * @param problem why it last failed to go on, until it has gone on
 * @param needsKey whether the problem is a key that this cluster lacks
 * @param failures how many rounds in a row have failed
 * @param carefulBefore until it has reached this time, each round is as short as can be, since a longer one has failed
 * @param suspects the backups that have failed it twice, and that it goes round if it can
 * @param relayedFrom while a switchover has left its keys ahead of the collection, the time that they had from that. Otherwise 0
 */
public record Following(
        int rounds,
        @Nullable Round round,
        Promotion promotion,
        @Nullable String problem,
        boolean needsKey,
        int failures,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long carefulBefore,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> suspects,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long relayedFrom) {
    private static final int SUSPECTS_MAX = 64;
    private static final long ANY_TIME = Long.MAX_VALUE;

    public static final Following START = new Following(0, null, Promotion.NONE, null, false, 0, 0, List.of(), 0);

    public Following {
        suspects = Objects.requireNonNullElse(suspects, List.of());
    }

    /** What an operator has asked for. It only ever moves down this list. */
    public enum Promotion {
        NONE,
        AFTER_CATCHING_UP,
        AT_ONCE,
        /** At once, with the last writes and the users of a source that has closed. */
        BY_SWITCHOVER
    }

    /** How a round takes the keys to its time. */
    public enum Way {
        /** Writes what the incrementals have changed. */
        CHANGES,
        /** Compares every key with a chain that starts from a full backup. */
        COMPARISON,
        /** Undoes a round that cannot be finished, from this cluster's own history, before the keys open or a shorter round. */
        REVERSAL,
        /** Deletes the keys that had expired by its time, which this cluster's time has yet to reach. The keys stay exact. */
        EXPIRY,
        /** Takes the rows that a switchover brings. See {@code Relays}. */
        RELAY,
        /** The last try failed, so the round must be planned again, or be undone. */
        UNPLANNED
    }

    /**
     * One step forward.
     *
     * @param asOf the source's time that the keys have once it is done
     * @param last whether the keys open after it
     * @param triedTo the later time of a failed round that it replaces, or 0
     * @param successor if not null, its backups and its time are that cluster's, which is the source once it is done
     */
    public record Round(
            Way way,
            List<String> chain,
            long asOf,
            boolean last,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long triedTo,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String successor) {
        public Round(Way way, List<String> chain, long asOf, boolean last) {
            this(way, chain, asOf, last, 0);
        }

        public Round(Way way, List<String> chain, long asOf, boolean last, long triedTo) {
            this(way, chain, asOf, last, triedTo, null);
        }

        /** The latest time that some key may be at until it is done. */
        long furthest() {
            return Math.max(asOf, triedTo);
        }
    }

    public Following beginning(Round next) {
        Round begun = isAdrift()
                ? new Round(next.way(), next.chain(), next.asOf(), next.last(), ANY_TIME, next.successor())
                : next;
        return new Following(
                rounds + 1, begun, promotion, problem, needsKey, failures, carefulBefore, suspects, relayedFrom);
    }

    /** For a job whose ranges have begun so many rounds, of which the metadata group has lost some. */
    public Following adriftAfter(int begun) {
        Round lost = new Round(Way.UNPLANNED, List.of(), ANY_TIME, false);
        return new Following(begun, lost, promotion, null, false, 0, 0, suspects, relayedFrom);
    }

    /** Whether its keys may be of any times, so that no round can be undone, and only a comparison makes them exact. */
    public boolean isAdrift() {
        return round != null && round.furthest() == ANY_TIME;
    }

    public Following caughtUp() {
        if (round != null && round.way() == Way.REVERSAL && !round.last()) {
            return new Following(
                    rounds, null, promotion, problem, needsKey, failures, carefulBefore, suspects, relayedFrom);
        }
        List<String> left = suspects.stream()
                .filter(id -> round == null || !round.chain().contains(id))
                .toList();
        return new Following(
                rounds,
                null,
                promotion,
                null,
                false,
                0,
                carefulBefore,
                left,
                round == null || round.chain().isEmpty() ? relayedFrom : 0);
    }

    public Following relayedOnFrom(long reached) {
        return new Following(
                rounds, round, promotion, problem, needsKey, failures, carefulBefore, suspects, savedUpTo(reached));
    }

    /** Its keys are another cluster's now, whose times are others. */
    Following handedOver() {
        return new Following(rounds, round, promotion, problem, needsKey, failures, carefulBefore, suspects, 0);
    }

    /** How far the collection has led it, given the time of its keys. */
    public long savedUpTo(long reached) {
        return relayedFrom == 0 ? reached : Math.min(relayedFrom, reached);
    }

    /** The cluster whose state some keys may have already, in place of the source's. */
    public @Nullable String mixedWith() {
        return round == null ? null : round.successor();
    }

    public boolean isCarefulAt(long reached) {
        return reached < carefulBefore;
    }

    /** Draws the lesson from the failure of its round, which began at that time. One failure may be chance. */
    public Following blaming(long reached) {
        if (round == null || round.chain().isEmpty()) {
            return this;
        }
        if (round.chain().size() > 1 && !isCarefulAt(reached)) {
            long before = round.way() == Way.CHANGES ? round.asOf() : reached + 1;
            return new Following(rounds, round, promotion, problem, needsKey, failures, before, suspects, relayedFrom);
        }
        List<String> blamed = Stream.concat(round.chain().stream().limit(failures > 0 ? 1 : 0), suspects.stream())
                .distinct()
                .limit(SUSPECTS_MAX)
                .toList();
        return new Following(rounds, round, promotion, problem, needsKey, failures, carefulBefore, blamed, relayedFrom);
    }

    /** Empty if it suspects the backup already, or can remember no more. */
    public Optional<Following> suspecting(String id) {
        if (suspects.contains(id) || suspects.size() >= SUSPECTS_MAX) {
            return Optional.empty();
        }
        List<String> more = Stream.concat(Stream.of(id), suspects.stream()).toList();
        return Optional.of(
                new Following(rounds, round, promotion, problem, needsKey, failures, carefulBefore, more, relayedFrom));
    }

    public Following stoppedBy(String reason, boolean forKey) {
        Round unplanned = round == null || round.way() == Way.EXPIRY
                ? null
                : new Round(Way.UNPLANNED, List.of(), round.furthest(), false, 0, round.successor());
        boolean roundFailed = round != null && round.way() != Way.UNPLANNED;
        return new Following(
                rounds,
                unplanned,
                promotion,
                reason,
                forKey,
                roundFailed ? failures + 1 : failures,
                carefulBefore,
                suspects,
                relayedFrom);
    }

    public Following promoted(Promotion asked) {
        return new Following(
                rounds,
                round,
                asked.compareTo(promotion) > 0 ? asked : promotion,
                problem,
                needsKey,
                failures,
                carefulBefore,
                suspects,
                relayedFrom);
    }
}
