package io.stillframe.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.util.RawValue;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One line of an audit log. Its size is bounded, whatever it tells of.
 *
 * @param details a JSON object
 */
public record AuditEvent(
        String who,
        String from,
        String action,
        @Nullable String details,
        String outcome,
        @Nullable String reason) {
    private static final String REFUSED = "refused";
    private static final int REASON_LENGTH_MAX = 512;
    private static final int DETAILS_LENGTH_MAX = 4096;
    private static final Pattern URI_PASSWORD = Pattern.compile("://[^\"\\\\@:/]{0,256}:[^\"\\\\@]{0,256}@");

    /** Administrators' calls that change nothing, or are small steps of a job whose start is logged. Commands repeat them often. */
    private static final Set<String> ROUTINE = Set.of(
            "DescribeSite",
            "HoldSwitchover",
            "LoadRelayed",
            "ReadNewestChanges",
            "ListJobs",
            "ListSavedUnsettled",
            "ListSchedules",
            "ListSettings",
            "ListUsers",
            "ShowCoverage",
            "ShowJob",
            "ListMissingRows",
            "OpenBatch",
            "SendRows",
            "LoadBatch");

    /** Writes only ASCII, so that no user's text can end a line or steer a terminal. */
    private static final ObjectWriter WRITER = Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

    /** Takes passwords out of each string by itself. Keys are not strings, and stay exactly as they are. */
    private static final ObjectWriter DETAILS_WRITER = Json.MAPPER
            .copy()
            .registerModule(new SimpleModule()
                    .addSerializer(Key.class, ToStringSerializer.instance)
                    .addSerializer(String.class, new JsonSerializer<>() {
                        @Override
                        public void serialize(String text, JsonGenerator out, SerializerProvider unused)
                                throws IOException {
                            out.writeString(withoutPasswords(text, ""));
                        }
                    }))
            .writer()
            .with(JsonWriteFeature.ESCAPE_NON_ASCII);

    private record Deletion(String collection, List<String> ids) {}

    private record Pin(
            String collection,
            String id,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String reason) {}

    /** The start of a deletion of backups. */
    public static AuditEvent deletion(String who, String from, String collection, List<String> ids) {
        return start(who, from, "DeleteBackups", new Deletion(collection, ids));
    }

    /** The start of pinning a backup. */
    public static AuditEvent pinning(String who, String from, String collection, String id, @Nullable String reason) {
        return start(who, from, "PinBackup", new Pin(collection, id, reason));
    }

    /** The start of lifting a pin. */
    public static AuditEvent unpinning(String who, String from, String collection, String id) {
        return start(who, from, "UnpinBackup", new Pin(collection, id, null));
    }

    static AuditEvent start(String who, String from, String action, Object details) {
        String json = toJson(DETAILS_WRITER, details);
        String bounded =
                json.length() <= DETAILS_LENGTH_MAX ? json : toJson(Map.of("beginning", cut(json, DETAILS_LENGTH_MAX)));
        return new AuditEvent(who, from, action, bounded, "started", null);
    }

    static AuditEvent refusal(String who, String from, String action, String reason) {
        return new AuditEvent(who, from, action, null, REFUSED, cut(reason, REASON_LENGTH_MAX));
    }

    static AuditEvent omission(String who, long events) {
        return new AuditEvent(who, "", "Omit", toJson(Map.of("events", events)), "omitted", null);
    }

    static boolean isRoutine(String call) {
        return ROUTINE.contains(call);
    }

    public AuditEvent ended(@Nullable Throwable failure) {
        if (failure == null) {
            return new AuditEvent(who, from, action, details, "ok", null);
        }
        String message = String.valueOf(Futures.unwrap(failure).getMessage());
        String shown = cut(withoutPasswords(message, details == null ? "" : details), REASON_LENGTH_MAX);
        String ending = switch (Futures.codeOf(failure)) {
            // A copy that came too late to one leader may have been carried out by the one before.
            case UNKNOWN, ISSUED_TOO_LONG_AGO -> "unknown";
            default -> "failed";
        };
        return new AuditEvent(who, from, action, details, ending, shown);
    }

    boolean isRevocation() {
        return action.equals("RevokeUser");
    }

    boolean isRefusal() {
        return outcome.equals(REFUSED);
    }

    String toLine(Instant time) {
        ObjectNode line = Json.MAPPER
                .createObjectNode()
                .put("time", time.toString())
                .put("who", who)
                .put("from", from)
                .put("action", action);
        if (details != null) {
            line.putRawValue("details", new RawValue(details));
        }
        line.put("outcome", outcome);
        if (reason != null) {
            line.put("reason", reason);
        }
        return toJson(line) + "\n";
    }

    private static String cut(String text, int lengthMax) {
        return text.length() <= lengthMax ? text : text.substring(0, lengthMax) + "...";
    }

    /** What only looks like a password stays: all that is part of {@code keys}. */
    private static String withoutPasswords(String text, String keys) {
        return URI_PASSWORD.matcher(text).replaceAll(found -> keys.contains(found.group()) ? "$0" : "://");
    }

    private static String toJson(Object value) {
        return toJson(WRITER, value);
    }

    private static String toJson(ObjectWriter writer, Object value) {
        try {
            return writer.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
