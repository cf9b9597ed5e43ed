package io.stillframe.environment;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;

/**
 * All that a release stores or sends which the release before it would misread or undo. Each is off until the upgrade to
 * its release is finalized, so that any node can go back until then.
 */
public enum Feature {
    /** Off only in a cluster that has come straight from an older release, until each of its nodes has run this one. */
    NO_OLDER_NODES(Release.V0_7_1, "counting on every node to run 0.7.1 or later"),

    EXPIRY_ROUNDS(Release.V0_8_0, "deleting the expired keys of a standby whose time is behind its source's"),

    LOG_END_COPY(Release.V0_8_0, "writing the log with one sync, and a second copy of its end"),

    EMPTY_ROUNDS(Release.V0_8_0, "replacing an idle cluster's round by a longer one of its own level"),

    OUTAGE_PROBATION(Release.V0_8_0, "putting an outage on probation without hearing from every node"),

    HISTORY_LEDGER(Release.V0_8_0, "the ledger of breaks in history"),

    TRANSACTION_NOTES(Release.V0_8_0, "refusing a Redis transaction that a broken connection has cut"),

    SWITCHOVER(Release.V0_8_0, "a switchover, or closing a cluster"),

    BORROWED_FULLS(Release.V0_8_0, "a full that borrows a former cluster's backups"),

    LEAD_ZONES(Release.V0_8_0, "placement.lead-zones"),

    /** A node of 0.7.1 would split by the old default. */
    GROWING_RANGES(Release.V0_8_0, "range.auto-size"),

    REVOKED_PROMISES(Release.V0_8_0, "electing a leader before the promises to a failed one have run out"),

    DRILLS(Release.V0_8_0, "a drill of a sample, or on a schedule"),

    REJOINING(Release.V0_8_0, "making a former source a standby without a copy"),

    ONLINE_RESTORES(Release.V0_8_0, "serving keys while they are restored"),
    KEY_COMMANDS(Release.V0_8_0, "taking a job's key from --key-command"),

    SCHEDULED_COPIES(Release.V0_8_0, "keeping a second copy on a schedule"),

    SCHEDULE_POLICY(Release.V0_8_0, "a schedule with daily, weekly, monthly or yearly fulls, a copy or drills"),

    COLLECTION_CHECKS(Release.V0_8_1, "trying a standby's way to each collection before a switchover"),

    SUCCESSORS_FULLS(Release.V0_8_1, "taking a standby that is behind a fork to the successor's full"),

    TRANSACTION_PRINTS(
            Release.V0_8_1, "knowing a Redis transaction again at another node, long after its reply was lost"),

    /** A metadata leader of 0.8.0 would not wait for it. */
    DELETION_PERMITS(Release.V0_8_1, "telling the next leader of a pruning that is under way"),

    /** A metadata leader of 0.8.0 would leave the nodes with an outdated one. */
    CLUSTER_ROLES(Release.V0_8_1, "telling every node the cluster's role"),

    /** A replica of 0.8.0 would keep the pieces, and then differ. */
    JOINED_FENCES(Release.V0_8_1, "joining the pieces of a standing fence in a merge"),

    /** Version 0.7.1 deletes a newest backup without a record, which would then look lost. */
    REACH_NOTES(Release.V0_8_1, "noting in a collection how far its backups have come"),

    /** A metadata leader of 0.8.0 would let the record go out of date. */
    SEEN_KEYS(Release.V0_8_1, "naming a change of a collection's key in `status`"),

    /** A metadata leader of 0.8.0 would load the other backups over the rows of the first try. */
    FIRST_LOAD_ROUNDS(Release.V0_8_1, "taking a standby's first load round a damaged backup");

    private final int release;
    private final String description;

    Feature(int release, String description) {
        this.release = release;
        this.description = description;
    }

    /** The {@link Release} that brings it. */
    public int release() {
        return release;
    }

    public String description() {
        return description;
    }

    /** The refusal of a request that needs this feature while it is off. */
    public StillframeException refusal() {
        return new StillframeException(
                ErrorCode.ERR,
                description + " needs the upgrade to " + Release.versionOf(release)
                        + " to be final. Upgrade every node, then run: stillframe upgrade finalize");
    }
}
