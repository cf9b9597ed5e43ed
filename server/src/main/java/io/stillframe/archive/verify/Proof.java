package io.stillframe.archive.verify;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The state that a backup restores was found equal to one that was read from the cluster separately. */
public record Proof(String backup, String fingerprint, long keys, Witness against) {
    /** What the backup was compared with. */
    public enum Witness {
        /** The cluster's own fingerprint, recorded while it still had that history. */
        @JsonProperty("cluster")
        CLUSTER,
        /** An earlier full backup and the incrementals since, which this proves as well. */
        @JsonProperty("earlier_backups")
        EARLIER_BACKUPS
    }
}
