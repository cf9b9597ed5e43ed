package io.stillframe.range.serve;

import io.stillframe.history.RoleKind;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.state.Fences;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's role adds to a range's fences. Any thread may call. See {@code journal/one-role.md}.
 *
 * <ul>
 *   <li>Where the cluster's fence stands, or a standby's, clients read no time at all.
 *   <li>A node that has heard that the cluster is closed serves no client, even in a range that the fence has yet to reach.
 *       Nor does one that has found a successor's claim by itself, or has yet to look.
 * </ul>
 */
public final class Door {
    /** It is not {@link FailureKind#CLUSTER_CLOSED}, since only a range's log can say that no attempt of a write was applied. */
    private static final Response.Failure CLOSING = new Response.Failure(
            ErrorCode.UNAVAILABLE, "the cluster is closing for its successor; see `stillframe status`");

    private final int nodeId;
    private final ReplicaTable replicas;
    private volatile boolean closed;
    private volatile Response.@Nullable Failure barred;
    private volatile boolean shut;

    public Door(int nodeId, ReplicaTable replicas) {
        this.nodeId = nodeId;
        this.replicas = replicas;
    }

    public void heed(FindSuccessor.@Nullable Reply notice) {
        closed = notice != null && notice.closedBecause() != null;
        shut = RoleKind.of(notice).isShut();
    }

    /** Refuses clients for the node's own reason, or with null no longer. */
    public void bar(@Nullable String reason) {
        barred = reason == null ? null : new Response.Failure(ErrorCode.UNAVAILABLE, reason);
    }

    /** A range that has the fence decides for itself, so that a retry still gets its result. */
    public @Nullable Response refusalOf(Request.Attempt attempt) {
        Key key = attempt.routingKey();
        Response.Failure ofNode = refusalOfNode();
        Replica replica = ofNode == null ? null : replicas.floor(key);
        ReplicaView view = replica == null ? null : replica.view();
        if (view == null || !view.shape().span().contains(key)) {
            return null;
        }
        if (view.leader() != nodeId && view.leader() != RangeDescriptor.NO_NODE) {
            return new Response.Redirect(view.route());
        }
        Response.Failure own = view.shape().fences().refusalOf(key, Request.LATEST);
        return own != null && FailureKind.isPausedOrClosed(own) ? null : ofNode;
    }

    /** Whether a client may not read the key's newest version. */
    boolean hides(Fences fences, Key key) {
        return refusalOfNode() != null || fences.hide(key, Request.LATEST);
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
        Response.Failure ofNode = refusalOfNode();
        return ofNode != null || !shut ? ofNode : ofPresent;
    }

    private Response.@Nullable Failure refusalOfNode() {
        return closed ? CLOSING : barred;
    }
}
