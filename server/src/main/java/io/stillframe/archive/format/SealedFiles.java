package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Downloads;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Parts;
import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import org.jspecify.annotations.Nullable;

/** Small files whose one record may hold keys or hashes of the data, and so is encrypted if the collection is. */
public record SealedFiles(Destination destination, Keyring keys) {
    private static final int FORMAT = 1;
    private static final int BYTES_MAX = 64 << 20;

    record Stored(int format, @Nullable String keyId, Key value) {}

    /** Writes only where that folder is, and says whether the name was free. */
    public boolean putIfAbsent(String name, Object record, String requiredFolder) {
        return destination.putIfAbsent(name, encode(name, record), requiredFolder);
    }

    /** Replaces the file, or makes it if the collection can be seen. */
    public void put(String name, Object record) {
        byte[] content = encode(name, record);
        try {
            destination.putInExistingFolder(name, Parts.of(content), UploadLimits.patient(content.length));
        } catch (ArchiveException failure) {
            if (!destination.putIfAbsent(name, content, Layout.LOG)) {
                throw failure;
            }
        }
    }

    /** Null if there is no such file, or it was not written with one of the keys. */
    public <T> @Nullable T read(String name, Class<T> type) {
        return Downloads.checked(name, () -> decode(name, destination.readExpected(name, 0, BYTES_MAX), type));
    }

    private <T> @Nullable T decode(String name, byte @Nullable [] content, Class<T> type) {
        if (content == null) {
            return null;
        }
        String json = CheckedJson.lines(name, content).getFirst();
        Stored stored = CheckedJson.bind(name, CheckedJson.parse(name, json, FORMAT), Stored.class);
        EncryptionKey key = keys.find(stored.keyId());
        if (key == null && (keys.encrypts() || stored.keyId() != null)) {
            return null;
        }
        try {
            return Json.fromBytes(
                    key == null ? stored.value().bytes() : SectionCipher.unseal(key, name, stored.value()), type);
        } catch (StillframeException malformed) {
            throw new DamagedRecord(name, "its value is malformed");
        }
    }

    /** The same, and null too if the file is damaged. */
    public <T> @Nullable T readIfSound(String name, Class<T> type) {
        try {
            return read(name, type);
        } catch (ArchiveException failure) {
            if (failure.mayPass()) {
                throw failure;
            }
            return null;
        }
    }

    private byte[] encode(String name, Object record) {
        EncryptionKey key = keys.given();
        byte[] json = Json.toBytes(record);
        return CheckedJson.encode(
                new Stored(FORMAT, keys.givenId(), key == null ? Key.of(json) : SectionCipher.seal(key, name, json)));
    }
}
