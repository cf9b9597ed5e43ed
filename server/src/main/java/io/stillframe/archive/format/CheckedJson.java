package io.stillframe.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The form of a collection's small files: a line of JSON, and a line with its checksum. */
public final class CheckedJson {
    public static final int BYTES_MAX = 1 << 20;

    /** Not shared with the cluster's messages, whose settings may change while this format may not. */
    public static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private CheckedJson() {}

    public static String toJson(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("a collection's records are plain data", e);
        }
    }

    public static String withChecksum(String json) {
        return json + "\n" + Digests.sha256Hex(json.getBytes(UTF_8)) + "\n";
    }

    public static byte[] encode(Object value) {
        return withChecksum(toJson(value)).getBytes(UTF_8);
    }

    /** The file's lines, of which the first has passed its checksum. */
    public static List<String> lines(String name, byte[] content) {
        List<String> lines = new String(content, UTF_8).lines().toList();
        if (lines.size() < 2 || !Digests.sha256Hex(lines.get(0).getBytes(UTF_8)).equals(lines.get(1))) {
            throw new DamagedRecord(name, "it fails its checksum");
        }
        return lines;
    }

    /** Refuses a format that this version does not know, which is not damage. */
    public static JsonNode parse(String name, String json, int newestFormat) {
        try {
            JsonNode tree = MAPPER.readTree(json);
            requireFormat(name, tree, newestFormat);
            return tree;
        } catch (JsonProcessingException e) {
            throw new DamagedRecord(name, "its JSON is malformed");
        }
    }

    public static void requireFormat(String name, JsonNode tree, int newestFormat) {
        int format = tree.path("format").asInt();
        if (format < 1 || format > newestFormat) {
            throw ArchiveException.refused(
                    name + " has format " + tree.get("format") + ". Read it with a newer Stillframe");
        }
    }

    public static <T> T bind(String name, JsonNode tree, Class<T> type) {
        try {
            return MAPPER.treeToValue(tree, type);
        } catch (JsonProcessingException e) {
            throw new DamagedRecord(name, "its JSON is malformed");
        }
    }

    /** Null if there is no such file. The later fields are null in the files of releases that did not have them. */
    public static <T> @Nullable T read(
            Destination destination, String name, int newestFormat, Class<T> type, String... laterFields) {
        return Downloads.checked(
                name, () -> decode(name, destination.read(name, 0, BYTES_MAX), newestFormat, type, laterFields));
    }

    private static <T> @Nullable T decode(
            String name, byte @Nullable [] content, int newestFormat, Class<T> type, String... laterFields) {
        if (content == null) {
            return null;
        }
        // Only an object has a format.
        ObjectNode tree = (ObjectNode) parse(name, lines(name, content).getFirst(), newestFormat);
        for (String field : laterFields) {
            tree.putIfAbsent(field, tree.nullNode());
        }
        return bind(name, tree, type);
    }
}
