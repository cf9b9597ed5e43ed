package io.stillframe.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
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
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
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

    private final Path directory;
    private final Role role;
    private volatile Contexts contexts;

    /** How many open connections have shown each client certificate. */
    private final Map<ClientCertificate, Integer> clients = new ConcurrentHashMap<>();

    private record ClientCertificate(Role role, Instant expiry) {}

    /** Netty's forms of one set of files. */
    private static final class Contexts {
        final TlsFiles files;
        final SslContext client;

        /** Made on first use, since that takes Netty half a second, and most processes only dial. */
        private @Nullable SslContext server;

        Contexts(TlsFiles files, Role role) throws SSLException {
            this.files = files;
            client = files.forClient().build();
            if (role == Role.NODE) {
                server(); // Now, and not on a loop that carries traffic.
            }
        }

        synchronized SslContext server() {
            try {
                server = server == null ? files.forServer().build() : server;
                return server;
            } catch (SSLException e) {
                throw new StillframeException(ErrorCode.ERR, "cannot serve with these certificates: " + e.getMessage());
            }
        }
    }

    private Tls(Path directory, Role role) throws IOException, GeneralSecurityException {
        this.directory = directory;
        this.role = role;
        contexts = new Contexts(TlsFiles.read(directory, nameOf(role)), role);
    }

    /** Loads one role's certificate. */
    public static Tls load(Path directory, Role role) {
        try {
            return new Tls(directory, role);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw unusable(directory, e);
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

    /**
     * Reads the files again, and returns whether they have changed. New connections then use them, and open ones go on.
     * If the files do not belong together or are not valid now, it throws and keeps the old ones.
     */
    public synchronized boolean reload() {
        try {
            TlsFiles files = TlsFiles.read(directory, nameOf(role));
            if (files.equals(contexts.files)) {
                return false;
            }
            files.verify();
            if (!files.chain().getFirst().getSubjectX500Principal().equals(subjectOf(nameOf(role)))) {
                throw new GeneralSecurityException("the certificate is not for the " + nameOf(role) + " role");
            }
            contexts = new Contexts(files, role);
            return true;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw unusable(directory, e);
        }
    }

    /** When this end's certificate expires, and for each client role the first of those on open connections. */
    public Map<Role, Instant> expiries() {
        Map<Role, Instant> expiries = new EnumMap<>(Map.of(role, contexts.files.expiry()));
        for (ClientCertificate client : clients.keySet()) {
            expiries.merge(client.role(), client.expiry(), BinaryOperator.minBy(Comparator.naturalOrder()));
        }
        return expiries;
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

    /** Of the certificates in a file, the one that belongs to the key. */
    public static X509Certificate certificateOf(PrivateKey key, Path file)
            throws IOException, GeneralSecurityException {
        for (X509Certificate certificate : Pem.certificates(file)) {
            if (TlsFiles.fits(key, certificate)) {
                return certificate;
            }
        }
        throw new GeneralSecurityException("no certificate in " + file + " belongs to the key beside it");
    }

    /** The subject of a certificate with this name. */
    public static X500Principal subjectOf(String name) {
        return new X500Principal("CN=" + name + ",O=Stillframe");
    }

    /** The other end's role. Throws NOPERM if it showed no certificate, one that has expired, or one that names no role. */
    public static Role roleOf(SSLSession session) {
        try {
            Principal subject = session.getPeerPrincipal();
            // A handshake that resumes a session checks no certificate.
            if (TlsFiles.expiryOf((X509Certificate) session.getPeerCertificates()[0])
                    .isBefore(Instant.now())) {
                throw new StillframeException(ErrorCode.NOPERM, "the certificate of " + subject + " has expired");
            }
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
        SslHandler handler = contexts.server().newHandler(allocator);
        SSLEngine engine = handler.engine();
        switch (clientAuth) {
            case REQUIRE -> engine.setNeedClientAuth(true);
            case OPTIONAL -> engine.setWantClientAuth(true);
            case NONE -> {}
        }
        Future<Channel> handshake = handler.handshakeFuture();
        handshake.addListener(unused -> {
            if (handshake.isSuccess()) {
                noteClient(engine.getSession(), handshake.getNow());
            }
        });
        return handler;
    }

    /** A handler for a dialled channel. */
    public SslHandler newClientHandler(ByteBufAllocator allocator) {
        return contexts.client.newHandler(allocator);
    }

    /** Another node reports on its own certificate, which may be newer than the one that its open links showed. */
    private void noteClient(SSLSession session, Channel channel) {
        ClientCertificate client;
        try {
            X509Certificate shown = (X509Certificate) session.getPeerCertificates()[0];
            client = new ClientCertificate(roleOf(session), TlsFiles.expiryOf(shown));
        } catch (SSLPeerUnverifiedException | StillframeException hasNoRole) {
            return;
        }
        if (client.role() != Role.NODE) {
            clients.merge(client, 1, Integer::sum);
            channel.closeFuture()
                    .addListener(
                            closed -> clients.computeIfPresent(client, (same, open) -> open > 1 ? open - 1 : null));
        }
    }

    private static StillframeException unusable(Path directory, Exception cause) {
        return new StillframeException(
                ErrorCode.ERR,
                "cannot use the certificates in " + directory + ": " + cause.getMessage()
                        + ". Copy the files again, unchanged, from where `stillframe cert create` made them");
    }
}
