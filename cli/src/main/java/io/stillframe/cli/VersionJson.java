package io.stillframe.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.protocol.Version;
import java.io.IOException;

/** A version as users see it in JSON: the key and value in base64, and a null value for a delete. */
final class VersionJson {
    private VersionJson() {}

    static void write(JsonGenerator out, Version version) throws IOException {
        out.writeStartObject();
        out.writeBinaryField("key", version.key().bytes());
        out.writeStringField("ts", Long.toString(version.timestamp()));
        byte[] value = version.value();
        if (value == null) {
            out.writeNullField("value");
        } else {
            out.writeBinaryField("value", value);
        }
        out.writeEndObject();
    }
}
