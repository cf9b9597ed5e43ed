package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RunningRestore} in a manifest. Anyone may read a manifest, so in an encrypted backup the keys are named by a
 * salt followed by their ciphertext. If no field names them, the time cannot be restored to.
 *
 * @param replaced a replacement's prefix. It has a field of its own, so that earlier releases refuse the time, and do
 *     not restore it without those keys
 * @param span the bounds of keys that are not those of a prefix, as an import's. Earlier releases refuse that time too
 */
public record RestoreNote(
        @JsonFormat(shape = JsonFormat.Shape.STRING) long first,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long last,
        @Nullable Key prefix,
        @Nullable Key replaced,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Key span) {
    public RestoreNote(long first, long last, @Nullable Key prefix, @Nullable Key replaced) {
        this(first, last, prefix, replaced, null);
    }

    static RestoreNote of(RunningRestore restore, String backupId, @Nullable EncryptionKey key) {
        Window window = restore.window();
        Span keys = restore.span();
        if (keys.equals(Span.ALL)) {
            return new RestoreNote(window.first(), window.last(), null, null);
        }
        if (!keys.equals(Span.ofPrefix(keys.start()))) {
            byte[] bounds = new ByteWriter(64).writeSpan(keys).toBytes();
            return new RestoreNote(window.first(), window.last(), null, null, seal(bounds, backupId, key));
        }
        Key stored = seal(keys.start().bytes(), backupId, key);
        return restore.replaces()
                ? new RestoreNote(window.first(), window.last(), null, stored)
                : new RestoreNote(window.first(), window.last(), stored, null);
    }

    /** The room that its note takes in a manifest: its keys in base64, and an allowance for the fields and for encryption. */
    public static int bytesAtMost(RunningRestore restore) {
        Span keys = restore.span();
        return 256 + (keys.start().bytes().length + keys.end().bytes().length) * 4 / 3;
    }

    /** Gives every note in the document the fields that its writer may have left out. */
    public static void completeAllIn(JsonNode document) {
        for (JsonNode notes : document.findValues("restores_running")) {
            for (JsonNode note : notes) {
                if (note instanceof ObjectNode fields) {
                    Stream.of("prefix", "replaced", "span")
                            .forEach(name -> fields.putIfAbsent(name, fields.nullNode()));
                }
            }
        }
    }

    boolean contains(long timestamp) {
        return first <= timestamp && timestamp <= last;
    }

    public boolean leavesNoState() {
        return prefix == null && replaced == null && span == null;
    }

    public RestoreNote upTo(long timestamp) {
        return new RestoreNote(first, Math.min(last, timestamp), prefix, replaced, span);
    }

    public RunningRestore open(String backupId, @Nullable EncryptionKey key) {
        Window window = new Window(first, last);
        if (span != null) {
            return new RunningRestore(window, boundsIn(unseal(span, backupId, key), backupId), false);
        }
        Key stored = replaced != null ? replaced : prefix;
        return new RunningRestore(
                window, stored == null ? Key.EMPTY : Key.of(unseal(stored, backupId, key)), replaced != null);
    }

    private static Span boundsIn(byte[] bytes, String backupId) {
        try {
            return new ByteReader(bytes).readSpan();
        } catch (StillframeException malformed) {
            throw ArchiveException.damaged(Layout.manifestOf(backupId), "the span of an import is malformed");
        }
    }

    private static Key seal(byte[] plain, String backupId, @Nullable EncryptionKey key) {
        return key == null ? Key.of(plain) : SectionCipher.seal(key, Layout.manifestOf(backupId), plain);
    }

    private static byte[] unseal(Key stored, String backupId, @Nullable EncryptionKey key) {
        return key == null ? stored.bytes() : SectionCipher.unseal(key, Layout.manifestOf(backupId), stored);
    }
}
