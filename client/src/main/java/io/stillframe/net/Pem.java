package io.stillframe.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Reads PEM files. Netty would hand the key to Bouncy Castle, whose start adds most of a second to every command. */
public final class Pem {
    private Pem() {}

    public static List<X509Certificate> certificates(Path file) throws IOException, GeneralSecurityException {
        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        List<X509Certificate> certificates = new ArrayList<>();
        for (byte[] block : blocks(file, "CERTIFICATE")) {
            certificates.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
        }
        return certificates;
    }

    static PrivateKey keyOf(X509Certificate certificate, Path file) throws IOException, GeneralSecurityException {
        return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                .generatePrivate(
                        new PKCS8EncodedKeySpec(blocks(file, "PRIVATE KEY").getFirst()));
    }

    /** Refuses a file that ends inside a block, of which the JDK would take the blocks before that one for all. */
    static byte[] readWhole(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        String text = new String(content, StandardCharsets.ISO_8859_1);
        if (text.lastIndexOf("-----BEGIN ") > text.lastIndexOf("-----END ")) {
            throw new IOException(file + " is cut off inside a block");
        }
        return content;
    }

    private static List<byte[]> blocks(Path file, String label) throws IOException {
        List<byte[]> blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END ")
                .matcher(new String(readWhole(file), StandardCharsets.ISO_8859_1))
                .results()
                .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                .toList();
        if (blocks.isEmpty()) {
            throw new IOException(file + " has no block that starts with -----BEGIN " + label + "-----");
        }
        return blocks;
    }
}
