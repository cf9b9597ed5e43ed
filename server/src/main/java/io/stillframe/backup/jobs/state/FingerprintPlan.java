package io.stillframe.backup.jobs.state;

/** The state that a fingerprint hashes. */
public record FingerprintPlan(long asOf) implements Plan.Settled {}
