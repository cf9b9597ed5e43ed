package io.stillframe.history;

/**
 * A cluster began anew with all of another's keys. At its own timestamp {@code at} it equals cluster {@code source} as of
 * that one's {@code asOf}, and every client's write comes later. The two clocks need no order.
 */
public record Birth(String source, long asOf, long at) {}
