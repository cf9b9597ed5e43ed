package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.stillframe.protocol.Json;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * The form of a node's small files: a JSON object whose last field is a checksum of the bytes before it. Releases up to
 * 0.5.0 wrote none, and ignore it.
 */
final class CheckedFile {
    private static final String FIELD = ",\"crc32c\":\"";
    private static final int TAIL_BYTES = FIELD.length() + "01234567\"}".length();

    private CheckedFile() {}

    static byte[] encode(Object value) {
        byte[] json = Json.toBytes(value);
        return withChecksum(json, json.length - 1);
    }

    static boolean hasChecksum(byte[] content) {
        return content.length > TAIL_BYTES
                && new String(content, content.length - TAIL_BYTES, FIELD.length(), UTF_8).equals(FIELD);
    }

    /** Throws if the content is damaged. Without a checksum, it must at least have only the type's own fields. */
    static <T> T decode(byte[] content, Class<T> type) throws IOException {
        ObjectReader reader = Json.MAPPER.readerFor(type);
        if (!hasChecksum(content)) {
            reader = reader.with(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES, DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
        } else if (!Arrays.equals(content, withChecksum(content, content.length - TAIL_BYTES))) {
            throw new IOException("it fails its checksum");
        }
        T value = reader.readValue(content);
        if (value == null) {
            throw new IOException("it is empty");
        }
        return value;
    }

    private static byte[] withChecksum(byte[] json, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(json, 0, length);
        byte[] tail = (FIELD + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\"}").getBytes(UTF_8);
        byte[] content = Arrays.copyOf(json, length + tail.length);
        System.arraycopy(tail, 0, content, length, tail.length);
        return content;
    }
}
