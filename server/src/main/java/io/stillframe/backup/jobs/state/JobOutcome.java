package io.stillframe.backup.jobs.state;

import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.work.Totals;
import org.jspecify.annotations.Nullable;

/**
 * How a job ends. It is decided before the last steps, which carry it out.
 *
 * @param at when it was decided
 */
public record JobOutcome(
        JobState state,
        long at,
        Totals totals,
        @Nullable String error,
        @Nullable Fingerprint fingerprint) {}
