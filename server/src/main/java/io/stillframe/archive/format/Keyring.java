package io.stillframe.archive.format;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The key that the user gave, if any, and the collection's earlier keys, which that one opens. */
public final class Keyring {
    public interface EarlierKeys {
        /** The keys that the collection had before this one. */
        List<EncryptionKey> keysBefore(EncryptionKey key);
    }

    private final @Nullable EncryptionKey given;
    private final EarlierKeys source;
    private volatile @Nullable List<EncryptionKey> earlier;

    public Keyring(@Nullable EncryptionKey given, EarlierKeys source) {
        this.given = given;
        this.source = source;
    }

    @Nullable
    public EncryptionKey given() {
        return given;
    }

    /** Whether new backups are encrypted. */
    public boolean encrypts() {
        return given != null;
    }

    @Nullable
    public String givenId() {
        return given == null ? null : given.id();
    }

    @Nullable
    public EncryptionKey find(@Nullable String keyId) {
        if (given == null || keyId == null) {
            return null;
        }
        if (given.id().equals(keyId)) {
            return given;
        }
        List<EncryptionKey> keys = earlier;
        if (keys == null) {
            keys = source.keysBefore(given);
            earlier = keys;
        }
        return keys.stream().filter(key -> key.id().equals(keyId)).findFirst().orElse(null);
    }

    /** The keys with which to check that a backup is whole. A plain one needs none, even if one is given. */
    public Keyring forChecking(Backup backup) {
        return backup.encrypted() ? this : new Keyring(null, source);
    }

    /** A plain backup is refused when a key is given, or anyone could put one in the place of an encrypted one. */
    public boolean opens(Backup backup) {
        return backup.keyId() == null ? given == null : find(backup.keyId()) != null;
    }

    /** Null for a plain backup. Refuses one that it does not open. */
    @Nullable
    public EncryptionKey keyOf(Backup backup) {
        requireOpens(backup);
        return find(backup.keyId());
    }

    public void requireOpens(Backup backup) {
        if (opens(backup)) {
            return;
        }
        String name = "backup " + backup.id();
        if (backup.keyId() == null) {
            throw new KeyRefused(name + " is not encrypted. Leave out the key file");
        }
        throw new KeyRefused(name + " is encrypted with key " + backup.keyId()
                + (given == null ? "" : ", not with the given key " + given.id())
                + ". Give its key file with --key-file");
    }
}
