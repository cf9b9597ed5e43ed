package io.stillframe.backup.jobs.state;

/** The time of a merged full, and the keys and values that its merge reads. */
public record MergingPlan(long asOf, long expectedBytes) implements Plan.Settled {}
