package io.stillframe.backup.jobs;

/** The state that a fingerprint hashes. */
record FingerprintPlan(long asOf) implements Plan.Settled {}
