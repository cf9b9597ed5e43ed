package io.stillframe.security;

import io.stillframe.net.Tls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** A certificate and its private key, stored as two PEM files. */
record Credential(X509CertificateHolder certificate, PrivateKey key) {
    /** Whether both files are there. One without the other is refused, since nothing may be overwritten. */
    static boolean exists(Path directory, String name) {
        Path certificateFile = Tls.certificateFile(directory, name);
        Path keyFile = Tls.keyFile(directory, name);
        if (Files.exists(certificateFile) != Files.exists(keyFile)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "only one of " + certificateFile + " and " + keyFile + " exists; restore the other, or remove it");
        }
        return Files.exists(keyFile);
    }

    /** While one authority replaces another, the file holds the certificates of both. */
    static Credential read(Path directory, String name) throws IOException, GeneralSecurityException {
        Path certificates = Tls.certificateFile(directory, name);
        if (!Files.exists(certificates)) {
            throw unusable(certificates);
        }
        PrivateKey key = readKey(Tls.keyFile(directory, name));
        return new Credential(new JcaX509CertificateHolder(Tls.certificateOf(key, certificates)), key);
    }

    List<Path> write(Path directory, String name) throws IOException {
        return List.of(
                writePem(Tls.keyFile(directory, name), "rw-------", new JcaPKCS8Generator(key, null)),
                writePem(Tls.certificateFile(directory, name), "rw-r--r--", certificate));
    }

    private static PrivateKey readKey(Path file) throws IOException {
        if (Files.exists(file)) {
            try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
                if (parser.readObject() instanceof PrivateKeyInfo key) {
                    return new JcaPEMKeyConverter().getPrivateKey(key);
                }
            }
        }
        throw unusable(file);
    }

    private static StillframeException unusable(Path file) {
        return new StillframeException(
                ErrorCode.ERR, file + " is missing or damaged; new certificates need the CA that signed the others");
    }

    static Path writePem(Path file, String permissions, Object... contents) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            for (Object content : contents) {
                writer.writeObject(content);
            }
        }
        return file;
    }
}
