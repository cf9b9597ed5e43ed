package io.stillframe.importer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads lines as {@code backup dump} prints them. */
final class JsonLines {
    private static final int UNKNOWN_FIELDS_MAX = 10;

    /** The set, which all threads use, gets the names of some fields that are left out. */
    record Format(Set<String> unknownFields) implements TextFormat {
        /** The start of the last line that begins with a brace, as even an indented object does. */
        @Override
        public int lastCut(byte[] text, int length) {
            int anyLine = 0;
            for (int at = length - 1; at > 0; at--) {
                if (TextFormat.endsLine(text, at - 1)) {
                    if (text[at] == '{') {
                        return at;
                    }
                    anyLine = Math.max(anyLine, at);
                }
            }
            return length < text.length ? 0 : anyLine;
        }

        @Override
        public void parse(byte[] text, int length, long linesBefore, RowBuffer rows) throws IOException {
            try (JsonParser parser = JSON.createParser(text, 0, length)) {
                new JsonLines(parser, linesBefore, rows, unknownFields).readRows();
            }
        }
    }

    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .build();

    /** Early in 1973. */
    private static final long DEADLINE_MIN = 100_000_000_000_000_000L;

    private final JsonParser parser;
    private final long linesBefore;
    private final RowBuffer rows;
    private final Set<String> unknownFields;

    /** Where the present row begins; 0 between rows. */
    private long line;

    private JsonLines(JsonParser parser, long linesBefore, RowBuffer rows, Set<String> unknownFields) {
        this.unknownFields = unknownFields;
        this.parser = parser;
        this.linesBefore = linesBefore;
        this.rows = rows;
    }

    private void readRows() throws IOException {
        try {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                line = linesBefore + parser.currentTokenLocation().getLineNr();
                if (token != JsonToken.START_OBJECT) {
                    throw BadInput.at(
                            line,
                            token == JsonToken.START_ARRAY
                                    ? "it is a JSON array. Put one object on each line, as `jq -c '.[]'` does"
                                    : "it is not a JSON object");
                }
                readRow();
                line = 0;
            }

        } catch (JsonProcessingException e) {
            throw BadInput.at(
                    line != 0 ? line : linesBefore + parser.currentLocation().getLineNr(),
                    "it is not valid JSON: " + e.getOriginalMessage().replaceFirst(" \\([^(]*\\[Source:.*", ""));
        }
    }

    private void readRow() throws IOException {
        byte[] key = null;
        byte[] value = null;
        Long expires = null;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            switch (name) {
                case "key" -> key = once(name, key, readBase64(name));
                case "value" -> value = once(name, value, readValue());
                case "expires" -> expires = once(name, expires, readDeadline());
                case "ts" -> parser.skipChildren();
                default -> skipUnknown(name);
            }
        }
        if (key == null || value == null) {
            throw BadInput.at(line, "it has no \"" + (key == null ? "key" : "value") + "\"");
        }
        rows.add(line, key, value, expires == null ? Version.NEVER : expires);
    }

    private void skipUnknown(String name) throws IOException {
        if (!unknownFields.contains(name) && unknownFields.size() < UNKNOWN_FIELDS_MAX) {
            unknownFields.add(name);
        }
        parser.skipChildren();
    }

    private <T> T once(String name, @Nullable T earlier, T content) {
        if (earlier != null) {
            throw BadInput.at(line, "it has \"" + name + "\" twice");
        }
        return content;
    }

    private byte[] readValue() throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NULL)) {
            throw BadInput.at(
                    line, "the value is null, which is a delete. Leave it out, or dump a full backup without history");
        }
        return readBase64("value");
    }

    private byte[] readBase64(String name) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            throw notBase64(name);
        }
        // The base64 command and PostgreSQL both break long texts into lines.
        String text = parser.getText().replace("\r", "").replace("\n", "");
        byte[] bytes;
        try {
            bytes = Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw notBase64(name);
        }
        // The decoder needs no padding and drops spare bits, so it would take most plain words and numbers.
        byte[] lastGroup = Arrays.copyOfRange(bytes, bytes.length - bytes.length % 3, bytes.length);
        if (!text.endsWith(Base64.getEncoder().encodeToString(lastGroup))) {
            throw notBase64(name);
        }
        return bytes;
    }

    private StillframeException notBase64(String name) {
        return BadInput.at(
                line,
                "the " + name
                        + " is not a string in base64. Encode it, with its padding, or put plain text in a CSV file");
    }

    /** In seconds, milliseconds or microseconds it would lie in 1970, and the key would vanish unnoticed. */
    private long readDeadline() throws IOException {
        if (parser.hasToken(JsonToken.VALUE_NULL)) {
            return Version.NEVER;
        }
        String text = parser.getText().strip();
        try {
            long deadline = Long.parseLong(text);
            if (deadline < DEADLINE_MIN) {
                throw notTimestamp(text);
            }
            return deadline;
        } catch (NumberFormatException e) {
            throw notTimestamp(text);
        }
    }

    private StillframeException notTimestamp(String text) {
        return BadInput.at(
                line,
                "\"expires\" is '%.40s', and must be whole nanoseconds since 1970, or left out"
                        .formatted(Key.of(text)));
    }
}
