package io.stillframe.raft;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * One attempt to give the lead to a follower, the heir.
 *
 * <p>The range takes no writes from the moment that the leader stops proposing until the heir has logged and applied an
 * entry of its own. Counting entries cannot tell how long that will be: a node that is seconds behind may lack only a few
 * in each of its ranges, and none in an idle one. So the heir is first put to the same test while the range stays open.
 * The leader proposes an empty entry, and closes the range only if the heir applies it about as fast as it does itself.
 * It then waits for the heir about as long as that took ({@code journal/lease-moves.md}).
 */
final class Handover {
    /** Covers the pacing of frames, and the ticks between probes. */
    private static final long SLACK_NANOS = Duration.ofMillis(50).toNanos();

    /** The leader needs one round trip to apply an entry, and up to three more to hear that the heir has. */
    private static final int ROUND_TRIPS = 4;

    private static final long TRIAL_NANOS_MAX = Duration.ofSeconds(1).toNanos();
    private static final long CLOSED_NANOS_MAX = Duration.ofMillis(500).toNanos();

    enum Stage {
        ON_TRIAL,
        CLOSED,
        FAILED
    }

    final Progress heir;

    private final long trialIndex;
    private final long roundTripNanos;
    private final long startNanos;
    private OptionalLong ownNanos = OptionalLong.empty();
    private Stage stage = Stage.ON_TRIAL;
    private long deadlineNanos;

    /** The trial's entry has just been proposed. The heir may be further away than the followers that commit it. */
    Handover(Progress heir, long trialIndex, long roundTripNanos, long nowNanos) {
        this.roundTripNanos = roundTripNanos;
        this.heir = heir;
        this.trialIndex = trialIndex;
        this.startNanos = nowNanos;
        this.deadlineNanos = nowNanos + TRIAL_NANOS_MAX;
    }

    /** For a leader that must go even if that stalls the range. */
    static Handover withoutTrial(Progress heir, long nowNanos) {
        Handover handover = new Handover(heir, 0, 0, nowNanos);
        handover.close(nowNanos, CLOSED_NANOS_MAX);
        return handover;
    }

    Stage stage() {
        return stage;
    }

    /** Whether the heir should be asked how far it has applied. */
    boolean awaitsNews(long commit) {
        return stage == Stage.ON_TRIAL && Math.min(commit, heir.match) >= trialIndex;
    }

    void advance(long ownAppliedIndex, long nowNanos) {
        long elapsedNanos = nowNanos - startNanos;
        if (stage == Stage.ON_TRIAL && ownNanos.isEmpty() && ownAppliedIndex >= trialIndex) {
            ownNanos = OptionalLong.of(elapsedNanos);
            deadlineNanos = startNanos
                    + Math.min(TRIAL_NANOS_MAX, SLACK_NANOS + ROUND_TRIPS * Math.max(elapsedNanos, roundTripNanos));
        }
        if (nowNanos - deadlineNanos > 0) {
            stage = Stage.FAILED;
        } else if (stage == Stage.ON_TRIAL && heir.applied >= trialIndex) {
            close(nowNanos, Math.min(CLOSED_NANOS_MAX, SLACK_NANOS + elapsedNanos));
        }
    }

    private void close(long nowNanos, long forNanos) {
        stage = Stage.CLOSED;
        deadlineNanos = nowNanos + forNanos;
    }
}
