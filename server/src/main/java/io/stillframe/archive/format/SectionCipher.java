package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.protocol.Key;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-256-GCM for one section. Its key depends on the file's name, which holds the backup's id, and each nonce is a
 * position in the file, so bytes that were moved anywhere else do not decrypt. One thread at a time may use it.
 */
final class SectionCipher {
    /** Small, because the JVM uses the processor's AES instructions only after many calls. */
    private static final int CHUNK_BYTES = 16 << 10;

    private static final int TAG_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    private final String name;
    private final SecretKeySpec sectionKey;
    private final Cipher cipher;

    SectionCipher(EncryptionKey key, String name, byte[] salt) {
        this.name = name;
        sectionKey = new SecretKeySpec(key.derive("file " + name, salt), "AES");
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }

    /** Encrypts a small value by itself: the result is a new salt, and then the ciphertext. */
    static Key seal(EncryptionKey key, String name, byte[] plain) {
        byte[] salt = new byte[Footer.SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        byte[] sealed = new byte[sealedBytes(plain.length)];
        new SectionCipher(key, name, salt).encrypt(plain, plain.length, 0, sealed);
        return Key.of(ByteBuffer.allocate(salt.length + sealed.length)
                .put(salt)
                .put(sealed)
                .array());
    }

    static byte[] unseal(EncryptionKey key, String name, Key sealed) {
        byte[] stored = sealed.bytes();
        if (stored.length < Footer.SALT_BYTES) {
            throw ArchiveException.damaged(name, "an encrypted value is too short");
        }
        byte[] plain = new byte[stored.length - Footer.SALT_BYTES];
        SectionCipher cipher = new SectionCipher(key, name, Arrays.copyOf(stored, Footer.SALT_BYTES));
        return Arrays.copyOf(plain, cipher.decrypt(stored, Footer.SALT_BYTES, plain.length, 0, plain));
    }

    static int sealedBytes(int plainBytes) {
        return plainBytes + Math.ceilDiv(plainBytes, CHUNK_BYTES) * TAG_BYTES;
    }

    /** Encrypts the start of one array into the start of another. Returns the {@linkplain #sealedBytes sealed length}. */
    int encrypt(byte[] plain, int bytes, long fileOffset, byte[] sealed) {
        int to = 0;
        for (int from = 0; from < bytes; from += CHUNK_BYTES) {
            int length = Math.min(CHUNK_BYTES, bytes - from);
            to += run(Cipher.ENCRYPT_MODE, fileOffset + to, plain, from, length, sealed, to);
        }
        return to;
    }

    /** Decrypts part of one array into the start of another, which is as long. Returns the plain length. */
    int decrypt(byte[] sealed, int at, int bytes, long fileOffset, byte[] plain) {
        int stride = CHUNK_BYTES + TAG_BYTES;
        if (bytes % stride != 0 && bytes % stride <= TAG_BYTES) {
            throw ArchiveException.damaged(name, "an encrypted chunk is too short");
        }
        int to = 0;
        for (int from = 0; from < bytes; from += stride) {
            to += run(
                    Cipher.DECRYPT_MODE,
                    fileOffset + from,
                    sealed,
                    at + from,
                    Math.min(stride, bytes - from),
                    plain,
                    to);
        }
        return to;
    }

    private int run(int mode, long chunkOffset, byte[] input, int from, int length, byte[] output, int to) {
        byte[] nonce =
                ByteBuffer.allocate(NONCE_BYTES).putInt(0).putLong(chunkOffset).array();
        try {
            cipher.init(mode, sectionKey, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
            return cipher.doFinal(input, from, length, output, to);
        } catch (AEADBadTagException e) {
            throw ArchiveException.damaged(name, "it does not decrypt with the backup's key");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM refused its arguments", e);
        }
    }
}
