package io.stillframe.range.peer;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.range.peer.PeerMessage.SilenceAnswer;
import io.stillframe.range.peer.PeerMessage.SilenceQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells when a peer has been silent for so long that its ranges should elect other leaders. A mistake costs elections and
 * never an answer. Every frame is a sign of life. Late in a silence the other peers are asked: one must miss the peer too, and
 * none may hear it. See {@code journal/quick-failover.md}.
 */
final class FailureDetector {
    /** A pause of the collector, or a host that withholds the processor, is seldom this long. */
    private static final Knob PATIENCE = Knob.time("silence of a peer", Duration.ofMillis(390));

    /** Where only heartbeats pass, a silence may have begun this long before the pause that prolongs it. */
    private static final long IDLE_GAP_NANOS = Duration.ofMillis(100).toNanos();

    /** Heartbeats alone never fill this many ticks in a row. */
    private static final int BUSY_TICKS = 4;

    /** A peer may be silent for this much longer than it has lately been before it went on. */
    private static final long BEYOND_USUAL_NANOS = Duration.ofMillis(250).toNanos();

    private static final long MEMORY_NANOS = Duration.ofSeconds(15).toNanos();

    /** A peer that was heard within this time shows that the trouble is not this node's own. */
    private static final long WITNESS_NANOS = Duration.ofMillis(200).toNanos();

    /** That leaves time for a far peer's answer. */
    private static final long ASK_AHEAD_NANOS = Duration.ofMillis(150).toNanos();

    /** More than the gap between heartbeats. */
    private static final long MISSED_NANOS = Duration.ofMillis(190).toNanos();

    /** Answers count for this long after their question, which is repeated at every tick. */
    private static final long ACCUSATION_LASTS_NANOS = Duration.ofMillis(210).toNanos();

    private static final long ALIBI_LASTS_NANOS = Duration.ofMillis(120).toNanos();

    /** Elections are work, which can silence further nodes. So silences that begin this soon after one do not count. */
    private static final long CALM_NANOS = Duration.ofSeconds(5).toNanos();

    /** The rest of a longer gap between ticks is this node's own stall. */
    private static final long TICK_NANOS_MAX = 2 * Liveness.TICK.toNanos();

    private final Tuning tuning;
    private final List<Peer> peers;
    private long tickNanos;
    private long failedNanos;

    /** How one peer has been heard. */
    static final class Hearing {
        /** Whether a frame has come since the last tick. */
        boolean heard;

        /** In a row, before the present silence. 0 until the peer has been heard. */
        private int heardTicks;

        private long heardNanos;

        /** The part of the present silence in which this node ran, and heard others. */
        private long missedNanos;

        /** When the last question left that another peer answered so. */
        private long heardElsewhereNanos;

        private long missedElsewhereNanos;
        private long usualGapNanos;
        private long usualSinceNanos;

        private void endSilence(long nowNanos) {
            boolean wasHiccup = heardTicks > 0 && nowNanos - heardNanos < Liveness.PROMISE.toNanos();
            if (heardTicks == 0
                    || nowNanos - usualSinceNanos > MEMORY_NANOS
                    || (wasHiccup && missedNanos >= usualGapNanos)) {
                usualGapNanos = wasHiccup ? missedNanos : 0;
                usualSinceNanos = nowNanos;
            }
            heardTicks = missedNanos > 0 ? 1 : Math.min(heardTicks + 1, BUSY_TICKS);
            heard = false;
            heardNanos = nowNanos;
            missedNanos = 0;
            heardElsewhereNanos = nowNanos;
            missedElsewhereNanos = nowNanos;
        }
    }

    FailureDetector(Tuning tuning, List<Peer> peers, long nowNanos) {
        this.tuning = tuning;
        this.peers = peers;
        this.tickNanos = nowNanos;
        this.failedNanos = nowNanos - CALM_NANOS;
    }

    void tick(long nowNanos) {
        long ranNanos = Math.min(nowNanos - tickNanos, TICK_NANOS_MAX);
        tickNanos = nowNanos;
        int witnesses = 0;
        for (Peer peer : peers) {
            if (peer.hearing.heard) {
                peer.hearing.endSilence(nowNanos);
            }
            witnesses += isWitness(peer) ? 1 : 0;
        }
        for (Peer peer : peers) {
            if (peer.hearing.heardNanos != nowNanos && witnesses > (isWitness(peer) ? 1 : 0)) {
                peer.hearing.missedNanos += ranNanos;
            }
        }
    }

    private boolean isWitness(Peer peer) {
        return peer.givenEpoch != Liveness.NO_EPOCH && tickNanos - peer.hearing.heardNanos <= WITNESS_NANOS;
    }

    /** The peers that may soon be convicted, and about which the others should be asked now. */
    List<Integer> suspects() {
        return peers.stream()
                .filter(peer -> isOverdue(peer, ASK_AHEAD_NANOS))
                .map(peer -> peer.id)
                .toList();
    }

    /** It says nothing of a node from which it expects no heartbeats. */
    SilenceAnswer answer(long incarnation, SilenceQuery query) {
        List<Integer> heard = new ArrayList<>();
        List<Integer> missed = new ArrayList<>();
        for (Peer peer : peers) {
            if (peer.sharesRanges && query.nodes().contains(peer.id)) {
                (!peer.hearing.heard && peer.hearing.missedNanos >= MISSED_NANOS ? missed : heard).add(peer.id);
            }
        }
        return new SilenceAnswer(incarnation, query.sentNanos(), heard, missed);
    }

    void onAnswer(SilenceAnswer answer) {
        for (Peer peer : peers) {
            Hearing hearing = peer.hearing;
            if (answer.heard().contains(peer.id)) {
                hearing.heardElsewhereNanos = later(hearing.heardElsewhereNanos, answer.sentNanos());
            } else if (answer.missed().contains(peer.id)) {
                hearing.missedElsewhereNanos = later(hearing.missedElsewhereNanos, answer.sentNanos());
            }
        }
    }

    private static long later(long oneNanos, long otherNanos) {
        return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
    }

    /** Whether the peer counts as failed, as of the last tick. */
    boolean convicts(Peer peer) {
        boolean convicted = isOverdue(peer, 0)
                && peer.hearing.missedElsewhereNanos != peer.hearing.heardNanos
                && tickNanos - peer.hearing.missedElsewhereNanos <= ACCUSATION_LASTS_NANOS
                && tickNanos - peer.hearing.heardElsewhereNanos > ALIBI_LASTS_NANOS;
        if (convicted && isCalm()) {
            failedNanos = tickNanos;
        }
        return convicted;
    }

    private boolean isOverdue(Peer peer, long inNanos) {
        Hearing hearing = peer.hearing;
        long leastNanos = tuning.valueOf(PATIENCE) + (hearing.heardTicks < BUSY_TICKS ? IDLE_GAP_NANOS : 0);
        return peer.givenEpoch != Liveness.NO_EPOCH
                && peer.sharesRanges
                && peer.asksForHeartbeats
                && hearing.missedNanos + inNanos >= Math.max(leastNanos, hearing.usualGapNanos + BEYOND_USUAL_NANOS)
                && (isCalm() || hearing.heardNanos - failedNanos < 0);
    }

    private boolean isCalm() {
        return tickNanos - failedNanos >= CALM_NANOS;
    }
}
