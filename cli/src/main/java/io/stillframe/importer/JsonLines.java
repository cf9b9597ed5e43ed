package io.stillframe.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads lines as {@code backup dump} prints them. The file is cut into chunks between rows, which are parsed side by side. */
final class JsonLines {
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .build();

    /** Early in 1973. */
    private static final long DEADLINE_MIN = 100_000_000_000_000_000L;

    private final JsonParser parser;
    private final long linesBefore;
    private final RowBuffer rows;

    /** Where the present row begins; 0 between rows. */
    private long line;

    private JsonLines(JsonParser parser, long linesBefore, RowBuffer rows) {
        this.parser = parser;
        this.linesBefore = linesBefore;
        this.rows = rows;
    }

    static void read(InputStream in, Sorter sorter) throws IOException {
        CompletableFuture<Long> lines = completedFuture(0L);
        byte[] rest = {};
        boolean more = true;
        while (more) {
            byte[] chunk = Arrays.copyOf(rest, sorter.chunkBytes());
            int filled = rest.length + in.readNBytes(chunk, rest.length, chunk.length - rest.length);
            more = filled == chunk.length;
            int length = more ? lastCut(chunk) : filled;
            if (more && length == 0) {
                sorter.awaitAll();
                throw BadInput.at(
                        lines.join() + 1, "it is longer than any row can be. Put one JSON object on each line");
            }
            rest = Arrays.copyOfRange(chunk, length, filled);
            lines = submit(chunk, length, lines, sorter);
        }
    }

    /** Gives the number of lines up to the chunk's end, which is known well before it has been parsed. */
    private static CompletableFuture<Long> submit(
            byte[] chunk, int length, CompletableFuture<Long> linesBefore, Sorter sorter) {
        CompletableFuture<Long> lines = new CompletableFuture<>();
        sorter.add(() -> {
            lines.complete(countLineEnds(chunk, length) + linesBefore.join());
            try (JsonParser parser = JSON.createParser(chunk, 0, length)) {
                return new JsonLines(parser, linesBefore.join(), new RowBuffer(length)).readRows();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return lines;
    }

    /** The start of the last line that begins with a brace, as even an indented object does. Failing that, of any line. */
    private static int lastCut(byte[] chunk) {
        int anyLine = 0;
        for (int at = chunk.length - 1; at > 0; at--) {
            if (endsLine(chunk, at - 1)) {
                if (chunk[at] == '{') {
                    return at;
                }
                anyLine = Math.max(anyLine, at);
            }
        }
        return anyLine;
    }

    private static long countLineEnds(byte[] chunk, int length) {
        int count = 0;
        for (int at = 0; at < length; at++) {
            if (chunk[at] <= '\r' && endsLine(chunk, at)) {
                count++;
            }
        }
        return count;
    }

    private static boolean endsLine(byte[] chunk, int at) {
        return chunk[at] == '\n' || (chunk[at] == '\r' && chunk[at + 1] != '\n');
    }

    private RowBuffer readRows() throws IOException {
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
            return rows;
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
                default -> parser.skipChildren();
            }
        }
        if (key == null || value == null) {
            throw BadInput.at(line, "it has no \"" + (key == null ? "key" : "value") + "\"");
        }
        rows.add(line, key, value, expires == null ? Version.NEVER : expires);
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
        String text = parser.getText();
        try {
            // The base64 command and PostgreSQL both break long texts into lines.
            return Base64.getDecoder()
                    .decode(
                            text.indexOf('\n') < 0
                                    ? text
                                    : text.replace("\r", "").replace("\n", ""));
        } catch (IllegalArgumentException e) {
            throw notBase64(name);
        }
    }

    private StillframeException notBase64(String name) {
        return BadInput.at(
                line, "the " + name + " is not a string in base64. Encode it, or put plain text in a CSV file");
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
