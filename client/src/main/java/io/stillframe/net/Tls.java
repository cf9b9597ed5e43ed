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
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Principal;
import java.util.Locale;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * Mutual TLS from a directory that holds {@code ca.crt}, and {@code ROLE.crt} with {@code ROLE.key}. Only that CA is
 * trusted, and a certificate's subject gives its role. Host names are not checked: a node is whoever holds a node's
 * certificate, at any address.
 */
public final class Tls {
    public static final String CA_NAME = "ca";

    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    private final SslContext client;

    private final SslContext server;

    private Tls(File ca, File certificate, File key) throws SSLException {
        client = build(
                SslContextBuilder.forClient().keyManager(certificate, key).endpointIdentificationAlgorithm(null), ca);
        server = build(SslContextBuilder.forServer(certificate, key), ca);
    }

    /** Loads one role's certificate. */
    public static Tls load(Path directory, Role role) {
        try {
            return new Tls(
                    readable(certificateFile(directory, CA_NAME)),
                    readable(certificateFile(directory, nameOf(role))),
                    readable(keyFile(directory, nameOf(role))));
        } catch (SSLException | IllegalArgumentException e) {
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
        SslHandler handler = server.newHandler(allocator);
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

    private static SslContext build(SslContextBuilder builder, File ca) throws SSLException {
        return builder.sslProvider(SslProvider.JDK)
                .protocols(PROTOCOLS)
                .trustManager(ca)
                .build();
    }

    private static File readable(Path file) {
        if (!Files.isReadable(file)) {
            throw new StillframeException(
                    ErrorCode.ERR, "cannot read " + file + "; copy it from where `stillframe cert` made it");
        }
        return file.toFile();
    }
}
