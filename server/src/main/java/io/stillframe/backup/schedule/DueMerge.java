package io.stillframe.backup.schedule;

/**
 * A schedule's full that is to be merged.
 *
 * @param at when it fell due
 * @param asOf its time, or 0 until the schedule has saved that moment
 */
record DueMerge(long at, long asOf) {}
