package io.stillframe.backup.jobs;

/** The time of a merged full, and the keys and values that its merge reads. */
record MergingPlan(long asOf, long expectedBytes) implements Plan.Settled {}
