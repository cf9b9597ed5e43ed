package io.stillframe.protocol;

import org.jspecify.annotations.Nullable;

/** Asks a {@link Directive}'s decider for leave to send it. This changes nothing. */
public record TakePermit(String kind, int decider) implements Call<TakePermit.Reply> {
    /** A node of 0.7.1 gives no permit while it starts, or until its cluster has been upgraded to that release. */
    public record Reply(@Nullable Permit permit) {}

    /**
     * Good for one attempt, for a few seconds, and only with its issuer. No two are equal.
     *
     * @param issuer one term of a metadata leader, or one run of a node
     * @param issuedNanos on the issuer's own monotonic clock
     * @param receipts the number of the issuer's latest receipt
     */
    public record Permit(long issuer, long issuedNanos, long receipts) {}
}
