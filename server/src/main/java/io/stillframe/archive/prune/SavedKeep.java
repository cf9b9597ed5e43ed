package io.stillframe.archive.prune;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.archive.format.Configuration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's schedule for a collection kept, by its saved configuration.
 *
 * @param inCopy null if it had no copy
 */
record SavedKeep(Keep inCollection, @Nullable Keep inCopy) {
    static Optional<SavedKeep> in(@Nullable Configuration saved, @Nullable String collectionId, @Nullable String uri) {
        return Objects.requireNonNullElse(saved, Configuration.NONE).schedules().stream()
                .filter(schedule ->
                        is(schedule.at("/location/id"), collectionId) || is(schedule.at("/location/uri"), uri))
                .findFirst()
                .map(schedule -> {
                    JsonNode copy = schedule.at("/policy/copy");
                    return new SavedKeep(
                            keepOf(schedule, schedule.at("/policy/tiers")),
                            copy.path("uri").isTextual()
                                    ? keepOf(copy.path("retention"), copy.at("/retention/tiers"))
                                    : null);
                });
    }

    private static boolean is(JsonNode field, @Nullable String value) {
        return value != null && value.equals(field.textValue());
    }

    private static Keep keepOf(JsonNode holder, JsonNode tiers) {
        return new Keep(
                holder.path("keep_nanos").asLong(),
                new Tiers(
                        tiers.path("daily").asInt(),
                        tiers.path("weekly").asInt(),
                        tiers.path("monthly").asInt(),
                        tiers.path("yearly").asInt()));
    }
}
