package io.stillframe.backup.api;

import io.stillframe.archive.prune.Tiers;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The options of a schedule that version 0.7.1 would drop from its row, and that only a finalized cluster therefore takes.
 * To add one, add a field here, whose absence means its default, and a line to the command line's {@code ScheduleOption}.
 * It is then stored, altered, listed and inherited with the rest.
 *
 * @param drill when to run drills
 * @param drillSampleBytes the most that each restores; 0 for the default
 */
public record Policy(
        Tiers tiers, CopyOptions copy, @Nullable String drill, long drillSampleBytes) {
    public static final Policy NONE = new Policy(Tiers.NONE, CopyOptions.NONE, null, 0);

    public Policy {
        tiers = Objects.requireNonNullElse(tiers, Tiers.NONE);
        copy = Objects.requireNonNullElse(copy, CopyOptions.NONE);
    }
}
