package io.stillframe.raft;

import io.stillframe.environment.Tuning;
import org.jspecify.annotations.Nullable;

/** What one {@link Raft} needs from the replica that it serves. None of these may call back into it. */
public interface RaftHost extends Tuning {
    int self();

    long nanoTime();

    /** Like {@link #nanoTime()}, but it also counts while the machine is suspended. */
    long steadyNanos();

    /** A number from 0 up to, but not including, the bound. */
    long random(long bound);

    /** The least timestamp for a new entry. */
    long clock();

    /** The timestamp for an entry that follows one with this timestamp. */
    default long stampAfter(long previous) {
        return Math.max(previous + 1, clock());
    }

    long appliedIndex();

    /** The members as of {@link #appliedIndex()}. */
    Membership appliedMembership();

    /** False while the replica waits for a copy. It then takes no entries and does not stand for election. */
    boolean hasData();

    boolean wantsToLead();

    /** Whether it would rather that another voter led. It still stands at once, and hands over afterwards. */
    default boolean prefersAnotherLeader() {
        return false;
    }

    /** Whether it is this group's turn to try for a leader. If not, the host ticks it again when that comes. */
    default boolean mayCampaign() {
        return true;
    }

    /** Whether the link to this node has room for more entries. */
    boolean hasRoomFor(int node);

    /**
     * Whether it is time for more old entries to a member that the group can do without. If not, the host {@linkplain #wake wakes}
     * the group when it may be. A member that has begun goes first, so that groups become whole one after another.
     */
    boolean mayCatchUp(int node, boolean hasBegun);

    /** Counts the payloads of such entries. A negative number gives back what was paid in advance. */
    void chargeCatchUp(long bytes);

    void send(int to, RaftMessage message);

    /** Sends the message once all changes to the log so far are on disk. */
    void sendWhenDurable(int to, RaftMessage message);

    /** Runs the task, later, once all changes to the log so far are on disk. */
    void whenDurable(Runnable task);

    /** Asks for {@link Raft#flush()} soon, and for {@link Raft#tick()} until the group is idle again. */
    void wake();

    /** Asks for the applied state to be copied to a member. The host ends it with {@link Leadership#onCopyEnded}. */
    void startCopy(int node);

    /** The commit index has risen. */
    void onCommit();

    /** The leader, this node's role or its {@link Lease} has changed. */
    void onLeadershipChanged();

    /** Whether the member has lost its data for good, so that waiting for its vote could save nothing. */
    boolean isLost(int member);

    /** What can be said for the log while it is in doubt. */
    @Nullable
    Alibi alibi();
}
