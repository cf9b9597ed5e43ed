package io.stillframe.protocol;

/**
 * An operator's call that changes something. It travels inside a {@link RunOnce}, so that it takes effect at most once
 * and a late copy does nothing.
 *
 * <p>Its handler must be able to finish what an interrupted run began. It fails with UNKNOWN if it may have changed
 * anything, since every other failure is reported as "not done".
 *
 * @param <R> the reply
 */
public interface Directive<R> extends Call<R> {
    /** As a {@link #decider}: the metadata leader. */
    int LEADER = Integer.MIN_VALUE;

    /** As a {@link #decider}: the node that is called. */
    int RECEIVER = LEADER + 1;

    /** Names what it changes. Directives that can undo each other have the same subject. */
    String subject();

    /** Who carries it out: {@link #LEADER}, {@link #RECEIVER} or the node with this id. */
    default int decider() {
        return LEADER;
    }

    /** Whether it waits for those on its subject that are still running, so that none of them takes effect after it. */
    default boolean takesTurns() {
        return decider() == LEADER;
    }

    /** Whether a second copy is harmless even without a receipt. */
    default boolean toleratesCopies() {
        return false;
    }

    /** Whether this one only asks what would be done. */
    default boolean dryRun() {
        return false;
    }

    /** What its sender is told if the outcome is unknown. */
    default String doubt() {
        return "the command may or may not have taken effect, so look before you repeat it";
    }

    default StillframeException inDoubt(String reason) {
        return new StillframeException(
                ErrorCode.UNKNOWN, reason.startsWith(doubt()) ? reason : doubt() + ": " + reason);
    }
}
