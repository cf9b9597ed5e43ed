package io.stillframe.meta;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A node as the metadata leader sees it. The figures and the version are from its last report, while it is live. */
public record NodeStatus(
        int id,
        String addr,
        String zone,
        boolean live,
        State state,
        int replicas,
        int leases,
        long requestsPerSecond,
        long writeP99Micros,
        long collectedVersions,
        Exports exports,
        DiskUse disk,
        @Nullable String version) {

    /** A node's place in the cluster, whether or not it is running. */
    public enum State {
        ACTIVE,
        DRAINING,
        /** A node with an empty disk has taken its address, so it will never be back. */
        REPLACED,
        REMOVED;

        public boolean mayReturn() {
            return this == ACTIVE || this == DRAINING;
        }

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Exports that hold a slot on the node, ranges that wait for one, and the bytes scanned since it started. */
    public record Exports(int running, int queued, long scannedBytes) {
        public static final Exports NONE = new Exports(0, 0, 0);
    }
}
