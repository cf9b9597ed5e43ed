package io.stillframe.range.state;

import io.stillframe.history.Break;
import io.stillframe.history.Break.Cause;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.storage.row.Clearing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The restores that hold, or once held, parts of a range. A lifted fence is kept, both to refuse reads from the middle
 * of its restore and to refuse that job's late requests. A job takes its own fence over with a later
 * {@link FenceToken}. See {@code journal/backups-beside-restores.md}.
 *
 * <p>The cluster's own fence stands beside those. No key changes because of it, so it breaks no history, and once lifted leaves only its token.
 * So do the {@link Unloaded} spans, which leave nothing.
 */
public final class Fences {
    public static final Fences NONE = new Fences(List.of());
    public static final Response.Failure REFUSAL = new Response.Failure(
            ErrorCode.RESTORING, "these keys are being restored, or were at that timestamp; see `stillframe job list`");

    private static final Response.Failure LOST = new Response.Failure(
            ErrorCode.TOOOLD,
            "that timestamp cannot be read: `range repair` may have lost writes of these keys then. Start again at a later one");

    public static final Response.Failure NOT_LOADED = FailureKind.NOT_LOADED.failure();

    private static final long STANDING = Long.MAX_VALUE;

    /** The start of a fence that waits for transactions to end. It hides no past yet, since their results are read from there. */
    static final long DRAINING = STANDING - 1;

    record Fence(long job, Span span, long since, long until) {
        boolean stands() {
            return until == STANDING;
        }

        boolean isOfCluster() {
            return FenceToken.isOfCluster(job);
        }

        boolean mayBeTakenBack() {
            return stands() && FenceToken.mayBeTakenBack(job);
        }

        /** A repair notes the restores that it finds in backups with the gate's token. */
        Cause cause() {
            if (job == FenceToken.GATE || job == FenceToken.SUCCESSION) {
                return since == 0 ? Cause.BIRTH : Cause.UNKNOWN_LOAD;
            }
            if (job == FenceToken.LOSS) {
                return Cause.LOSS;
            }
            return FenceToken.undoes(job) ? Cause.UNDONE_LOAD : Cause.LOAD;
        }

        /** A loss from time 0 is only of old history, which the gate's token hides as far as it is gone. */
        boolean hasLost(long asOf) {
            return job == FenceToken.LOSS && 0 < since && since <= asOf && asOf < until;
        }

        /** Whether the values may have changed after that time, with no version left to show it. */
        boolean losesTrackAfter(long time) {
            return since < until && time < until && (job == FenceToken.LOSS || cause() == Cause.BIRTH);
        }

        boolean hides(long asOf, long reader) {
            boolean applies = (job == FenceToken.GATE || job == FenceToken.SUCCESSION || isOfCluster())
                    ? reader == Request.NO_JOB
                    : !FenceToken.isSameJob(job, reader);
            return applies
                    && job != FenceToken.LOSS
                    && (asOf == Request.LATEST ? stands() : since <= asOf && asOf < until);
        }
    }

    private final List<Fence> fences;
    private final FenceIndex index;
    private final Unloaded unloaded;

    /** Takes what {@link #stored} gives. */
    Fences(List<Fence> stored) {
        this(stored.stream().filter(fence -> fence.job() != FenceToken.UNLOADED).toList(), unloadedIn(stored));
    }

    Fences(List<Fence> pieces, Unloaded unloaded) {
        this.fences = FencePieces.joined(pieces);
        this.index = new FenceIndex(fences);
        this.unloaded = unloaded;
    }

    private Fences(Fences same, Unloaded unloaded) {
        this.fences = same.fences;
        this.index = same.index;
        this.unloaded = unloaded;
    }

    private static Unloaded unloadedIn(List<Fence> stored) {
        List<Fence> closed = stored.stream()
                .filter(fence -> fence.job() == FenceToken.UNLOADED)
                .toList();
        return closed.isEmpty()
                ? Unloaded.NONE
                : new Unloaded(
                        closed.getFirst().since(),
                        closed.stream().map(Fence::span).toList());
    }

    public Unloaded unloaded() {
        return unloaded;
    }

    /** Whether an online restore may yet load some of the keys, as far as this replica knows. */
    public boolean mayAwaitRows() {
        return !unloaded.isEmpty()
                || fences.stream().anyMatch(fence -> fence.job() == FenceToken.GATE && fence.stands());
    }

    /** Whether the gate stands and no job's fence does, so that an online restore may be about to open the keys. */
    public boolean isOnlyGated() {
        return fences.stream().anyMatch(fence -> fence.stands() && fence.job() == FenceToken.GATE)
                && fences.stream()
                        .noneMatch(fence -> fence.stands() && fence.job() != FenceToken.GATE && !fence.isOfCluster());
    }

    /** Whether an online restore has yet to load some of the keys, or may have opened them unseen by this replica. */
    public boolean mayLackRows() {
        return !unloaded.isEmpty() || isOnlyGated();
    }

    /** Whether a load has yet to fill some of the keys, so that their size says nothing. A standby's later rounds do not count. */
    public boolean awaitLoad() {
        return mayAwaitRows() || fences.stream().anyMatch(Fence::mayBeTakenBack);
    }

    static Fences gate(Span span) {
        return new Fences(List.of(new Fence(FenceToken.GATE, span, 0, STANDING)));
    }

    /** Whether a client may not read the key at this timestamp, or write it if the timestamp is the latest. */
    public boolean hide(Key key, long asOf) {
        for (Fence fence : index.near(key)) {
            if (fence.hides(asOf, Request.NO_JOB) && fence.span().contains(key)) {
                return true;
            }
        }
        return unloaded.contains(key);
    }

    public boolean hide(Span span, long asOf, long reader) {
        return !isEmpty()
                && (unloaded.overlaps(span)
                        || index.near(span).stream()
                                .anyMatch(fence -> fence.hides(asOf, reader)
                                        && fence.span().overlaps(span)));
    }

    /** The answer to a client's read of the key, if it may not have one. */
    public Response.@Nullable Failure refusalOf(Key key, long asOf) {
        if (isEmpty()) {
            return null;
        }
        Response.Failure refusal = refusalOf(new Span(key, key.next()), asOf, Request.NO_JOB);
        return refusal == null && unloaded.contains(key) ? NOT_LOADED : refusal;
    }

    /**
     * A client may have read the lost writes of a repair's window, so what is left of that time would be a second state. Unloaded
     * keys do not count here, since one who looks only for changes may pass them.
     */
    public Response.@Nullable Failure refusalOf(Span span, long asOf, long reader) {
        Response.Failure refusal = null;
        for (Fence fence : index.near(span)) {
            if (!fence.span().overlaps(span)) {
                continue;
            }
            if (fence.hides(asOf, reader)) {
                if (!fence.stands()) {
                    return Response.Failure.NO_STATE_THEN;
                }
                if (fence.isOfCluster()) {
                    refusal = (FenceToken.closes(fence.job()) ? FailureKind.CLUSTER_CLOSED : FailureKind.CLUSTER_PAUSED)
                            .failure();
                } else if (refusal == null || !FailureKind.isPausedOrClosed(refusal)) {
                    refusal = REFUSAL;
                }
            } else if (refusal == null && reader == Request.NO_JOB && fence.hasLost(asOf)) {
                refusal = LOST;
            }
        }
        return refusal;
    }

    /** Whether the absence of later versions fails to show that the keys are unchanged since the time. */
    public boolean loseTrackAfter(Span span, long time) {
        return !isEmpty()
                && index.near(span).stream()
                        .anyMatch(fence ->
                                fence.losesTrackAfter(time) && fence.span().overlaps(span));
    }

    /** When the job's fence was raised over the span. Whatever is stamped later there, the job has loaded. */
    public long raisedAt(long job, Span span) {
        return index.near(span).stream()
                .filter(fence -> fence.job() == job && fence.span().overlaps(span))
                .mapToLong(Fence::since)
                .min()
                .orElse(0);
    }

    /** The first time from this one on at which a client may read the key. Far in the future, while a fence stands. */
    public long nextReadable(Key key, long timestamp) {
        List<Fence> inTurn = new ArrayList<>(index.near(key));
        inTurn.sort(Comparator.comparingLong(Fence::since));
        long readable = timestamp;
        for (Fence fence : inTurn) {
            if (fence.hides(readable, Request.NO_JOB) && fence.span().contains(key)) {
                readable = fence.until();
            }
        }
        return readable;
    }

    /** Whether the job's fence at this key was lifted or taken over, so that it can never load there again. */
    public boolean haveEnded(long job, Key key) {
        return index.near(key).stream()
                .filter(fence -> fence.span().contains(key))
                .anyMatch(fence -> FenceToken.supersedes(fence.job(), job) || (fence.job() == job && !fence.stands()));
    }

    /** Whether a restore that covered some of the span at this timestamp has been given up since. */
    public boolean areUndone(Span span, long asOf) {
        return index.near(span).stream()
                .anyMatch(fence -> FenceToken.undoes(fence.job())
                        && fence.hides(asOf, Request.NO_JOB)
                        && fence.span().overlaps(span));
    }

    /** What has been loaded behind the standing fences, and may yet be taken back. */
    List<Clearing> tentative() {
        return fences.stream()
                .filter(Fence::mayBeTakenBack)
                .map(fence -> new Clearing(fence.span(), fence.since()))
                .toList();
    }

    public List<Break> periods() {
        return fences.stream()
                .filter(fence -> !fence.isOfCluster())
                .map(fence -> new Break(fence.span(), fence.since(), fence.until(), fence.cause()))
                .toList();
    }

    public boolean admitLoad(long job, Key key) {
        for (Fence fence : index.near(key)) {
            if (fence.job() == job && fence.stands() && fence.span().contains(key)) {
                return true;
            }
        }
        return false;
    }

    /** After a merge, a job's fence may be in several pieces. */
    boolean admitLoad(long job, Span span) {
        List<Span> pieces = index.near(span).stream()
                .filter(fence -> fence.job() == job && fence.stands())
                .map(Fence::span)
                .toList();
        return FencePieces.union(pieces).stream().anyMatch(whole -> whole.contains(span));
    }

    /** Null if another job's fence is in the way, or this job's was lifted or taken over. */
    @Nullable
    Fences raise(long job, Span span, long timestamp) {
        if (FenceToken.isOfCluster(job)) {
            return withClusterFence(new Fence(job, span, timestamp, STANDING));
        }
        if (job == FenceToken.UNLOADED || unloaded.overlaps(span)) {
            return null;
        }
        List<Fence> result = new ArrayList<>();
        for (Fence fence : fences) {
            boolean sameJob = FenceToken.isSameJob(fence.job(), job);
            if (!fence.span().overlaps(span)
                    || fence.job() == FenceToken.GATE
                    || fence.isOfCluster()
                    || (!sameJob && !fence.stands())) {
                result.add(fence);
            } else if (sameJob && fence.stands() && !FenceToken.supersedes(fence.job(), job)) {
                result.add(new Fence(job, fence.span(), Math.min(fence.since(), timestamp), STANDING));
            } else {
                return null;
            }
        }
        return covering(result, new Fence(job, span, timestamp, STANDING));
    }

    /** Null if the job's fence was taken over. Given a time, lifting the cluster's also ends the restore beneath it, in the same entry. */
    @Nullable
    Fences lift(long job, Span span, long visibleAt) {
        if (FenceToken.isOfCluster(job)) {
            boolean begins = visibleAt != 0
                    && fences.stream()
                            .anyMatch(fence -> fence.isOfCluster()
                                    && fence.stands()
                                    && fence.span().overlaps(span));
            return (begins ? bornAt(visibleAt, span) : this).withClusterFence(new Fence(job, span, 0, 0));
        }
        if (job == FenceToken.UNLOADED) {
            return openUnloaded(span, visibleAt);
        }
        List<Fence> result = new ArrayList<>();
        for (Fence fence : fences) {
            boolean concerned = fence.stands() && fence.span().overlaps(span);
            if (concerned && FenceToken.supersedes(fence.job(), job)) {
                return null;
            }
            result.add(
                    concerned && fence.job() == job ? new Fence(job, fence.span(), fence.since(), visibleAt) : fence);
        }
        return covering(result, new Fence(job, span, 0, job == FenceToken.SUCCESSION ? visibleAt : 0));
    }

    /** Turns what is still behind the gate into unloaded keys. */
    Fences openUnloaded(Span span, long birth) {
        List<Fence> result = new ArrayList<>();
        List<Span> gated = new ArrayList<>();
        for (Fence fence : fences) {
            boolean opens = fence.job() == FenceToken.GATE
                    && fence.stands()
                    && fence.span().overlaps(span);
            result.add(opens ? new Fence(fence.job(), fence.span(), fence.since(), birth) : fence);
            if (opens) {
                gated.add(fence.span());
            }
        }
        return new Fences(result, unloaded.plus(new Unloaded(birth, gated)));
    }

    Fences afterLoading(Span span) {
        return new Fences(this, unloaded.without(span));
    }

    /** Lifts every job's fence and the gate, and hides all earlier times. */
    private Fences bornAt(long visibleAt, Span span) {
        List<Fence> result = new ArrayList<>();
        for (Fence fence : fences) {
            if (fence.stands() && !fence.isOfCluster() && fence.span().overlaps(span)) {
                result.add(new Fence(fence.job(), fence.span(), fence.since(), visibleAt));
            } else if (fence.job() != FenceToken.SUCCESSION || !span.contains(fence.span())) {
                result.add(fence);
            }
        }
        result.add(new Fence(FenceToken.SUCCESSION, span, 0, visibleAt));
        return new Fences(result, unloaded);
    }

    /** Null if the cluster's fence has had a later token there. */
    private @Nullable Fences withClusterFence(Fence wanted) {
        List<Fence> result = new ArrayList<>();
        Span span = wanted.span();
        long since = wanted.since();
        for (Fence fence : fences) {
            if (!fence.isOfCluster() || !fence.span().overlaps(span)) {
                result.add(fence);
                continue;
            }
            if (fence.job() > wanted.job()) {
                return null;
            }
            since = fence.stands() ? Math.min(since, fence.since()) : since;
            if (fence.span().start().isBefore(span.start())) {
                result.add(new Fence(fence.job(), fence.span().withEnd(span.start()), fence.since(), fence.until()));
            }
            if (span.endsBefore(fence.span())) {
                result.add(new Fence(fence.job(), fence.span().withStart(span.end()), fence.since(), fence.until()));
            }
        }
        result.add(new Fence(wanted.job(), span, since, wanted.until()));
        return new Fences(result, unloaded);
    }

    private Fences covering(List<Fence> result, Fence wanted) {
        boolean covered = result.stream()
                .anyMatch(fence -> fence.job() == wanted.job()
                        && fence.span().contains(wanted.span())
                        && fence.until() >= wanted.until());
        if (!covered) {
            result.add(wanted);
        }
        return new Fences(result, unloaded);
    }

    Fences within(Span span) {
        return new Fences(
                fences.stream()
                        .filter(fence -> fence.span().overlaps(span))
                        .map(fence ->
                                new Fence(fence.job(), fence.span().intersect(span), fence.since(), fence.until()))
                        .toList(),
                unloaded.within(span));
    }

    Fences plus(Fences other) {
        List<Fence> both = new ArrayList<>(fences);
        both.addAll(other.fences);
        return new Fences(both, unloaded.plus(other.unloaded));
    }

    List<Fence> all() {
        return fences;
    }

    /** All, and one for each unloaded span. */
    List<Fence> stored() {
        List<Fence> stored = new ArrayList<>(fences);
        unloaded.spans().forEach(span -> stored.add(new Fence(FenceToken.UNLOADED, span, unloaded.birth(), STANDING)));
        return stored;
    }

    boolean isEmpty() {
        return fences.isEmpty() && unloaded.isEmpty();
    }
}
