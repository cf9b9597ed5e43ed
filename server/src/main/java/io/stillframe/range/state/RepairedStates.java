package io.stillframe.range.state;

import io.stillframe.history.Break;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.range.RepairPort;
import io.stillframe.range.RepairPort.Fate;
import io.stillframe.range.RepairPort.Restore;
import io.stillframe.range.hold.Holds;
import io.stillframe.storage.row.Clearing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The first states of the ranges that a repair makes. */
public final class RepairedStates {

    private RepairedStates() {}

    /**
     * It counts as confirmed, since no replica is left that could confirm it.
     *
     * @param former gives it receipts, lifted fences and the keys that are still unloaded
     */
    public static RangeState of(
            RangeDescriptor range,
            LogPosition position,
            @Nullable RangeState former,
            Holds holds,
            List<RepairPort.Closed> closed,
            RepairPort.Past past,
            RepairPort.Saved saved) {
        long now = position.timestamp();
        Fences atBirth = past.gated() ? Fences.gate(Span.ALL) : Fences.NONE;
        Fences found = former == null ? atBirth : opened(former.shape.fences(), past);
        Fences inherited = switch (saved.restoredRows()) {
            case AS_FOUND -> found;
            case FILLED_IN -> found.openUnloaded(Span.ALL, saved.historyFrom()).afterLoading(Span.ALL);
            case UNLOADED -> opened(Fences.gate(Span.ALL), past);
        };
        Fences fences = fencesOf(inherited, closed, past, now);
        RangeState heir = new RangeState(
                RangeShape.of(range).with(fences.within(range.span())),
                position,
                former == null ? new Sessions() : former.sessions(now).half(range.span(), now));
        heir.form = LogForm.TAGGED;
        heir.holds = Holds.within(range.span(), List.of(holds));
        heir.confirm();
        return heir;
    }

    /** A survivor that has missed the opening of an online restore lacks all rows, and is not empty. */
    private static Fences opened(Fences former, RepairPort.Past past) {
        return past.birth() == 0 || past.gated() ? former : former.openUnloaded(Span.ALL, past.birth());
    }

    /** A fence that still stands is lifted, since its job may have done so in entries that are lost. The cluster's own is not, and is raised if it is missing. */
    private static Fences fencesOf(Fences former, List<RepairPort.Closed> closed, RepairPort.Past past, long now) {
        List<Restore> restores = past.restores();
        List<Fences.Fence> all = new ArrayList<>();
        for (Fences.Fence fence : former.all()) {
            Fate fate = fateOf(fence, restores);
            long token = fate == Fate.UNDONE ? FenceToken.ofUndoing(FenceToken.jobOf(fence.job())) : fence.job();
            all.add(
                    !fence.stands()
                                    || fence.isOfCluster()
                                    || fate == Fate.UNDOING
                                    || (past.gated() && fence.job() == FenceToken.GATE)
                            ? fence
                            : new Fences.Fence(token, fence.span(), fence.since(), now));
        }
        closed.forEach(
                period -> all.add(new Fences.Fence(FenceToken.GATE, period.span(), period.since(), period.until())));
        all.add(new Fences.Fence(FenceToken.GATE, Span.ALL, now, now));
        Fences fences = new Fences(all, former.unloaded());
        for (Restore restore :
                restores.stream().filter(one -> one.fate() == Fate.UNDOING).toList()) {
            fences = Objects.requireNonNullElse(
                    fences.raise(FenceToken.ofUndoing(restore.job()), restore.span(), now), fences);
        }
        return past.clusterFence() == 0
                ? fences
                : Objects.requireNonNullElse(fences.raise(past.clusterFence(), Span.ALL, now), fences);
    }

    /** Has the heir remember the periods of which it may lack versions. */
    public static void noteLosses(RangeState heir, List<RepairPort.Closed> losses) {
        Span span = heir.shape.span();
        List<Fences.Fence> periods = losses.stream()
                .filter(loss -> loss.span().overlaps(span))
                .map(loss -> new Fences.Fence(FenceToken.LOSS, loss.span().intersect(span), loss.since(), loss.until()))
                .toList();
        heir.shape = heir.shape.with(heir.shape.fences().plus(new Fences(periods)));
    }

    /** Where and since when the state has the rows of restores whose undoing it has missed. */
    public static List<Break> undoneIn(RangeState state, List<Restore> restores) {
        return state.shape.fences().all().stream()
                .filter(fence -> fence.stands() && fateOf(fence, restores) == Fate.UNDONE)
                .map(fence -> new Break(fence.span(), fence.since(), fence.until(), Break.Cause.UNDONE_LOAD))
                .toList();
    }

    /** The same rows, as a new heir knows them: by the undone fences that were lifted at its birth. */
    static List<Clearing> leftToUndo(RangeState heir) {
        return heir.shape.fences().all().stream()
                .filter(fence -> FenceToken.undoes(fence.job()) && fence.until() == heir.applied.timestamp())
                .map(fence -> new Clearing(fence.span(), fence.since()))
                .toList();
    }

    /** The restores that the state is in the middle of, and of which nobody knows how they ended. */
    public static List<Restore> unsettledIn(RangeState state, List<Restore> restores) {
        return state.shape.fences().all().stream()
                .filter(fence -> fence.stands()
                        && fence.job() != FenceToken.GATE
                        && !fence.isOfCluster()
                        && fateOf(fence, restores) == Fate.UNKNOWN)
                .map(fence -> new Restore(FenceToken.jobOf(fence.job()), fence.span(), Fate.UNKNOWN))
                .toList();
    }

    /** A job that has begun to undo its work can end in no other way. */
    private static Fate fateOf(Fences.Fence fence, List<Restore> restores) {
        return restores.stream()
                .filter(restore -> restore.fate() != Fate.UNKNOWN && FenceToken.isSameJob(restore.job(), fence.job()))
                .map(Restore::fate)
                .findFirst()
                .orElse(FenceToken.undoes(fence.job()) ? Fate.UNDONE : Fate.UNKNOWN);
    }

    /** Those of restores and the gate, without what repairs have noted among them. */
    public static Stream<RepairPort.FenceSeen> fencesIn(RangeShape shape) {
        return shape.fences().all().stream()
                .filter(fence -> fence.job() != FenceToken.LOSS
                        && fence.job() != FenceToken.SUCCESSION
                        && !fence.isOfCluster()
                        && fence.until() > 0)
                .filter(fence -> fence.job() != FenceToken.GATE || fence.since() == 0)
                .map(fence -> fence.stands()
                        ? new RepairPort.FenceSeen(fence.job(), fence.span(), 0)
                        : new RepairPort.FenceSeen(fence.job(), Span.ALL, fence.until()));
    }

    /** Only a leaseholder is sure to know what has been loaded. */
    public static RepairPort.RoleSeen roleIn(RangeShape shape, boolean serves) {
        Fences fences = shape.fences();
        return fences.all().stream()
                .filter(Fences.Fence::isOfCluster)
                .map(fence -> new RepairPort.RoleSeen(fence.job(), fence.stands(), false))
                .reduce(new RepairPort.RoleSeen(0, false, serves && fences.mayAwaitRows()), RepairPort.RoleSeen::and);
    }

    /** The keys behind the gate that no restore has reached, or only one that was undone. They have no row that counts. */
    public static List<Span> bareIn(RangeShape shape) {
        List<Fences.Fence> all = shape.fences().all();
        return all.stream()
                .filter(gate -> gate.job() == FenceToken.GATE && gate.stands())
                .map(Fences.Fence::span)
                .filter(span -> all.stream()
                        .noneMatch(fence -> isOfJob(fence)
                                && (fence.stands() || (fence.until() > 0 && !FenceToken.undoes(fence.job())))
                                && fence.span().overlaps(span)))
                .toList();
    }

    /** Whether the fence of a restore or an import stands. */
    public static boolean isInLoad(RangeShape shape) {
        return shape.fences().all().stream().anyMatch(fence -> isOfJob(fence) && fence.stands());
    }

    private static boolean isOfJob(Fences.Fence fence) {
        return fence.job() < FenceToken.UNLOADED && !fence.isOfCluster();
    }

    /** When it last saw a cluster without a gate take all keys of another, or 0. */
    public static long succeededAt(RangeShape shape) {
        return shape.fences().all().stream()
                .filter(fence -> fence.job() == FenceToken.SUCCESSION)
                .mapToLong(Fences.Fence::until)
                .reduce(0, Math::max);
    }

    /** Whether the key's range was repaired after that time. An empty period among its fences notes that, through splits and merges. */
    public static boolean isRepairedSince(RangeShape shape, Key key, long time) {
        for (Fences.Fence fence : shape.fences().all()) {
            if (fence.job() == FenceToken.GATE
                    && fence.since() == fence.until()
                    && fence.until() > time
                    && fence.span().contains(key)) {
                return true;
            }
        }
        return false;
    }
}
