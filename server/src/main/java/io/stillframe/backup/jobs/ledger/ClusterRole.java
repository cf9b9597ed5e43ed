package io.stillframe.backup.jobs.ledger;

import io.stillframe.history.RoleKind;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import org.jspecify.annotations.Nullable;

/**
 * Whether a cluster serves, and why not. {@link ClusterFence#role} derives it from the metadata group's rows, and the fence, the
 * nodes' notice and {@code status} follow from it. See {@code journal/one-role.md}.
 */
public sealed interface ClusterRole {
    record Serving() implements ClusterRole {}

    /** A source, for the last seconds of a switchover. */
    record Paused() implements ClusterRole {}

    /** Formed by {@code init --restore}, with no restore running. */
    record Gated() implements ClusterRole {}

    /** A job loads all keys, once. */
    record Restoring(long job) implements ClusterRole {}

    /**
     * Also while a switchover relays to it, and while a cancel erases it.
     *
     * @param asOf the source's time that it holds, or 0 unless it follows
     */
    record Standby(long job, long asOf) implements ClusterRole {}

    /** A former source that takes its keys back to the fork. */
    record Rejoining(long job) implements ClusterRole {}

    /** The job has loaded all keys, and nothing can keep them closed. It has yet to end. */
    record Opening(long job) implements ClusterRole {}

    /**
     * It still has its own keys.
     *
     * @param successor null if a repair has lost that
     */
    record Closed(@Nullable String successor, String why) implements ClusterRole {}

    /**
     * Closed, and without keys.
     *
     * @param inDoubt whether a repair has lost a job of all keys, which may have left any mixture of them
     */
    record Erased(boolean inDoubt) implements ClusterRole {}

    /** All that moves the cluster's fence. Jobs change the role too, as {@code Gate} allows. */
    enum Change {
        PAUSE("be paused"),
        /** The commit of a switchover. */
        HAND_OVER("be switched over"),
        CLOSE("be closed"),
        /** An operator's word. */
        REOPEN("be reopened"),
        /** The end of a restore of all keys. */
        OPEN("open");

        private final String words;

        Change(String words) {
            this.words = words;
        }
    }

    default boolean allows(Change change) {
        return switch (this) {
            case Serving _ -> change == Change.PAUSE || change == Change.CLOSE || change == Change.REOPEN;
            case Paused _ -> change == Change.HAND_OVER || change == Change.REOPEN;
            case Gated _ -> change == Change.REOPEN;
            case Restoring _, Opening _ -> change == Change.OPEN;
            case Standby _ -> change == Change.PAUSE || change == Change.CLOSE || change == Change.OPEN;
            case Rejoining _ -> change == Change.CLOSE;
            case Closed _ -> change == Change.CLOSE || change == Change.REOPEN;
            case Erased _ -> false;
        };
    }

    default void require(Change change) {
        if (!allows(change)) {
            throw new StillframeException(
                    ErrorCode.ERR, "this cluster cannot %s, because %s".formatted(change.words, explanation()));
        }
    }

    default RoleKind kind() {
        return switch (this) {
            case Serving _, Opening _ -> RoleKind.SERVING;
            case Paused _ -> RoleKind.PAUSED;
            case Gated _ -> RoleKind.GATED;
            case Restoring _ -> RoleKind.RESTORING;
            case Standby _ -> RoleKind.STANDBY;
            case Rejoining _ -> RoleKind.REJOINING;
            case Closed _ -> RoleKind.CLOSED;
            case Erased _ -> RoleKind.ERASED;
        };
    }

    /** Whether it serves nothing, and no job is changing that. */
    default boolean needsOperator() {
        return this instanceof Gated || this instanceof Closed || this instanceof Erased;
    }

    /** For an operator, with the way on. It begins with "it ", for which callers may put another subject. */
    default String explanation() {
        return switch (this) {
            case Serving _ -> "it serves its keys";
            case Paused _ -> "it is paused for a switchover";
            case Gated _ ->
                "it serves nothing until it has been restored, and no restore is running. Run `stillframe init --restore URI` again";
            case Restoring(long job) -> "it serves no keys until job " + job + " has restored them";
            case Standby(long job, long _) ->
                "it is a standby, and serves no keys. To open it, run `stillframe switchover` on its source or, if that is lost, `stillframe job promote %d`"
                        .formatted(job);
            case Rejoining(long job) -> "it serves no keys, and job " + job + " is making it a standby";
            case Opening(long job) -> "it is opening the keys that job " + job + " has restored";
            case Closed(String successor, String why) ->
                "it serves no keys: %s. To serve them here again, make sure that %s does not, and run `stillframe reopen`"
                        .formatted(why, successor == null ? "its successor" : "cluster " + successor);
            case Erased(boolean inDoubt)
            when inDoubt ->
                "it is closed, and `range repair` has lost a job that may have replaced or erased its keys. Run `stillframe restore URI` or, if keys are left, add --follow --rejoin";
            case Erased _ ->
                "it is closed, and its keys were erased when its standby job was cancelled. Run `stillframe restore URI`, with --follow to make it a standby again";
        };
    }
}
