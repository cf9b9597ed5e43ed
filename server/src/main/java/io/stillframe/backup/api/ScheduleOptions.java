package io.stillframe.backup.api;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that an operator chooses for a schedule, but for its collection. Cron expressions are in UTC and have five fields,
 * or six with the seconds first.
 *
 * @param incremental null for full backups only
 * @param continuous whether to save every change within seconds; the incrementals are then hourly unless given
 * @param merge whether fulls are merged where they can be
 * @param keepNanos how far back restores must stay possible; 0 keeps every backup
 * @param pace for each of its fulls and incrementals
 * @param fingerprint whether to record the cluster's fingerprint with each full
 */
public record ScheduleOptions(
        @Nullable String keyFile,
        String full,
        @Nullable String incremental,
        boolean continuous,
        boolean merge,
        long keepNanos,
        Pace pace,
        boolean fingerprint,
        Policy policy) {
    /** It names no time for fulls, and so is no schedule's. */
    public static final ScheduleOptions DEFAULTS =
            new ScheduleOptions(null, "", null, false, false, 0, Pace.USUAL, false, Policy.NONE);

    public static final String NOTHING_TO_MERGE =
            "--merge needs --continuous or --incremental, which save the changes to merge";

    public ScheduleOptions {
        full = Objects.requireNonNullElse(full, "");
        pace = Objects.requireNonNullElse(pace, Pace.USUAL);
        policy = Objects.requireNonNullElse(policy, Policy.NONE);
    }

    /** With the fields that the changes have, at any depth. One that this release does not know is refused. */
    public ScheduleOptions with(ObjectNode changes) {
        try {
            JsonNode merged =
                    Json.MAPPER.readerForUpdating(Json.MAPPER.valueToTree(this)).readValue(changes);
            return Json.MAPPER
                    .reader()
                    .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .treeToValue(merged, ScheduleOptions.class);
        } catch (IOException e) {
            throw new StillframeException(ErrorCode.ERR, "a schedule here has no such options: " + changes);
        }
    }

    public boolean savesChanges() {
        return continuous || incremental != null;
    }
}
