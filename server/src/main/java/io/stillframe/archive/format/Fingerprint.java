package io.stillframe.archive.format;

import io.stillframe.protocol.Version;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * One hash of a set of keys, values and deadlines, whatever their timestamps. It is a sum of each pair's hash, so parts can be
 * hashed anywhere and added in any order. It detects accidents; it is not meant to resist forgery.
 */
public record Fingerprint(long high, long low, long keys) {
    public static final Fingerprint EMPTY = new Fingerprint(0, 0, 0);

    public Fingerprint plus(Fingerprint other) {
        return new Fingerprint(high + other.high, low + other.low, keys + other.keys);
    }

    public String hex() {
        return "%016x%016x".formatted(high, low);
    }

    /** One thread at a time may use it. */
    public static final class Builder {
        /** No key has this length, so a pair with a deadline never spells one without. */
        private static final int DEADLINE_FOLLOWS = -1;

        private final MessageDigest sha256 = Digests.sha256();
        private final ByteBuffer header = ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES);
        private Fingerprint sum = EMPTY;

        /** Each key may be added once. A delete counts for nothing. */
        public Builder add(Version version) {
            if (version.value() != null) {
                header.clear();
                if (version.hasDeadline()) {
                    header.putInt(DEADLINE_FOLLOWS).putLong(version.expires());
                }
                sha256.update(header.putInt(version.key().length()).flip());
                sha256.update(version.key().bytes());
                ByteBuffer hash = ByteBuffer.wrap(sha256.digest(version.value()));
                sum = sum.plus(new Fingerprint(hash.getLong(), hash.getLong(), 1));
            }
            return this;
        }

        public Fingerprint build() {
            return sum;
        }
    }
}
