package io.stillframe.workload;

import io.stillframe.protocol.Key;
import java.util.List;

/**
 * Moves money from one account to others, unless that would overdraw it. A balance is stored as its difference from
 * {@link #OPENING_BALANCE}, so accounts need no loading, and all stored balances add up to 0.
 *
 * @param postings of different keys. The first is the debit
 */
public record Transfer(List<Posting> postings) {
    public static final long OPENING_BALANCE = 1000;

    public record Posting(Key key, long amount) {}

    public Key payer() {
        return postings.getFirst().key();
    }

    /** The least stored balance with which the payer can afford it. */
    public long balanceNeeded() {
        return -postings.getFirst().amount() - OPENING_BALANCE;
    }
}
