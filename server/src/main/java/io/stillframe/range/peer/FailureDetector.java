package io.stillframe.range.peer;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import java.time.Duration;
import java.util.List;

/**
 * Tells when a peer has been silent for so long that its ranges should elect other leaders. A mistake costs elections and
 * never an answer. It sends nothing: every frame is a sign of life. See {@code journal/quick-failover.md}.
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

        private long usualGapNanos;
        private long usualSinceNanos;

        private void endSilence(long nowNanos) {
            boolean wasHiccup = heardTicks > 0 && nowNanos - heardNanos < Liveness.PROMISE.toNanos();
            if (heardTicks == 0 || nowNanos - usualSinceNanos > MEMORY_NANOS || (wasHiccup && missedNanos >= usualGapNanos)) {
                usualGapNanos = wasHiccup ? missedNanos : 0;
                usualSinceNanos = nowNanos;
            }
            heardTicks = missedNanos > 0 ? 1 : Math.min(heardTicks + 1, BUSY_TICKS);
            heard = false;
            heardNanos = nowNanos;
            missedNanos = 0;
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

    /** Whether the peer counts as failed, as of the last tick. */
    boolean convicts(Peer peer) {
        Hearing hearing = peer.hearing;
        long leastNanos = tuning.valueOf(PATIENCE) + (hearing.heardTicks < BUSY_TICKS ? IDLE_GAP_NANOS : 0);
        if (hearing.missedNanos < Math.max(leastNanos, hearing.usualGapNanos + BEYOND_USUAL_NANOS)) {
            return false;
        }
        if (tickNanos - failedNanos >= CALM_NANOS) {
            failedNanos = tickNanos;
        }
        return hearing.heardNanos - failedNanos < 0;
    }
}
