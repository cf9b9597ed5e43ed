package io.stillframe.range.serve;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.range.hold.Access;
import io.stillframe.range.hold.HeldKeys;
import io.stillframe.range.hold.KeyUse;
import io.stillframe.range.replica.Footprint;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Says which of the writes that wait for a key may go. A lower ticket goes first, so no stream of writes can starve one, and
 * the lines form no cycle.
 *
 * <p>Increments are the exception. A <i>debit</i>, which is one with a lower bound, goes as soon as the key's holds cannot change
 * its outcome. Other increments pass it, since they bring the money that it waits for. While they flow it can never be declined,
 * so one that is overdue stops them. See {@code journal/hot-accounts.md}.
 */
final class WaitingLines {
    /** A debit is overdue once it has seen the key's holds end and be replaced so many times. */
    private static final int GENERATIONS_MAX = 3;

    private final Map<Key, Line> lines = new HashMap<>();
    private final Map<Integer, Integer> linesByHash = new HashMap<>();

    /** Each keeps out those that the one before it does, and more. */
    private enum Claim {
        /** Keeps out writes that do more than add. */
        INCREMENT,
        /** Also debits that may take money. */
        DEBIT,
        /** Also credits. */
        OVERDUE_DEBIT,
        WHOLE_KEY
    }

    private static final class Line {
        private final Map<Claim, NavigableSet<Long>> tickets = new EnumMap<>(Claim.class);
        private int places;

        /** The sum of the debits that have left it, and that the key's holds do not show yet. */
        private long proposed;

        /** Whether a lower ticket has this claim or a stronger one. */
        boolean hasBefore(long ticket, Claim least) {
            for (Map.Entry<Claim, NavigableSet<Long>> claiming : tickets.entrySet()) {
                if (claiming.getKey().compareTo(least) >= 0
                        && claiming.getValue().lower(ticket) != null) {
                    return true;
                }
            }
            return false;
        }
    }

    /** One write's place in one key's line. */
    final class Place {
        private final Key key;
        private final KeyUse use;
        private final long ticket;
        private final Line line;
        private @Nullable Claim claim;
        private long proposed;
        private int generations;

        /** The present generation of holds has ended once the key's floor is above this. */
        private long generationEnd;

        private Place(Key key, KeyUse use, long ticket) {
            this.key = key;
            this.use = use;
            this.ticket = ticket;
            line = lines.computeIfAbsent(key, _ -> new Line());
            if (line.places++ == 0) {
                linesByHash.merge(key.hashCode(), 1, Integer::sum);
            }
        }

        /** The write has found the key taken, in a range that had applied up to that time. */
        void await(HeldKeys.@Nullable Held holds, long appliedAt, boolean alone) {
            if (holds != null && holds.floor() > generationEnd) {
                generations++;
                generationEnd = appliedAt;
            }
            if (alone || use.access() != Access.ADD) {
                claim(Claim.WHOLE_KEY);
            } else if (use.isGuarded()) {
                claim(generations > GENERATIONS_MAX ? Claim.OVERDUE_DEBIT : Claim.DEBIT);
            } else {
                claim(Claim.INCREMENT);
            }
        }

        /** While it is on its way through the log, a debit counts against those behind it. */
        void setProposed(boolean now) {
            long delta = now ? Math.min(0, use.delta()) : 0;
            line.proposed += delta - proposed;
            proposed = delta;
        }

        private void claim(@Nullable Claim next) {
            if (next == claim) {
                return;
            }
            if (claim != null) {
                requireNonNull(line.tickets.get(claim)).remove(ticket);
            }
            if (next != null) {
                line.tickets.computeIfAbsent(next, _ -> new TreeSet<>()).add(ticket);
            }
            claim = next;
        }

        /** Call it once. */
        void leave() {
            claim(null);
            setProposed(false);
            if (--line.places == 0) {
                lines.remove(key);
                linesByHash.computeIfPresent(key.hashCode(), (_, count) -> count == 1 ? null : count - 1);
            }
        }
    }

    Place join(Key key, KeyUse use, long ticket) {
        return new Place(key, use, ticket);
    }

    boolean existFor(Key key) {
        return lines.containsKey(key);
    }

    boolean mayExistFor(Footprint keys) {
        return !lines.isEmpty() && keys.anyHash(linesByHash::containsKey);
    }

    boolean existIn(Span span) {
        return lines.keySet().stream().anyMatch(span::contains);
    }

    /** Whether the write must wait for the key's holds, or for those before it. */
    boolean keepOut(Key key, KeyUse use, long ticket, HeldKeys.@Nullable Held holds) {
        if (holds != null && !holds.access().sharesWith(use.access())) {
            return true;
        }
        Line line = lines.get(key);
        Claim yieldsTo;
        if (use.access() != Access.ADD) {
            yieldsTo = Claim.INCREMENT;
        } else if (!use.isGuarded()) {
            yieldsTo = Claim.OVERDUE_DEBIT;
        } else if (holds != null && holds.highest() < use.least()) {
            yieldsTo = Claim.WHOLE_KEY;
        } else if (holds != null && holds.lowest() + (line == null ? 0 : line.proposed) < use.least()) {
            return true;
        } else {
            yieldsTo = Claim.DEBIT;
        }
        return line != null && line.hasBefore(ticket, yieldsTo);
    }
}
