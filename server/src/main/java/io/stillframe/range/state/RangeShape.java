package io.stillframe.range.state;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Membership;

/** The part of a range's state that seldom changes. Each change makes a new object, so identity shows a change. */
public record RangeShape(RangeDescriptor descriptor, MergeRole merge, Fences fences) {
    public static RangeShape of(RangeDescriptor descriptor) {
        return new RangeShape(descriptor, new MergeRole.None(), Fences.NONE);
    }

    public long id() {
        return descriptor.id();
    }

    /** Whether these are only keys that a node keeps of a replica which it has given up. */
    public boolean isRemnant() {
        return isRemnant(id());
    }

    public static boolean isRemnant(long id) {
        return id < 0;
    }

    public long generation() {
        return descriptor.generation();
    }

    public Span span() {
        return descriptor.span();
    }

    public Membership membership() {
        return new Membership(descriptor.voters(), descriptor.learners());
    }

    public boolean isFrozen() {
        return merge instanceof MergeRole.Frozen;
    }

    /**
     * The timestamp up to which the data is final. A frozen range's later entries do not count: its keys may already
     * be taking writes, at lower timestamps, in the range that it merged into.
     */
    public long sealedAt(LogPosition applied) {
        return merge instanceof MergeRole.Frozen frozen ? frozen.timestamp() : applied.timestamp();
    }

    RangeShape with(MergeRole newMerge) {
        return new RangeShape(descriptor, newMerge, fences);
    }

    RangeShape with(Fences newFences) {
        return new RangeShape(descriptor, merge, newFences);
    }

    /** The next generation, with these members. */
    RangeShape with(Membership members) {
        return next(id(), generation(), span(), members, descriptor.pinned());
    }

    /** The next generation, otherwise the same. */
    RangeShape renewed() {
        return with(membership());
    }

    /** The generation after the given one, with the fences that lie in the new span. */
    RangeShape next(long newId, long afterGeneration, Span newSpan, Membership members, boolean pinned) {
        RangeDescriptor next =
                new RangeDescriptor(newId, afterGeneration + 1, newSpan, members.voters(), members.learners(), pinned);
        return new RangeShape(next, merge, fences.within(newSpan));
    }

    /** Whether the restore's fence stands over all of the range. */
    public boolean isWhollyFencedBy(long job) {
        return fences().admitLoad(job, span());
    }
}
