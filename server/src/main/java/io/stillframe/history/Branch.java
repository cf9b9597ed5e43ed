package io.stillframe.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * An unbroken stretch of one cluster's history.
 *
 * @param parent the branch that it took its keys from; null for a cluster's first
 * @param forkedAt the parent's time whose state it took. For a repair that differs by span, and this is 0
 * @param openedAt when it began, in its own time. {@link #UNOPENED} until every node stamps with its tag
 * @param tag see {@link Tags}
 */
public record Branch(
        String id,
        String cluster,
        Cause cause,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String parent,
        long forkedAt,
        long openedAt,
        int tag) {
    public static final long UNOPENED = Long.MAX_VALUE;

    public enum Cause {
        FOUNDING,
        /** Of a cluster whose backups have no ledger, and whose timestamps may have no tag. */
        UNRECORDED,
        /** It was filled from another cluster's backups, at once or as a standby, and has no earlier state. */
        RESTORE,
        /** It took some keys from another cluster's backups, or rolled its own back to those. */
        PARTIAL_RESTORE,
        REPAIR
    }

    static Branch first(String cluster, Cause cause) {
        return new Branch(cluster, cluster, cause, null, 0, 0, Tags.pick(cluster, _ -> true));
    }

    /** Whose the branch with this id is, even if it has been forgotten. */
    public static String clusterOf(String id) {
        return id.split("/", 2)[0];
    }

    Branch withParent(String other) {
        return new Branch(id, cluster, cause, other, forkedAt, openedAt, tag);
    }

    Branch withTag(int other) {
        return new Branch(id, cluster, cause, parent, forkedAt, openedAt, other);
    }

    public Branch openedAt(long timestamp) {
        return new Branch(id, cluster, cause, parent, forkedAt, timestamp, tag);
    }
}
