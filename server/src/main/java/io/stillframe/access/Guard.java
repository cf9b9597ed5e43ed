package io.stillframe.access;

import io.stillframe.net.Bearer;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Knows the cluster's users for one node, and gives each of its connections a {@link Pass}. */
public final class Guard {
    private static final String ANONYMOUS = "anonymous";

    private final AuditLog log;
    private final boolean hasCertificates;
    private volatile @Nullable Map<String, Rights> users;
    private volatile Warrant warrant = () -> true;

    public Guard(AuditLog log, boolean hasCertificates) {
        this.log = log;
        this.hasCertificates = hasCertificates;
    }

    public static Guard withoutLog() {
        return new Guard(_ -> {}, true);
    }

    public AuditLog log() {
        return log;
    }

    /** It takes effect at once, on open connections too. Until the first call, no named user is served. */
    public void setUsers(Map<String, User> all) {
        users = all.entrySet().stream()
                .filter(user -> !user.getValue().isShutOut())
                .collect(Collectors.toMap(Map.Entry::getKey, user -> Rights.of(user.getValue())));
    }

    /** Named users are served only while this holds. Any thread asks it, for each request. */
    public void serveUsersWhile(Warrant held) {
        warrant = held;
    }

    Warrant warrant() {
        return warrant;
    }

    public Pass passFor(Bearer bearer, String address) {
        String who = switch (bearer) {
            case Role role -> hasCertificates ? "role:" + Tls.nameOf(role) : ANONYMOUS;
            case Bearer.NamedUser(String name) -> "user:" + name;
        };
        return new Pass(this, bearer, who, address);
    }

    /** For a connection that has shown no certificate which is good for what it wants. */
    public void noteStranger(String address, String reason) {
        log.record(AuditEvent.refusal(ANONYMOUS, address, "Connect", reason));
    }

    @Nullable
    Rights rightsOf(String name) {
        Map<String, Rights> known = users;
        if (known == null) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "the node has yet to learn of the cluster's users");
        }
        return known.get(name);
    }

    void requireCurrentRights() {
        if (!warrant.isHeld()) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE,
                    "the node has had no word of the metadata leader for too long, so it cannot tell whether the user still has its rights");
        }
    }

    boolean knowsUsers() {
        return users != null;
    }
}
