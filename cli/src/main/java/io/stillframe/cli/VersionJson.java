package io.stillframe.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.util.Base64;

/** A version as users see it in JSON: the key and value in base64, and a null value for a delete. */
final class VersionJson {
    private VersionJson() {}

    static void write(JsonGenerator out, Version version) throws IOException {
        out.writeStartObject();
        writeBytes(out, "key", version.key().bytes());
        out.writeStringField("ts", Long.toString(version.timestamp()));
        byte[] value = version.value();
        if (value == null) {
            out.writeNullField("value");
        } else {
            writeBytes(out, "value", value);
        }
        if (version.hasDeadline()) {
            out.writeStringField("expires", Long.toString(version.expires()));
        }
        out.writeEndObject();
    }

    /** The JDK's encoder uses vector instructions, which Jackson's own does not. */
    private static void writeBytes(JsonGenerator out, String name, byte[] bytes) throws IOException {
        byte[] text = Base64.getEncoder().encode(bytes);
        out.writeFieldName(name);
        out.writeRawUTF8String(text, 0, text.length);
    }
}
