package io.stillframe.archive.format;

import io.stillframe.protocol.Version;

/** The same wherever a span holds the same keys, values and timestamps: on each replica, and in a collection. */
public record StateHash(Fingerprint contents, long timestampSum) {

    public StateHash plus(StateHash other) {
        return new StateHash(contents.plus(other.contents), timestampSum + other.timestampSum);
    }

    /** One thread at a time may use it. */
    public static final class Builder {
        private final Fingerprint.Builder contents = new Fingerprint.Builder();
        private final long bornAt;
        private long timestampSum;

        public Builder() {
            this(0);
        }

        /** Earlier timestamps count as that one. A cluster's restored rows have their own, and those of its borrowed full have its birth. */
        public Builder(long bornAt) {
            this.bornAt = bornAt;
        }

        public void add(Version version) {
            contents.add(version);
            timestampSum += Math.max(bornAt, version.timestamp());
        }

        public StateHash build() {
            return new StateHash(contents.build(), timestampSum);
        }
    }
}
