package io.stillframe.archive.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The secret from which each section's key is derived. It never appears in a message. */
public final class EncryptionKey {
    static final int KEY_FILE_BYTES_MAX = 4096;
    private static final String HMAC = "HmacSHA256";

    private final SecretKeySpec secret;

    private EncryptionKey(byte[] secret) {
        this.secret = new SecretKeySpec(secret, HMAC);
    }

    /** Reads 64 hexadecimal digits. White space around them, such as a line ending, is ignored. */
    public static EncryptionKey read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            return parse(new String(in.readNBytes(KEY_FILE_BYTES_MAX), ISO_8859_1), "the key file " + file);
        } catch (IOException e) {
            throw new ArchiveException("cannot read the key file " + file + ": " + e, false, e);
        }
    }

    /** The key in a key file's text. {@code source} names it in an error. */
    public static EncryptionKey parse(String text, String source) {
        String digits = text.strip();
        if (!digits.matches("[0-9a-fA-F]{64}")) {
            throw ArchiveException.refused(
                    source + " must hold 64 hexadecimal digits and nothing"
                            + " else, as plain ASCII with no byte order mark. Copy it again from the original, or for new backups make one with: stillframe backup new-key FILE");
        }
        return new EncryptionKey(HexFormat.of().parseHex(digits));
    }

    /** Tells keys apart, and reveals nothing of them. */
    public String id() {
        return HexFormat.of().formatHex(derive("id", new byte[0]), 0, 8);
    }

    /** This key, encrypted with another for storing under the name. */
    Key sealedWith(EncryptionKey other, String name) {
        return SectionCipher.seal(other, name, secret.getEncoded());
    }

    static EncryptionKey unseal(Key sealed, EncryptionKey other, String name) {
        return new EncryptionKey(SectionCipher.unseal(other, name, sealed));
    }

    /** HMAC-SHA-256 of the purpose, a zero byte and the subject. */
    public byte[] derive(String purpose, byte[] subject) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(secret);
            mac.update((purpose + "\0").getBytes(UTF_8));
            return mac.doFinal(subject);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }
}
