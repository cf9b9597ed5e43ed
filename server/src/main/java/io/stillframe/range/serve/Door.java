package io.stillframe.range.serve;

import io.stillframe.history.RoleKind;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.state.Fences;
import io.stillframe.range.state.RangeShape;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's role adds to a range's fences. Any thread may call. See {@code journal/one-role.md}.
 *
 * <ul>
 *   <li>Where the cluster's fence stands, or a standby's, clients read no time at all.
 *   <li>A node that has heard that the cluster is closed serves no client, even in a range that the fence has yet to reach.
 * </ul>
 */
public final class Door {
    /** It is not {@link FailureKind#CLUSTER_CLOSED}, since only a range's log can say that no attempt of a write was applied. */
    private static final Response.Failure CLOSING = new Response.Failure(
            ErrorCode.UNAVAILABLE, "the cluster is closing for its successor; see `stillframe status`");

    private final ReplicaTable replicas;
    private volatile boolean closed;
    private volatile boolean shut;

    public Door(ReplicaTable replicas) {
        this.replicas = replicas;
    }

    public void heed(FindSuccessor.@Nullable Reply notice) {
        closed = notice != null && notice.closedBecause() != null;
        shut = RoleKind.of(notice).isShut();
    }

    /** A range that has the fence decides for itself, so that a retry still gets its result. */
    public Response.@Nullable Failure refusalOf(Request.Attempt attempt) {
        Key key = attempt.routingKey();
        Replica replica = closed ? replicas.floor(key) : null;
        RangeShape shape = replica == null ? null : replica.view().shape();
        if (shape == null || !shape.span().contains(key)) {
            return null;
        }
        Response.Failure own = shape.fences().refusalOf(key, Request.LATEST);
        return own != null && FailureKind.isPausedOrClosed(own) ? null : CLOSING;
    }

    /** Whether a client may not read the key's newest version. */
    boolean hides(Fences fences, Key key) {
        return closed || fences.hide(key, Request.LATEST);
    }

    Response.@Nullable Failure refusalOf(Fences fences, Key key, long asOf) {
        Response.Failure present = fences.refusalOf(key, Request.LATEST);
        Response.Failure always = refusalOfAllTimes(present);
        if (always != null) {
            return always;
        }
        return asOf == Request.LATEST ? present : fences.refusalOf(key, asOf);
    }

    Response.@Nullable Failure refusalOf(Fences fences, Span span, long asOf, long reader) {
        Response.Failure always =
                reader == Request.NO_JOB ? refusalOfAllTimes(fences.refusalOf(span, Request.LATEST, reader)) : null;
        return always != null ? always : fences.refusalOf(span, asOf, reader);
    }

    private Response.@Nullable Failure refusalOfAllTimes(Response.@Nullable Failure ofPresent) {
        if (ofPresent != null && FailureKind.isPausedOrClosed(ofPresent)) {
            return ofPresent;
        }
        if (closed) {
            return CLOSING;
        }
        return shut ? ofPresent : null;
    }
}
