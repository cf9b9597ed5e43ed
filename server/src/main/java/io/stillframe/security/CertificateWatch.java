package io.stillframe.security;

import io.stillframe.net.Tls;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes up a running node's renewed certificates, and says which of those in use are about to expire. */
public final class CertificateWatch {
    public static final Duration PERIOD = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
    private static final Duration NOTICE = Duration.ofDays(30);

    private final Tls tls;
    private final InstantSource clock;
    private final KeptRevocations kept;
    private @Nullable String reloadFailure;
    private volatile List<String> warnings = List.of();

    /** Make it before the node accepts connections, since it brings back the revocations that are kept in the directory. */
    public CertificateWatch(Tls tls, InstantSource clock, Path nodeDirectory) {
        kept = new KeptRevocations(tls, nodeDirectory);
        this.tls = tls;
        this.clock = clock;
    }

    /** For one thread to call every {@link #PERIOD}. It reads the disk. */
    public void check() {
        reload();
        List<String> found = new ArrayList<>();
        if (reloadFailure != null) {
            found.add("keeps its old certificates and revocations: " + reloadFailure);
        }
        try {
            kept.save();
        } catch (IOException e) {
            found.add("cannot save which certificates it has seen revoked: " + e);
        }
        tls.unknownIssuers()
                .forEach(
                        issuer -> found.add(
                                "has a list from " + issuer
                                        + " in ca.crl, and does not know that authority. The list counts. If it is the right one, add its authority to ca.crt"));
        if (tls.isRevoked()) {
            found.add("has a certificate that has been revoked; give it a new node.crt and node.key");
        }
        tls.revocationsDue()
                .filter(clock.instant()::isAfter)
                .ifPresent(due -> found.add("may not know of revocations, since its ca.crl was to be replaced at " + due
                        + "; copy the authority's newest"));
        tls.expiries().forEach((bearer, expiry) -> {
            if (clock.instant().plus(NOTICE).isAfter(expiry)) {
                found.add(describe(Tls.nameOf(bearer), expiry));
            }
        });
        found.stream()
                .filter(warning -> !warnings.contains(warning))
                .forEach(warning -> LOG.warn("This node {}", warning));
        warnings = List.copyOf(found);
    }

    /** Each continues a sentence that starts with the node's name. Any thread may ask. */
    public List<String> warnings() {
        return warnings;
    }

    private void reload() {
        try {
            if (tls.reload()) {
                LOG.info("New connections now use the changed certificates");
            }
            reloadFailure = null;
        } catch (StillframeException failure) {
            reloadFailure = failure.getMessage();
        }
    }

    private String describe(String role, Instant expiry) {
        String tense = expiry.isAfter(clock.instant()) ? "expires" : "expired";
        return "has a %s certificate in use that %s at %s; renew it with `stillframe cert create`"
                .formatted(role, tense, expiry);
    }
}
