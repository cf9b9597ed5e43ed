package io.stillframe.range.peer;

import io.stillframe.environment.Environment;
import io.stillframe.raft.Promises;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.Timelines;
import io.stillframe.range.peer.PeerMessage.TimeAnswer;
import io.stillframe.range.peer.PeerMessage.TimeQuery;
import io.stillframe.range.peer.Peers.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the {@link Timelines} against other nodes. Every answer to a heartbeat brings its sender's readings along, so
 * only members that share no range with this node have to be asked.
 */
public final class TimeExchange {
    /** Longer than the time between heartbeats. */
    private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();

    /**
     * A member then gets 500 questions a second at most. Each node adds a random part, so that they do not all ask at
     * once, and one of a node's peers has always asked lately.
     */
    private static final long PERIOD_NANOS_PER_NODE = 2_000_000;

    private final int self;
    private final Environment environment;
    private final Outbox outbox;
    private final Timelines timelines;
    private final long periodNanosPerNode;
    private final boolean hasRunBefore;
    private final long startNanos;
    private volatile int clusterSize;

    public TimeExchange(int self, Environment environment, Outbox outbox, Timelines timelines, boolean hasRunBefore) {
        this.hasRunBefore = hasRunBefore;
        this.startNanos = environment.steadyNanos();
        this.self = self;
        this.environment = environment;
        this.outbox = outbox;
        this.timelines = timelines;
        this.periodNanosPerNode = PERIOD_NANOS_PER_NODE + Math.floorMod(outbox.incarnation, PERIOD_NANOS_PER_NODE / 2);
    }

    /** Any thread. */
    public void setClusterSize(int nodes) {
        clusterSize = nodes;
    }

    boolean hasSameTimelines(PeerFrame frame) {
        return frame.timelines().equals(timelines.bindingIds());
    }

    /** Comes before the frame's messages, any of which could give this node a lease. */
    public void onFrame(PeerFrame frame) {
        if (!hasSameTimelines(frame)) {
            for (long id : frame.timelines()) {
                if (timelines.bind(new Charter(id, List.of()))) {
                    ask(frame.from());
                }
            }
        }
    }

    public void onQuery(PeerFrame frame, TimeQuery query) {
        outbox.sendNow(frame.from(), Lane.HEARTBEAT, answer(frame, query.sentNanos()));
    }

    public void onAnswer(int from, TimeAnswer answer) {
        if (answer.incarnation() == outbox.incarnation) {
            outbox.peers.get(from).timeAskedNanos = answer.sentNanos();
            timelines.hear(from, answer.readings(), answer.sentNanos());
        }
    }

    public void tick() {
        timelines.tick();
        long nowNanos = environment.steadyNanos();
        for (Charter charter : timelines.charters()) {
            boolean member = charter.members().contains(self);
            long periodNanos = member ? PERIOD_NANOS : Math.max(PERIOD_NANOS, clusterSize * periodNanosPerNode);
            for (int node : charter.members()) {
                if (Math.abs(nowNanos - outbox.peers.get(node).timeAskedNanos) >= periodNanos) {
                    ask(node);
                }
            }
        }
    }

    public void ask(int node) {
        if (node != self) {
            long nowNanos = environment.steadyNanos();
            outbox.peers.get(node).timeAskedNanos = nowNanos;
            outbox.sendNow(node, Lane.HEARTBEAT, new TimeQuery(nowNanos));
        }
    }

    /** Those whose leases may rest on frames from before a timeline was bound here. */
    public Partners partners() {
        long nowNanos = environment.steadyNanos();
        List<Partners.Run> runs = new ArrayList<>();
        for (Peer peer : outbox.peers.all()) {
            if (peer.mayCountOnPromise(nowNanos) || peer.held.epochAt(nowNanos) != Promises.NO_EPOCH) {
                runs.add(new Partners.Run(peer.id, peer.incarnation));
            }
            if (peer.mayFormerRunLead(nowNanos)) {
                runs.add(new Partners.Run(peer.id, peer.formerIncarnation));
            }
        }
        return new Partners(
                new Partners.Run(self, outbox.incarnation),
                runs,
                !hasRunBefore || nowNanos - startNanos > Liveness.PROMISE.toNanos());
    }

    /** What answers a heartbeat. Nodes of version 0.3.0 know no readings, and are gone before any timeline binds. */
    List<PeerMessage> withReadings(PeerFrame frame, PeerMessage.Promise promise) {
        return timelines.bindingIds().isEmpty()
                ? List.of(promise)
                : List.of(answer(frame, promise.sentNanos()), promise);
    }

    private TimeAnswer answer(PeerFrame frame, long sentNanos) {
        return new TimeAnswer(frame.incarnation(), sentNanos, timelines.readings());
    }
}
