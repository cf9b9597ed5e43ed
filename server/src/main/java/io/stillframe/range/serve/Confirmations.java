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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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

    /** What a tentative stamp allows beyond the least recent delay to a follower. */
    private static final long MARGIN_NANOS = Long.getLong("stillframe.stamp-margin-micros", 500) * 1000;

    private static final long LEAD_NANOS_MAX = Duration.ofMillis(5).toNanos();
    private static final int QUESTIONS_KEPT = 256;

    /** When it left, and this node's upper bound then. */
    private record Question(long round, long steadyNanos, long latest) {}

    /** A follower's upper bound, in answer to a question that left at that reading of the steady clock. */
    record Told(long round, long askedNanos, long latest) {}

    private final LongSupplier steadyNanos;
    private final Loop loop;
    private final Outbox outbox;
    private final Promises liveness;
    private final ClusterClock clock;
    private final Intake intake;
    private final Map<Integer, Follower> followers = new ConcurrentHashMap<>();
    private List<Wait> waits = new ArrayList<>();
    private volatile long nextRound = NO_ROUND + 1;

    /** The clock stamps above this already. It spares most requests a write to memory that all threads share. */
    private volatile long heard;

    public Confirmations(Loop loop, Outbox outbox, ClusterClock clock, LongSupplier steadyNanos, Promises liveness) {
        this.liveness = liveness;
        this.steadyNanos = steadyNanos;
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

    /** Any thread. By how much to stamp ahead, so that a follower will find the entry in time; 0 if none would just now. */
    long leadNanos(ReplicaView view) {
        Lease lease = view.lease();
        long lead = lease == null || MARGIN_NANOS == 0
                ? Long.MAX_VALUE
                : lease.leastOfMajority(node -> {
                    Follower follower = followers.get(node);
                    return follower == null || !liveness.seemsAlive(node) ? Long.MAX_VALUE : follower.leadNanos;
                });
        return lead <= LEAD_NANOS_MAX ? lead : 0;
    }

    /** Any thread. The newest answers of the view's followers. */
    void forEachTold(ReplicaView view, Consumer<Told> action) {
        Lease lease = view.lease();
        if (lease != null) {
            lease.forEachFollower(node -> {
                Follower follower = followers.get(node);
                Told told = follower == null ? null : follower.told;
                if (told != null) {
                    action.accept(told);
                }
            });
        }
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
        private final Deque<Question> asked = new ArrayDeque<>();
        private volatile @Nullable Told told;
        private volatile long leadNanos = Long.MAX_VALUE;
        private long leastGapNanos = LEAD_NANOS_MAX;
        private long askedNanos;
        private int questions;

        Follower(int node) {
            this.node = node;
        }

        void add(Wait wait) {
            unanswered.add(wait);
            askIfDue();
        }

        void onAnswer(PromiseAnswer answer) {
            if (answer.round() > last.round()) {
                measure(answer);
                last = answer;
                questions = answer.round() >= askedRound ? 0 : questions - 1;
                unanswered.removeIf(wait -> wait.tryEnd() || wait.round <= answer.round());
                askIfDue();
            }
        }

        /** The least gap creeps up, so that it follows a link that has become slower. */
        private void measure(PromiseAnswer answer) {
            while (!asked.isEmpty() && asked.getFirst().round() <= answer.round()) {
                Question question = asked.removeFirst();
                if (question.round() == answer.round() && answer.latest() != ClusterClock.UNKNOWN) {
                    told = new Told(answer.round(), question.steadyNanos(), answer.latest());
                    long gap = Math.clamp(answer.latest() - question.latest(), 0, 2 * LEAD_NANOS_MAX);
                    leastGapNanos = Math.min(gap, leastGapNanos + (gap - leastGapNanos) / 16);
                    leadNanos = gap <= leastGapNanos + MARGIN_NANOS ? leastGapNanos + MARGIN_NANOS : Long.MAX_VALUE;
                }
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
            questions++;
            askedNanos = loop.nanoTime();
            askedRound = nextRound;
            nextRound = askedRound + 1;
            if (asked.size() == QUESTIONS_KEPT) {
                asked.removeFirst();
            }
            asked.add(new Question(askedRound, steadyNanos.getAsLong(), clock.stamp()));
            outbox.sendNow(node, Lane.HEARTBEAT, new PromiseQuery(askedRound));
        }

        private boolean isWorthAnother() {
            return unanswered.getLast().round > askedRound
                    && questions < UNANSWERED_MAX
                    && loop.nanoTime() - askedNanos >= GAP_NANOS;
        }
    }
}
