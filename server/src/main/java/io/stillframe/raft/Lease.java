package io.stillframe.raft;

import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The promises that keep any other leader from being elected. Immutable, so any thread may check it. */
public final class Lease {
    private final Promises promises;
    private final int[] followers;
    private final long[] epochs;
    private final int followersNeeded;

    /** A number for each follower. The source and the round are arguments, so that a check allocates nothing. */
    public interface Told<S> {
        long by(S source, int follower, long round);
    }

    Lease(Promises promises, int[] followers, long[] epochs, int followersNeeded) {
        this.promises = promises;
        this.followers = followers;
        this.epochs = epochs;
        this.followersNeeded = followersNeeded;
    }

    /**
     * Whether the promises' time is not yet up. They may have been revoked, so this shows only that it is worth acting as
     * leader. Whatever a later leader would make wrong needs {@link #hasOutlasted} or {@link #restsOn}.
     */
    public boolean isValid() {
        return restsOn(promises, 0, (held, follower, _) -> held.heldFrom(follower));
    }

    /** Whether heartbeats have shown that no other leader had been elected by that time, unless this one had stepped down. */
    public boolean hasOutlasted(long steadyNanos) {
        return restsOn(promises, steadyNanos, Promises::heldAfter);
    }

    public void forEachFollower(IntConsumer action) {
        for (int follower : followers) {
            action.accept(follower);
        }
    }

    /** The least value that enough followers do not exceed to make a majority with the leader; 0 if it needs none. */
    public <S> long leastOfMajority(S source, long round, Told<S> told) {
        long least = followersNeeded == 0 ? 0 : Long.MAX_VALUE;
        for (int follower : followers) {
            long value = told.by(source, follower, round);
            int missing = followersNeeded - 1;
            for (int i = 0; i < followers.length && missing > 0; i++) {
                if (followers[i] != follower && told.by(source, followers[i], round) <= value) {
                    missing--;
                }
            }
            if (missing == 0) {
                least = Math.min(least, value);
            }
        }
        return least;
    }

    /** Whether enough followers' promises, whose epochs the function gives, are those of this lease. */
    public <S> boolean restsOn(S source, long round, Told<S> epochOf) {
        int missing = followersNeeded;
        for (int i = 0; i < followers.length && missing > 0; i++) {
            if (epochs[i] != Promises.NO_EPOCH && epochOf.by(source, followers[i], round) == epochs[i]) {
                missing--;
            }
        }
        return missing == 0;
    }

    /** Leases are equal if they rest on the same promises, in any order. They then hold and lapse together. */
    @Override
    public boolean equals(@Nullable Object object) {
        if (!(object instanceof Lease other)
                || other.promises != promises
                || other.followersNeeded != followersNeeded
                || other.followers.length != followers.length) {
            return false;
        }
        int shared = 0;
        for (int i = 0; i < followers.length; i++) {
            for (int j = 0; j < followers.length; j++) {
                shared += followers[i] == other.followers[j] && epochs[i] == other.epochs[j] ? 1 : 0;
            }
        }
        return shared == followers.length;
    }

    @Override
    public int hashCode() {
        int hash = 0;
        for (long epoch : epochs) {
            hash += Long.hashCode(epoch);
        }
        return hash;
    }
}
