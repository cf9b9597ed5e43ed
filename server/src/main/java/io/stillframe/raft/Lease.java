package io.stillframe.raft;

/** The promises that let a leader read without asking anyone. Immutable, so any thread may check it. */
public final class Lease {
    private final Promises promises;
    private final int[] followers;
    private final long[] epochs;
    private final int followersNeeded;

    Lease(Promises promises, int[] followers, long[] epochs, int followersNeeded) {
        this.promises = promises;
        this.followers = followers;
        this.epochs = epochs;
        this.followersNeeded = followersNeeded;
    }

    /** Whether no other leader can have been elected by now, provided that this one has not stepped down. */
    public boolean isValid() {
        int missing = followersNeeded;
        for (int i = 0; i < followers.length && missing > 0; i++) {
            if (epochs[i] != Promises.NO_EPOCH && promises.heldFrom(followers[i]) == epochs[i]) {
                missing--;
            }
        }
        return missing == 0;
    }
}
