package io.stillframe.archive;

import static io.stillframe.archive.Footer.SALT_BYTES;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RunningRestore} in a manifest. Anyone may read a manifest, so in an encrypted backup the prefix is a salt
 * followed by its ciphertext. Without a prefix, the time cannot be restored to.
 */
public record RestoreNote(
        @JsonFormat(shape = JsonFormat.Shape.STRING) long first,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long last,
        @Nullable Key prefix) {

    static RestoreNote of(RunningRestore restore, String backupId, @Nullable EncryptionKey key) {
        Window window = restore.window();
        Key prefix = restore.prefix();
        if (prefix.isEmpty() || key == null) {
            return new RestoreNote(window.first(), window.last(), prefix.isEmpty() ? null : prefix);
        }
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        byte[] sealed = cipher(backupId, key, salt).encrypt(prefix.bytes(), 0);
        ByteBuffer stored =
                ByteBuffer.allocate(SALT_BYTES + sealed.length).put(salt).put(sealed);
        return new RestoreNote(window.first(), window.last(), Key.of(stored.array()));
    }

    boolean contains(long timestamp) {
        return first <= timestamp && timestamp <= last;
    }

    /** The keys that were being restored. */
    Span span(String backupId, @Nullable EncryptionKey key) {
        if (prefix == null || key == null) {
            return prefix == null ? Span.ALL : Span.ofPrefix(prefix);
        }
        byte[] stored = prefix.bytes();
        byte[] sealed = Arrays.copyOfRange(stored, SALT_BYTES, stored.length);
        return Span.ofPrefix(
                Key.of(cipher(backupId, key, Arrays.copyOf(stored, SALT_BYTES)).decrypt(sealed, 0)));
    }

    private static SectionCipher cipher(String backupId, EncryptionKey key, byte[] salt) {
        return new SectionCipher(key, Layout.manifestOf(backupId), salt);
    }
}
