package io.stillframe.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS from a directory that holds {@code ca.crt}, and {@code ROLE.crt} with {@code ROLE.key}. Only that CA is
 * trusted, but for what its {@code ca.crl} revokes, and a certificate's subject names its {@link Bearer}. Host names are not checked: a node is whoever holds a node's
 * certificate, at any address.
 */
public final class Tls {
    public static final String CA_NAME = "ca";

    private final Path directory;
    private final Bearer self;
    private volatile Contexts contexts;
    private volatile BiConsumer<String, String> onRefusal = (address, reason) -> {};

    /** How many open connections have shown each client certificate. */
    private final Map<ClientCertificate, Integer> clients = new ConcurrentHashMap<>();

    /** The open connections, accepted or dialled, whose other end has shown a certificate. */
    private final Map<Channel, Trust> open = new ConcurrentHashMap<>();

    /** What the other end showed, and the authorities that it was checked against. */
    private record Trust(List<Certificate> shown, List<X509Certificate> authorities) {}

    private record ClientCertificate(Bearer bearer, Instant expiry) {}

    /** Netty's forms of one set of files. */
    private static final class Contexts {
        final TlsFiles files;
        final SslContext client;

        /** Made on first use, since that takes Netty half a second, and most processes only dial. */
        private @Nullable SslContext server;

        Contexts(TlsFiles files, Bearer self) throws SSLException, GeneralSecurityException {
            this.files = files;
            client = files.forClient().build();
            if (self == Role.NODE) {
                server(); // Now, and not on a loop that carries traffic.
            }
        }

        synchronized SslContext server() {
            try {
                server = server == null ? files.forServer().build() : server;
                return server;
            } catch (SSLException | GeneralSecurityException e) {
                throw new StillframeException(ErrorCode.ERR, "cannot serve with these certificates: " + e.getMessage());
            }
        }
    }

    private Tls(Path directory, Bearer self) throws IOException, GeneralSecurityException {
        this.directory = directory;
        this.self = self;
        contexts = new Contexts(TlsFiles.read(directory, nameOf(self)), self);
    }

    /** Loads one role's certificate. */
    public static Tls load(Path directory, Role role) {
        return loadFor(directory, role);
    }

    /** Loads a named user's certificate. */
    public static Tls loadUser(Path directory, String name) {
        return loadFor(directory, new Bearer.NamedUser(name));
    }

    private static Tls loadFor(Path directory, Bearer self) {
        try {
            return new Tls(directory, self);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw unusable(directory, e);
        }
    }

    /** Loads the certificate of the highest client role whose key is in the directory, or else its one user's, or else the node's. */
    public static Tls load(Path directory) {
        for (Role role : new Role[] {Role.ADMIN, Role.WRITE, Role.READ}) {
            if (Files.exists(keyFile(directory, nameOf(role)))) {
                return load(directory, role);
            }
        }
        List<String> users = usersIn(directory);
        if (users.size() > 1) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    directory + " has the keys of the users " + users + "; give each a directory of its own");
        }
        return users.isEmpty()
                ? load(directory, Files.exists(keyFile(directory, nameOf(Role.NODE))) ? Role.NODE : Role.READ)
                : loadUser(directory, users.getFirst());
    }

    public boolean isOfNamedUser() {
        return self instanceof Bearer.NamedUser;
    }

    private static List<String> usersIn(Path directory) {
        String prefix = Bearer.NamedUser.FILE_PREFIX;
        return Stream.ofNullable(directory.toFile().list())
                .flatMap(Stream::of)
                .filter(file -> file.startsWith(prefix)
                        && file.substring(prefix.length()).endsWith(".key"))
                .map(file -> file.substring(prefix.length(), file.lastIndexOf('.')))
                .sorted()
                .toList();
    }

    /**
     * Reads the files again, and returns whether they have changed. New connections then use them. Open ones go on,
     * unless their other end's certificate has been revoked, or its authority taken out.
     * If the files do not belong together or are not valid now, it throws, and takes only a sound list of revocations from them.
     * What was revoked stays so, whatever the new list says.
     */
    public synchronized boolean reload() {
        TlsFiles before = contexts.files;
        try {
            TlsFiles files = TlsFiles.read(directory, nameOf(self)).alsoRefusing(revokedForGood());
            if (files.equals(before)) {
                return false;
            }
            files.verify();
            if (!files.chain().getFirst().getSubjectX500Principal().equals(subjectOf(self))) {
                throw new GeneralSecurityException("the certificate is not for "
                        + (self instanceof Bearer.NamedUser user
                                ? "user " + user.name()
                                : "the " + nameOf(self) + " role"));
            }
            use(files);
            return true;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            try {
                use(before.withListsIn(directory).alsoRefusing(revokedForGood()));
            } catch (IOException | GeneralSecurityException unsoundList) {
                e.addSuppressed(unsoundList);
            }
            throw unusable(directory, e);
        }
    }

    /** The serial number and issuer of each certificate that any list so far has revoked. */
    public Set<String> revokedForGood() {
        return contexts.files.revoked().forGood();
    }

    /** Takes what {@link #revokedForGood} gave in an earlier run. */
    public synchronized void keepRefusing(Set<String> revoked) {
        try {
            use(contexts.files.alsoRefusing(revoked));
        } catch (IOException | GeneralSecurityException e) {
            throw unusable(directory, e);
        }
    }

    /** The issuers of lists in {@code ca.crl} whose own certificates are in neither {@code ca.crt} nor this end's chain. */
    public List<X500Principal> unknownIssuers() {
        return contexts.files.unknownIssuers();
    }

    private void use(TlsFiles files) throws SSLException, GeneralSecurityException {
        if (!files.equals(contexts.files)) {
            contexts = new Contexts(files, self);
            open.forEach(this::closeIfDistrusted);
        }
    }

    /** When this end's certificate expires, and for each role and user the first of those on open connections. */
    public Map<Bearer, Instant> expiries() {
        Map<Bearer, Instant> expiries = new TreeMap<>(Comparator.comparing(Tls::nameOf));
        expiries.put(self, contexts.files.expiry());
        for (ClientCertificate client : clients.keySet()) {
            expiries.merge(client.bearer(), client.expiry(), BinaryOperator.minBy(Comparator.naturalOrder()));
        }
        return expiries;
    }

    /** Whether this end's own list revokes its certificate, so that all who have that list refuse it. */
    public boolean isRevoked() {
        TlsFiles files = contexts.files;
        return files.revoked().includeAny(files.chain());
    }

    /** When the list of revoked certificates should be replaced, if it says so. */
    public Optional<Instant> revocationsDue() {
        return contexts.files.revoked().nextUpdate();
    }

    /** The name of a certificate's files, without their endings. */
    public static String nameOf(Bearer bearer) {
        return switch (bearer) {
            case Role role -> role.name().toLowerCase(Locale.ROOT);
            case Bearer.NamedUser user -> user.fileName();
        };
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

    public static X500Principal subjectOf(Bearer bearer) {
        return bearer instanceof Bearer.NamedUser user ? user.subject() : subjectOf(nameOf(bearer));
    }

    /** Who the other end is. Throws NOPERM if it showed no certificate, one that has expired, or one that names nobody. */
    public static Bearer bearerOf(SSLSession session) {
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
            Bearer user = Bearer.NamedUser.of(subject);
            if (user == null) {
                throw new StillframeException(
                        ErrorCode.NOPERM, "the certificate of " + subject + " names no role or user");
            }
            return user;
        } catch (SSLPeerUnverifiedException e) {
            throw new StillframeException(ErrorCode.NOPERM, "a client certificate is required");
        }
    }

    /** The listener hears the address of each accepted channel that is turned away for its certificate, and the reason. */
    public void onRefusal(BiConsumer<String, String> listener) {
        onRefusal = listener;
    }

    /** Tells that listener. */
    public void noteRefusal(@Nullable SocketAddress remote, String reason) {
        onRefusal.accept(Addresses.ofPeer(remote), reason);
    }

    /** A handler for an accepted channel. A handshake that stalls for 10 s fails. */
    public SslHandler newServerHandler(Channel accepted, ClientAuth clientAuth) {
        SocketAddress remote = accepted.remoteAddress();
        Contexts used = contexts;
        ServerHandler handler = new ServerHandler(used.server().newEngine(accepted.alloc()));
        watchTrust(handler, used.files);
        SSLEngine engine = handler.engine();
        switch (clientAuth) {
            case REQUIRE -> engine.setNeedClientAuth(true);
            case OPTIONAL -> engine.setWantClientAuth(true);
            case NONE -> {}
        }
        Future<Channel> handshake = handler.handshakeFuture();
        handshake.addListener(unused -> {
            if (handshake.isSuccess()) {
                noteClient(engine.getSession(), handshake.getNow(), clientAuth);
            } else if (handshake.cause() instanceof SSLHandshakeException failure) {
                noteRefusal(remote, "TLS failed: " + failure.getMessage());
            } else if (handler.hasRead) {
                // The cause may quote what was sent, which may be a password.
                noteRefusal(remote, "TLS failed: the client does not speak it, or left during the handshake");
            }
        });
        return handler;
    }

    /** Tells a client that failed from a check of the port, which sends nothing. */
    private static final class ServerHandler extends SslHandler {
        boolean hasRead;

        ServerHandler(SSLEngine engine) {
            super(engine);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
            hasRead = true;
            super.channelRead(context, message);
        }
    }

    /** A handler for a dialled channel. */
    public SslHandler newClientHandler(ByteBufAllocator allocator) {
        Contexts used = contexts;
        SslHandler handler = used.client.newHandler(allocator);
        watchTrust(handler, used.files);
        return handler;
    }

    private void watchTrust(SslHandler handler, TlsFiles used) {
        Future<Channel> handshake = handler.handshakeFuture();
        handshake.addListener(unused -> {
            if (handshake.isSuccess()) {
                noteTrust(handshake.getNow(), handler.engine().getSession(), used);
            }
        });
    }

    private void noteTrust(Channel channel, SSLSession session, TlsFiles used) {
        Trust trust;
        try {
            trust = new Trust(List.of(session.getPeerCertificates()), used.authorities());
        } catch (SSLPeerUnverifiedException showedNone) {
            return;
        }
        open.put(channel, trust);
        channel.closeFuture().addListener(closed -> open.remove(channel));
        // The files may have changed during the handshake.
        closeIfDistrusted(channel, trust);
    }

    private void closeIfDistrusted(Channel channel, Trust trust) {
        TlsFiles files = contexts.files;
        if (files.revoked().includeAny(trust.shown())
                || (!files.authorities().containsAll(trust.authorities()) && !files.trusts(trust.shown()))) {
            if (channel.parent() != null) {
                noteRefusal(channel.remoteAddress(), "the certificate of an open connection is no longer trusted");
            }
            channel.close();
        }
    }

    /** Another node reports on its own certificate, which may be newer than the one that its open links showed. */
    private void noteClient(SSLSession session, Channel channel, ClientAuth clientAuth) {
        ClientCertificate client;
        try {
            X509Certificate shown = (X509Certificate) session.getPeerCertificates()[0];
            client = new ClientCertificate(bearerOf(session), TlsFiles.expiryOf(shown));
        } catch (SSLPeerUnverifiedException | StillframeException namesNobody) {
            if (clientAuth == ClientAuth.REQUIRE) {
                noteRefusal(channel.remoteAddress(), String.valueOf(namesNobody.getMessage()));
            }
            return;
        }
        if (client.bearer() != Role.NODE) {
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
