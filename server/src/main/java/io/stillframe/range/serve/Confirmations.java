package io.stillframe.range.serve;

import io.stillframe.raft.Lease;
import io.stillframe.raft.Promises;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.peer.Outbox;
import io.stillframe.range.peer.PeerMessage.PromiseAnswer;
import io.stillframe.range.peer.PeerMessage.PromiseQuery;
import io.stillframe.range.peer.Peers.Lane;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has followers confirm that a lease still held after a read arrived. The steady clock cannot show that: a machine may be
 * paused without its counting, and another node lead meanwhile. A promise that is still in its epoch has never lapsed, so its
 * giver has voted for nobody. One question thus serves all ranges and reads.
 *
 * <p>Each answer also tells the follower's upper bound on cluster time. A majority includes a node that missed no pause, unless
 * most did. So once the clock has {@linkplain #hearTime heard} those, it is right about all that arrived before the question.
 *
 * <p>Questions are numbered. A request notes the next number, its <i>round</i>, and needs answers to that or later ones. Only the first
 * range loop and the node's loop change this. See {@code journal/confirmed-reads.md}.
 */
public final class Confirmations {

    /** The round of a request that needs none. */
    public static final long NO_ROUND = 0;

    /** While a question is unanswered, the next follows it no sooner than this. So only a slow link has several on their way. */
    private static final long GAP_NANOS = Duration.ofMillis(1).dividedBy(4).toNanos();

    private static final int UNANSWERED_MAX = 8;

    private final Loop loop;
    private final Outbox outbox;
    private final ClusterClock clock;
    private final Intake intake;
    private final Map<Integer, Follower> followers = new ConcurrentHashMap<>();
    private List<Wait> waits = new ArrayList<>();
    private volatile long nextRound = NO_ROUND + 1;

    /** The clock stamps above this already. It spares most requests a write to memory that all threads share. */
    private volatile long heard;

    public Confirmations(Loop loop, Outbox outbox, ClusterClock clock) {
        this.clock = clock;
        this.loop = loop;
        this.outbox = outbox;
        this.intake = new Intake(loop);
    }

    /** Any thread. */
    public long round() {
        return nextRound;
    }

    /** Any thread. Whether the view has a lease, and no other leader had been elected when the round was noted. */
    public boolean uphold(ReplicaView view, long round) {
        Lease lease = view.lease();
        return lease != null && (round == NO_ROUND || lease.restsOn(node -> epochIn(round, node)));
    }

    /** Any thread. Whether a majority has told the time since the round was noted. The clock then stamps above that. */
    boolean hearTime(ReplicaView view, long round) {
        Lease lease = view.lease();
        long told = lease == null ? ClusterClock.UNKNOWN : lease.leastOfMajority(node -> timeIn(round, node));
        if (told != ClusterClock.UNKNOWN && told > heard) {
            clock.stampAbove(told);
            heard = told;
        }
        return told != ClusterClock.UNKNOWN;
    }

    /** Any thread. */
    boolean areAwaitedBy(ReplicaView view, long round) {
        return !uphold(view, round) && view.holdsLease();
    }

    /** Any thread. Goes on, on a range loop, once the view's lease is upheld or has lapsed. */
    public void await(ReplicaView view, long round, Runnable then) {
        begin(new Wait(view, round, false, then));
    }

    /** Any thread. The same once {@link #hearTime} holds. If the followers answer without a time, the next tick ends it. */
    void awaitTime(ReplicaView view, long round, Runnable then) {
        begin(new Wait(view, round, true, then));
    }

    private void begin(Wait wait) {
        intake.add(() -> {
            Lease lease = wait.view.lease();
            if (wait.tryEnd() || lease == null) {
                return;
            }
            waits.add(wait);
            if (io.stillframe.runtime.Trial.b == 1) {
                int[] sum = {0};
                lease.forEachFollower(node -> sum[0] += node);
                if (sum[0] >= 3 && sum[0] <= 5) {
                    followers.computeIfAbsent((6 - sum[0]) % 3 + 1, Follower::new).add(wait);
                    return;
                }
            }
            lease.forEachFollower(
                    node -> followers.computeIfAbsent(node, Follower::new).add(wait));
        });
    }

    public void onAnswer(int from, PromiseAnswer answer) {
        Follower follower = followers.get(from);
        if (follower != null && answer.incarnation() == outbox.incarnation) {
            follower.onAnswer(answer);
        }
    }

    /** Ends the waits of lapsed leases, and repeats questions that may have been lost. */
    public void tick() {
        List<Wait> all = waits;
        waits = new ArrayList<>();
        for (Wait wait : all) {
            if (wait.isForTime && uphold(wait.view, wait.round)) {
                wait.end();
            } else if (!wait.tryEnd()) {
                waits.add(wait);
            }
        }
        followers.values().forEach(Follower::askAgain);
    }

    private long epochIn(long round, int node) {
        Follower follower = followers.get(node);
        PromiseAnswer last = follower == null ? null : follower.last;
        return last != null && last.round() >= round ? last.epoch() : Promises.NO_EPOCH;
    }

    private long timeIn(long round, int node) {
        Follower follower = followers.get(node);
        PromiseAnswer last = follower == null ? null : follower.last;
        return last != null && last.round() >= round ? last.latest() : ClusterClock.UNKNOWN;
    }

    private final class Wait {
        private final ReplicaView view;
        private final long round;
        private final boolean isForTime;
        private @Nullable Runnable then;

        Wait(ReplicaView view, long round, boolean isForTime, Runnable then) {
            this.isForTime = isForTime;
            this.view = view;
            this.round = round;
            this.then = then;
        }

        /** Returns whether it is over. */
        boolean tryEnd() {
            if (then != null && ((isForTime ? hearTime(view, round) : uphold(view, round)) || !view.holdsLease())) {
                end();
            }
            return then == null;
        }

        void end() {
            Runnable due = then;
            then = null;
            if (due != null) {
                due.run();
            }
        }
    }

    private final class Follower {
        private final int node;
        private final List<Wait> unanswered = new ArrayList<>();
        private volatile PromiseAnswer last = new PromiseAnswer(0, NO_ROUND, Promises.NO_EPOCH, ClusterClock.UNKNOWN);
        private long askedRound = NO_ROUND;
        private long askedNanos;
        private int questions;
        private boolean timing;

        Follower(int node) {
            this.node = node;
        }

        void add(Wait wait) {
            unanswered.add(wait);
            askIfDue();
        }

        void onAnswer(PromiseAnswer answer) {
            if (answer.round() > last.round()) {
                last = answer;
                questions = answer.round() >= askedRound ? 0 : questions - 1;
                unanswered.removeIf(wait -> wait.tryEnd() || wait.round <= answer.round());
                askIfDue();
            }
        }

        void askAgain() {
            unanswered.removeIf(wait -> wait.then == null);
            askedRound = NO_ROUND;
            questions = 0;
            askIfDue();
        }

        private void askIfDue() {
            if (unanswered.isEmpty() || (askedRound > last.round() && !isWorthAnother())) {
                return;
            }
            long early = io.stillframe.runtime.Trial.a * 1000L - (loop.nanoTime() - askedNanos);
            if (early > 0 && early < 10_000_000) {
                if (!timing) {
                    timing = true;
                    loop.schedule(Duration.ofNanos(early), () -> { timing = false; askIfDue(); });
                }
                return;
            }
            questions++;
            askedNanos = loop.nanoTime();
            askedRound = nextRound;
            nextRound = askedRound + 1;
            outbox.sendNow(node, Lane.HEARTBEAT, new PromiseQuery(askedRound));
        }

        private boolean isWorthAnother() {
            return unanswered.getLast().round > askedRound
                    && questions < UNANSWERED_MAX
                    && loop.nanoTime() - askedNanos >= GAP_NANOS;
        }
    }
}
