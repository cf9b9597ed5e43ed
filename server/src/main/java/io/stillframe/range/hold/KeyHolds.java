package io.stillframe.range.hold;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;

/** The holds on one key, in the order of their prepares. They all have the same access. */
final class KeyHolds {
    private static final int SHARERS_MAX = 2048;
    private static final long SHARED_BASE_MAX = 1L << 62;

    final Key key;
    final List<Hold> holds = new ArrayList<>(1);

    /** For adders, the integer in the key's newest version. */
    long base;

    /** Whether it has changed since it was last published. */
    boolean changed;

    KeyHolds(Key key) {
        this.key = key;
    }

    Access access() {
        return holds.getFirst().use.access();
    }

    /** Whether the stored value settles the newcomer's condition, and it can spoil no holder's. */
    boolean admits(TryId id, KeyUse use) {
        if (!use.access().sharesWith(access()) || holds.size() >= SHARERS_MAX) {
            return false;
        }
        return use.access() == Access.READ
                || (-SHARED_BASE_MAX < base && base < SHARED_BASE_MAX && admitsAdder(id, use));
    }

    private boolean admitsAdder(TryId id, KeyUse use) {
        long lowest = lowest();
        if (lowest < use.least()) {
            return highest() < use.least();
        }
        lowest += Math.min(0, use.delta());
        for (Hold hold : holds) {
            boolean mayFallShort = lowest - Math.min(0, hold.use.delta()) < hold.use.least();
            if (!hold.committed && (mayFallShort || CommitStamps.mayTie(id, hold.id))) {
                return false;
            }
        }
        return true;
    }

    private long lowest() {
        long lowest = base;
        for (Hold hold : holds) {
            lowest += Math.min(0, hold.use.delta());
        }
        return lowest;
    }

    private long highest() {
        long highest = base;
        for (Hold hold : holds) {
            highest += Math.max(0, hold.use.delta());
        }
        return highest;
    }

    HeldKeys.Held summary() {
        return new HeldKeys.Held(
                access(), access() == Access.READ ? HeldKeys.NO_FLOOR : earliest().floor, lowest(), highest());
    }

    /** The one with the lowest floor. At equal floors a committed one is first, since the other cannot tie with it. */
    Hold earliest() {
        Hold earliest = holds.getFirst();
        for (Hold hold : holds) {
            if (hold.floor < earliest.floor || (hold.floor == earliest.floor && hold.committed)) {
                earliest = hold;
            }
        }
        return earliest;
    }

    /** The version that the earliest hold makes, once it has committed. */
    Version versionOf(Hold hold) {
        if (hold.use.access() == Access.WRITE) {
            return new Version(key, hold.floor + 1, hold.value, hold.lifetime.deadlineFrom(hold.floor + 1));
        }
        base += hold.use.delta();
        return new Version(key, hold.floor + 1, Long.toString(base).getBytes(US_ASCII));
    }
}
