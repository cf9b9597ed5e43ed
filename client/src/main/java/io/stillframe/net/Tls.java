package io.stillframe.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS from a directory that holds {@code ca.crt}, and {@code ROLE.crt} with {@code ROLE.key}. Only that CA is
 * trusted, and a certificate's subject gives its role. Host names are not checked: a node is whoever holds a node's
 * certificate, at any address.
 */
public final class Tls {
    public static final String CA_NAME = "ca";

    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    /** The store never leaves memory, and the default type spends 10,000 rounds of hashing on each use of the key. */
    private static final String KEY_STORE_TYPE = "JKS";

    private final SslContext client;

    private final SslContextBuilder serverBuilder;

    /** Made on first use, since that takes Netty half a second, and most processes only dial. */
    private @Nullable SslContext server;

    private Tls(Path caFile, Path certificateFile, Path keyFile) throws IOException, GeneralSecurityException {
        List<X509Certificate> ca = Pem.certificates(caFile);
        List<X509Certificate> chain = Pem.certificates(certificateFile);
        PrivateKey key = Pem.keyOf(chain.getFirst(), keyFile);
        client = configure(SslContextBuilder.forClient().keyManager(key, chain), ca)
                .endpointIdentificationAlgorithm(null)
                .build();
        serverBuilder = configure(SslContextBuilder.forServer(key, chain), ca);
    }

    /** Loads one role's certificate. */
    public static Tls load(Path directory, Role role) {
        try {
            Tls tls = new Tls(
                    readable(certificateFile(directory, CA_NAME)),
                    readable(certificateFile(directory, nameOf(role))),
                    readable(keyFile(directory, nameOf(role))));
            if (role == Role.NODE) {
                tls.server(); // Now, and not on a loop that carries traffic.
            }
            return tls;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "cannot use the certificates in " + directory + ": " + e.getMessage()
                            + ". Copy the files again, unchanged, from where `stillframe cert create` made them");
        }
    }

    /** Loads the certificate of the highest client role whose key is in the directory, or else the node's. */
    public static Tls load(Path directory) {
        for (Role role : new Role[] {Role.ADMIN, Role.WRITE, Role.READ, Role.NODE}) {
            if (Files.exists(keyFile(directory, nameOf(role)))) {
                return load(directory, role);
            }
        }
        return load(directory, Role.READ);
    }

    public static String nameOf(Role role) {
        return role.name().toLowerCase(Locale.ROOT);
    }

    public static Path certificateFile(Path directory, String name) {
        return directory.resolve(name + ".crt");
    }

    public static Path keyFile(Path directory, String name) {
        return directory.resolve(name + ".key");
    }

    /** The subject of a certificate with this name. */
    public static X500Principal subjectOf(String name) {
        return new X500Principal("CN=" + name + ",O=Stillframe");
    }

    /** The other end's role. Throws NOPERM if it showed no certificate, or one that names no role. */
    public static Role roleOf(SSLSession session) {
        try {
            Principal subject = session.getPeerPrincipal();
            for (Role role : Role.values()) {
                if (subjectOf(nameOf(role)).equals(subject)) {
                    return role;
                }
            }
            throw new StillframeException(ErrorCode.NOPERM, "the certificate of " + subject + " names no role");
        } catch (SSLPeerUnverifiedException e) {
            throw new StillframeException(ErrorCode.NOPERM, "a client certificate is required");
        }
    }

    /** A handler for an accepted channel. A handshake that stalls for 10 s fails. */
    public SslHandler newServerHandler(ByteBufAllocator allocator, ClientAuth clientAuth) {
        SslHandler handler = server().newHandler(allocator);
        SSLEngine engine = handler.engine();
        switch (clientAuth) {
            case REQUIRE -> engine.setNeedClientAuth(true);
            case OPTIONAL -> engine.setWantClientAuth(true);
            case NONE -> {}
        }
        return handler;
    }

    /** A handler for a dialled channel. */
    public SslHandler newClientHandler(ByteBufAllocator allocator) {
        return client.newHandler(allocator);
    }

    private synchronized SslContext server() {
        try {
            server = server == null ? serverBuilder.build() : server;
            return server;
        } catch (SSLException e) {
            throw new StillframeException(ErrorCode.ERR, "cannot serve with these certificates: " + e.getMessage());
        }
    }

    private static SslContextBuilder configure(SslContextBuilder builder, List<X509Certificate> ca) {
        return builder.sslProvider(SslProvider.JDK)
                .protocols(PROTOCOLS)
                .keyStoreType(KEY_STORE_TYPE)
                .trustManager(ca);
    }

    private static Path readable(Path file) {
        if (!Files.isReadable(file)) {
            throw new StillframeException(
                    ErrorCode.ERR, "cannot read " + file + "; copy it from where `stillframe cert` made it");
        }
        return file;
    }
}
