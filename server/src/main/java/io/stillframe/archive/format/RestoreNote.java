package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.stillframe.archive.destination.Layout;
import io.stillframe.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RunningRestore} in a manifest. Anyone may read a manifest, so in an encrypted backup the prefix is a salt
 * followed by its ciphertext. With neither prefix, the time cannot be restored to.
 *
 * @param replaced a replacement's prefix. It has a field of its own, so that earlier releases refuse the time, and do
 *     not restore it without those keys
 */
public record RestoreNote(
        @JsonFormat(shape = JsonFormat.Shape.STRING) long first,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long last,
        @Nullable Key prefix,
        @Nullable Key replaced) {
    static RestoreNote of(RunningRestore restore, String backupId, @Nullable EncryptionKey key) {
        Window window = restore.window();
        if (restore.prefix().isEmpty()) {
            return new RestoreNote(window.first(), window.last(), null, null);
        }
        Key stored = key == null
                ? restore.prefix()
                : SectionCipher.seal(
                        key, Layout.manifestOf(backupId), restore.prefix().bytes());
        return restore.replaces()
                ? new RestoreNote(window.first(), window.last(), null, stored)
                : new RestoreNote(window.first(), window.last(), stored, null);
    }

    boolean contains(long timestamp) {
        return first <= timestamp && timestamp <= last;
    }

    public boolean leavesNoState() {
        return prefix == null && replaced == null;
    }

    public RunningRestore open(String backupId, @Nullable EncryptionKey key) {
        Key stored = replaced != null ? replaced : prefix;
        Key plain = stored == null || key == null
                ? stored
                : Key.of(SectionCipher.unseal(key, Layout.manifestOf(backupId), stored));
        return new RunningRestore(new Window(first, last), plain == null ? Key.EMPTY : plain, replaced != null);
    }
}
