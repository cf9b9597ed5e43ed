package io.stillframe.range.peer;

import io.stillframe.environment.Environment;
import io.stillframe.raft.Promises;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.health.HealthExchange;
import io.stillframe.range.health.Reluctance;
import io.stillframe.range.olddisk.DiskCheck;
import io.stillframe.range.olddisk.Heartbeats;
import io.stillframe.range.peer.PeerMessage.Heartbeat;
import io.stillframe.range.peer.PeerMessage.Promise;
import io.stillframe.range.peer.Peers.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Heartbeats between nodes that share a range. They renew {@link Promises}, feed the {@link DiskCheck}, and carry the
 * readings of the {@link TimeExchange} and the reports of the {@link HealthExchange}.
 *
 * <p>A heartbeat for each group would cost thousands of messages a second on an idle node, so leases rest on these. The
 * answer to a heartbeat promises not to vote against its sender's leaders. The giver counts the promise from when it
 * heard, and the holder from when it asked, less a margin. So the holder lets go first, whatever the delay, and no two
 * clocks are ever compared.
 *
 * <p>But the giver <i>revokes</i> a promise if its holder's port has closed, or the {@link FailureDetector} convicts it.
 * To the holder that is like a pause that its clock has missed. See {@code journal/quick-failover.md}.
 *
 * <p>A promise that has ended comes back in a new epoch, since its giver may have voted meanwhile. A restarted node
 * has forgotten its promises, and so waits one out before it votes. See {@code journal/raft-core.md}.
 *
 * <p>Answers go to a node's address, so only the process there can hold a promise. One that {@linkplain #isStranger is
 * not known to be there} may run on a copy of the node's directory. It is promised nothing, or it would keep a dead
 * leader's followers bound.
 */
public final class Liveness implements Promises, Heartbeats {
    private static final Logger LOG = LoggerFactory.getLogger(Liveness.class);

    public static final Duration TICK = Duration.ofMillis(50);
    public static final Duration PROMISE = Duration.ofSeconds(1);

    private static final long HEARTBEAT_NANOS = Duration.ofMillis(140).toNanos();
    private static final long PROMISE_NANOS = PROMISE.toNanos();

    /** The holder counts a promise as this much shorter, which covers steady clocks whose rates differ by 5%. */
    private static final long MARGIN_NANOS = Duration.ofMillis(60).toNanos();

    private static final long HELD_NANOS = PROMISE_NANOS - MARGIN_NANOS;

    /** A gap this long between ticks means that this node stalled, and says nothing about its peers. */
    private static final long STALL_NANOS = Duration.ofMillis(250).toNanos();

    /** A heartbeat of a killed process may arrive this long after its port has closed. */
    private static final long LAST_WORDS_NANOS = Duration.ofMillis(100).toNanos();

    /** What the ranges tell this class, and hear from it. */
    public interface Listener {
        /** False while this node's disk is stuck. It then asks for no promises, and so loses its leases. */
        boolean isHealthy();

        boolean refusesLeases();

        /** Whether some range has this node as its only voter, so that no peer can confirm its wall clock. */
        boolean standsAlone();

        /** Whether a timeline from before the node's start binds it, or is about to. */
        boolean hasSavedTimelines();

        /** A promise to or from the peer began or ended, or the peer restarted. */
        void onPeerChanged(int node, boolean restarted);
    }

    private final Environment environment;
    private final DiskCheck diskCheck;
    private final Outbox outbox;
    private final PeerTable peers;
    private final ClusterClock clock;
    private final TimeExchange timeExchange;
    private final HealthExchange healthExchange;
    private final Listener listener;
    private final FailureDetector detector;
    private final BooleanSupplier mayRevoke;
    private final long startNanos;

    private long lastEpoch;
    private long lastTickNanos;
    private long lastHeartbeatNanos;

    /** {@code mayRevoke} is false while a node may run a release that trusts promises to last. */
    public Liveness(
            Environment environment,
            DiskCheck diskCheck,
            Outbox outbox,
            ClusterClock clock,
            TimeExchange timeExchange,
            BooleanSupplier mayRevoke,
            Listener listener) {
        this.environment = environment;
        this.diskCheck = diskCheck;
        this.outbox = outbox;
        this.peers = outbox.peers;
        this.clock = clock;
        this.timeExchange = timeExchange;
        this.healthExchange = new HealthExchange(environment::steadyNanos);
        this.listener = listener;
        this.startNanos = environment.steadyNanos();
        this.mayRevoke = mayRevoke;
        this.detector = new FailureDetector(environment, peers.all(), startNanos);
        this.lastTickNanos = startNanos;
        this.lastHeartbeatNanos = startNanos - HEARTBEAT_NANOS;
        // Counting on from a random number keeps this run's epochs apart from those of earlier runs.
        this.lastEpoch = outbox.incarnation >>> 2;
    }

    @Override
    public long givenTo(int node) {
        Peer peer = peers.find(node);
        return peer == null ? NO_EPOCH : peer.givenEpoch;
    }

    @Override
    public long heldFrom(int node) {
        Peer peer = peers.find(node);
        return peer == null ? NO_EPOCH : peer.held.epochAt(environment.steadyNanos());
    }

    @Override
    public long heldAfter(int node, long steadyNanos) {
        Peer peer = peers.find(node);
        Peer.Held held = peer == null ? null : peer.held;
        return held != null && held.untilNanos() - HELD_NANOS - steadyNanos > 0 ? held.epoch() : NO_EPOCH;
    }

    /** It is asked several times for each entry, so it reads no clock. */
    @Override
    public boolean seemsAlive(int node) {
        Peer peer = peers.find(node);
        return peer != null && peer.announcedEpoch != NO_EPOCH;
    }

    @Override
    public boolean mayVote() {
        return !diskCheck.isStale()
                && (!diskCheck.hasRunBefore() || environment.steadyNanos() - startNanos > PROMISE_NANOS);
    }

    @Override
    public List<Integer> silentPeers() {
        return peers.all().stream()
                .filter(peer -> peer.sharesRanges && heldFrom(peer.id) == NO_EPOCH)
                .map(peer -> peer.id)
                .toList();
    }

    /** Whether this node shares ranges, and holds a promise from none of their other nodes. Any thread. */
    public boolean isForsaken() {
        List<Peer> fellows =
                peers.all().stream().filter(peer -> peer.sharesRanges).toList();
        return !fellows.isEmpty() && fellows.stream().allMatch(peer -> heldFrom(peer.id) == NO_EPOCH);
    }

    /** How many promises to the node this run has revoked. */
    public long revocationsOf(int node) {
        Peer peer = peers.find(node);
        return peer == null ? 0 : peer.revocations;
    }

    public boolean refusesLeases(int node) {
        return peers.get(node).refusesLeases;
    }

    public Reluctance reluctanceOf(int node) {
        return peers.get(node).reluctance;
    }

    @Override
    public long roundTripNanos(int node) {
        return peers.get(node).pace.roundTripNanos();
    }

    public HealthExchange healthExchange() {
        return healthExchange;
    }

    /** The nodes that this one shares ranges with. Any thread. */
    public List<Integer> rangeMates() {
        return peers.all().stream()
                .filter(peer -> peer.sharesRanges)
                .map(peer -> peer.id)
                .toList();
    }

    /** Whether the node has in this time come back from a restart, a freeze or a partition, or begun to stop or drain. */
    public boolean hasComeOrGoneWithin(int node, Duration time) {
        OptionalLong cameOrWentNanos = peers.get(node).cameOrWentNanos;
        return cameOrWentNanos.isPresent() && environment.steadyNanos() - cameOrWentNanos.getAsLong() < time.toNanos();
    }

    @Override
    public void beatNow(int node) {
        sendHeartbeat(peers.get(node));
    }

    @Override
    public boolean isPresentRun(int node, long incarnation) {
        return peers.get(node).incarnation == incarnation;
    }

    @Override
    public void track(int node) {
        Peer peer = peers.get(node);
        if (!peer.sharesRanges) {
            peer.sharesRanges = true;
            sendHeartbeat(peer);
        }
    }

    /** Ends heartbeats to all other nodes, unless they ask for them. */
    public void retain(Set<Integer> nodes) {
        peers.all().forEach(peer -> peer.sharesRanges &= nodes.contains(peer.id));
    }

    /**
     * Whether the sender may be a second process with its node's id. A run shows that it is at the node's address by
     * answering a heartbeat, or by giving its log's position, which it does only once it has had an answer.
     */
    private boolean isStranger(PeerFrame frame) {
        boolean unanswered = frame.logPosition() == 0 && diskCheck.witnessed(frame.from(), frame.incarnation()) > 0;
        return isOutrun(frame)
                || ((unanswered || isSuperseded(frame))
                        && frame.messages().stream().noneMatch(message -> message instanceof Promise));
    }

    /** Whether a twin of the sender's disk has got further. It gets only answers that tell it so. */
    public boolean isOutrun(PeerFrame frame) {
        return diskCheck.isOutrun(frame.from(), frame.incarnation(), frame.logPosition());
    }

    private boolean isSuperseded(PeerFrame frame) {
        long former = peers.get(frame.from()).formerIncarnation;
        return former != 0 && frame.incarnation() == former;
    }

    /** Whether the frame tells of no new run and no new timeline, so that taking it in concerns no replica. */
    public boolean isRoutine(PeerFrame frame) {
        return isPresentRun(frame.from(), frame.incarnation()) && timeExchange.hasSameTimelines(frame);
    }

    /** Takes in what every frame says of its sender. */
    public void onFrame(PeerFrame frame) {
        Peer peer = peers.get(frame.from());
        clock.observe(frame.clock());
        timeExchange.onFrame(frame);
        diskCheck.onPosition(peer.id, frame.incarnation(), frame.logPosition());
        if (isStranger(frame)) {
            return;
        }
        peer.hearing.heard = true;
        peer.confirmedBytes = frame.receivedBytes();
        // Range loops may take frames out of order.
        if (frame.sentBytes() > peer.receivedBytes || peer.incarnation != frame.incarnation()) {
            peer.receivedBytes = frame.sentBytes();
        }
        if (peer.incarnation != frame.incarnation()) {
            if (peer.incarnation != 0) {
                noteComingOrGoing(peer);
            }
            notePromisesOfFormerRun(peer);
            peer.formerIncarnation = peer.incarnation;
            peer.incarnation = frame.incarnation();
            peer.askedToRejoinNanos = OptionalLong.empty();
            peer.portClosedNanos = OptionalLong.empty();
            listener.onPeerChanged(peer.id, true);
        }
    }

    private void notePromisesOfFormerRun(Peer peer) {
        boolean given = peer.mayCountOnPromise(environment.steadyNanos());
        if (given || heldFrom(peer.id) != NO_EPOCH) {
            long heldUntil = heldFrom(peer.id) == NO_EPOCH ? peer.givenUntilNanos : peer.held.untilNanos();
            boolean givenLonger = given && peer.givenUntilNanos - heldUntil > 0;
            peer.formerPromisesUntilNanos = OptionalLong.of(givenLonger ? peer.givenUntilNanos : heldUntil);
        }
    }

    /**
     * Whether the sender's former run may still hold leases, since it may be the original of the sender's disk. Until
     * then the sender cannot resign for it, and gets none of the echoes that would let a disk in doubt in.
     */
    public boolean mayFormerRunLead(PeerFrame frame) {
        return peers.get(frame.from()).mayFormerRunLead(environment.steadyNanos());
    }

    /** Takes note of a request to rejoin, and returns when the node's present run made its first. */
    public long noteRejoinRequest(int node) {
        Peer peer = peers.get(node);
        if (peer.askedToRejoinNanos.isEmpty()) {
            peer.askedToRejoinNanos = OptionalLong.of(environment.steadyNanos());
        }
        return peer.askedToRejoinNanos.getAsLong();
    }

    /** The node has closed its link, and its address takes no new one. */
    public void onPortClosed(int node) {
        Peer peer = peers.get(node);
        if (peer.givenEpoch != NO_EPOCH && mayRevoke.getAsBoolean()) {
            peer.portClosedNanos = OptionalLong.of(environment.steadyNanos());
            revoke(peer, "has closed its port");
        }
    }

    public void onHeartbeat(PeerFrame frame, Heartbeat heartbeat) {
        Peer peer = peers.get(frame.from());
        if (isStranger(frame)) {
            answer(frame, heartbeat, NO_EPOCH);
            if (isSuperseded(frame)) {
                // Frames of two runs can arrive out of order, and the answer shows which one is at the address.
                sendHeartbeat(peer);
            }
            return;
        }
        long now = environment.steadyNanos();
        if (peer.portClosedNanos.isPresent() && now - peer.portClosedNanos.getAsLong() < LAST_WORDS_NANOS) {
            return;
        }
        if (peer.away || (heartbeat.refusesLeases() && !peer.refusesLeases)) {
            noteComingOrGoing(peer);
        }
        boolean renewed = peer.givenEpoch == NO_EPOCH;
        if (renewed) {
            peer.givenEpoch = ++lastEpoch;
            peer.revoked = false;
        }
        peer.givenUntilNanos = now + PROMISE_NANOS;
        peer.wallOffsetNanos = heartbeat.wallNanos() - now;
        peer.asksForHeartbeats = heartbeat.sharesRanges();
        peer.refusesLeases = heartbeat.refusesLeases();
        answer(frame, heartbeat, peer.givenEpoch);
        if (renewed) {
            followWallClocks(now);
            sendHeartbeat(peer);
            listener.onPeerChanged(peer.id, false);
        }
    }

    private void answer(PeerFrame frame, Heartbeat heartbeat, long epoch) {
        boolean withheld = frame.logPosition() > 0 && !isOutrun(frame) && mayFormerRunLead(frame);
        long witnessed = withheld ? 0 : diskCheck.witnessed(frame.from(), frame.incarnation());
        Promise promise = new Promise(
                frame.incarnation(), heartbeat.sentNanos(), epoch, witnessed, healthExchange.reportFor(frame.from()));
        outbox.sendNow(frame.from(), Lane.HEARTBEAT, timeExchange.withReadings(frame, promise));
    }

    /** A range loop may call this. */
    public void onQuery(PeerFrame frame, PeerMessage.PromiseQuery query) {
        long epoch = isStranger(frame) ? NO_EPOCH : givenTo(frame.from());
        outbox.sendNow(
                frame.from(),
                Lane.HEARTBEAT,
                new PeerMessage.PromiseAnswer(frame.incarnation(), query.round(), epoch, clock.measuredLatest()));
    }

    public void onPromise(PeerFrame frame, Promise promise) {
        int from = frame.from();
        Peer peer = peers.get(from);
        if (diskCheck.isStale() || isOutrun(frame) || promise.incarnation() != outbox.incarnation) {
            return;
        }
        long roundTripNanos = environment.steadyNanos() - promise.sentNanos();
        peer.pace.onRoundTrip(roundTripNanos);
        peer.reluctance =
                promise.health() == null ? Reluctance.NONE : promise.health().reluctance();
        healthExchange.onAnswer(from, roundTripNanos, peer.refusesLeases, promise.health());
        boolean wasVouched = diskCheck.isVouchedBy(from);
        diskCheck.onAnswer(from, frame.incarnation(), promise.witnessed());
        if (!diskCheck.isVouchedBy(from)) {
            return;
        }
        if (promise.epoch() == NO_EPOCH && !wasVouched) {
            // The peer took this run for a stranger, and the next heartbeat shows that it is none.
            sendHeartbeat(peer);
        }
        long until = promise.sentNanos() + HELD_NANOS;
        if (peer.held.epoch() == NO_EPOCH || until - peer.held.untilNanos() > 0) {
            peer.held = new Peer.Held(promise.epoch(), until);
        }
        announce(peer);
    }

    public void tick() {
        long now = environment.steadyNanos();
        boolean stalled = now - lastTickNanos > STALL_NANOS;
        lastTickNanos = now;
        boolean beat = now - lastHeartbeatNanos >= HEARTBEAT_NANOS;
        detector.tick(now);
        for (Peer peer : peers.all()) {
            lapse(peer, now, stalled);
            announce(peer);
            if (beat && (peer.sharesRanges || peer.asksForHeartbeats)) {
                sendHeartbeat(peer);
            }
        }
        askAboutSuspects(now);
        if (beat) {
            lastHeartbeatNanos = now;
            followWallClocks(now);
        }
    }

    /** Nobody is convicted without an answer. */
    private void askAboutSuspects(long now) {
        List<Integer> suspects = detector.suspects();
        if (suspects.isEmpty() || !mayRevoke.getAsBoolean()) {
            return;
        }
        for (Peer peer : peers.all()) {
            if (peer.givenEpoch != NO_EPOCH && !suspects.contains(peer.id)) {
                outbox.sendNow(peer.id, Lane.HEARTBEAT, new PeerMessage.SilenceQuery(now, suspects));
            }
        }
    }

    public void onSilenceQuery(PeerFrame frame, PeerMessage.SilenceQuery query) {
        outbox.sendNow(frame.from(), Lane.HEARTBEAT, detector.answer(frame.incarnation(), query));
    }

    public void onSilenceAnswer(PeerMessage.SilenceAnswer answer) {
        if (answer.incarnation() == outbox.incarnation) {
            detector.onAnswer(answer);
        }
    }

    /** A promise may always last longer than was said, so after a stall it waits for heartbeats that are queued. */
    private void lapse(Peer peer, long now, boolean stalled) {
        if (peer.givenEpoch == NO_EPOCH) {
            return;
        }
        if (stalled) {
            peer.givenUntilNanos = Math.max(peer.givenUntilNanos - now, STALL_NANOS) + now;
        } else if (now - peer.givenUntilNanos > 0) {
            endPromise(peer);
        } else if (detector.convicts(peer)) {
            revoke(peer, "is silent");
        }
    }

    private void revoke(Peer peer, String why) {
        peer.revoked = true;
        peer.revocations++;
        endPromise(peer);
        LOG.info("Node {} {}, so this node is free to elect other leaders", peer.id, why);
    }

    private void endPromise(Peer peer) {
        peer.givenEpoch = NO_EPOCH;
        peer.asksForHeartbeats = false;
        peer.away = peer.sharesRanges;
        listener.onPeerChanged(peer.id, false);
    }

    private void noteComingOrGoing(Peer peer) {
        peer.away = false;
        peer.cameOrWentNanos = OptionalLong.of(environment.steadyNanos());
    }

    private void announce(Peer peer) {
        long epoch = heldFrom(peer.id);
        if (epoch != peer.announcedEpoch) {
            peer.announcedEpoch = epoch;
            listener.onPeerChanged(peer.id, false);
        }
    }

    private void sendHeartbeat(Peer peer) {
        if (!diskCheck.isStale() && listener.isHealthy()) {
            Heartbeat heartbeat = new Heartbeat(
                    environment.steadyNanos(), environment.wallNanos(), peer.sharesRanges, listener.refusesLeases());
            outbox.sendNow(peer.id, Lane.HEARTBEAT, heartbeat);
        }
    }

    /** Until the cluster has a timeline, moves up to the latest time that a majority of wall clocks have reached. */
    private void followWallClocks(long now) {
        if (clock.isOrdered() || listener.hasSavedTimelines()) {
            return;
        }
        List<Long> walls = new ArrayList<>(List.of(environment.wallNanos()));
        int nodes = 1;
        for (Peer peer : peers.all()) {
            if (peer.sharesRanges) {
                nodes++;
                if (peer.givenEpoch != NO_EPOCH) {
                    walls.add(now + peer.wallOffsetNanos);
                }
            }
        }
        int majority = nodes / 2 + 1;
        if (walls.size() >= majority && (nodes > 1 || listener.standsAlone())) {
            walls.sort(Comparator.reverseOrder());
            clock.observe(walls.get(majority - 1));
        }
    }
}
