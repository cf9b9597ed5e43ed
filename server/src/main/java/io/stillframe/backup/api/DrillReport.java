package io.stillframe.backup.api;

import io.stillframe.protocol.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * What a drill found.
 *
 * @param asOf the moment that it chose, or 0 if it did not get that far
 * @param provedShare how much of that moment's state was restored and found equal, from 0 to 1
 * @param restoreSeconds how long its own restore took
 * @param estimatedRestoreSeconds for everything, on as many machines as the cluster has, each like the drill's. Null if
 *     the restore failed or was throttled
 * @param error why it failed
 */
public record DrillReport(
        @Timestamp long asOf,
        double provedShare,
        long keys,
        long bytes,
        double restoreSeconds,
        int machines,
        @Nullable Double estimatedRestoreSeconds,
        @Nullable String error) {

    public static DrillReport failed(long asOf, String error) {
        return new DrillReport(asOf, 0, 0, 0, 0, 0, null, error);
    }

    public boolean passed() {
        return error == null;
    }
}
