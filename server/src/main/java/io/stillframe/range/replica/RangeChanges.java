package io.stillframe.range.replica;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Membership;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.MergeRole;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The changes that a leader proposes to its range itself, one at a time, and what it serves meanwhile. */
public final class RangeChanges {
    /** A voter that takes longer may never apply it, and must not hold up its own replacement. */
    private static final long SPLIT_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    private final LocalNode node;
    private final Replica replica;

    /** The newest change, or the last entry at a stall. */
    private long index;

    private @Nullable Span servedUntilThen;
    private long splitIndex;
    private long splitNanos;

    RangeChanges(LocalNode node, Replica replica) {
        this.node = node;
        this.replica = replica;
    }

    public void propose(LogCommand command) {
        Entry entry = requireNonNull(replica.changer()).propose(command.kind(), command.encode());
        Span whole = replica.shape().span();
        index = entry.index();
        if (command instanceof LogCommand.Split) {
            splitIndex = index;
            splitNanos = node.loop().nanoTime();
        }
        servedUntilThen = switch (command) {
            case LogCommand.Split split when !split.key().equals(replica.start) -> whole.withEnd(split.key());
            case LogCommand.TakeRole(MergeRole.Frozen _) -> null;
            default -> whole;
        };
        replica.publish();
    }

    public void proposeMembers(Membership members) {
        members.all().forEach(replica::track);
        servedUntilThen = replica.shape().span();
        index = requireNonNull(replica.changer()).proposeMembers(members).index();
    }

    /** Whether a voter will soon get a new range's replica by applying this one's split, unless it is removed first. */
    public boolean isAboutToSplitAt(int voter) {
        return splitIndex > 0
                && node.loop().nanoTime() - splitNanos < SPLIT_PATIENCE_NANOS
                && replica.raft.members().isVoter(voter)
                && !requireNonNull(replica.changer()).pollAppliedBy(voter, splitIndex);
    }

    /** For one whose copy has met damage. Nobody else can send it one, and only a range's only member may fail a write for damage. */
    public void dropLearnerOfOnlyVoter(int learner) {
        Membership members = replica.raft.members();
        if (members.voters().size() == 1 && members.learners().contains(learner) && changerOfMembers() != null) {
            proposeMembers(members.without(learner));
        }
    }

    void promoteLearner() {
        Membership members = replica.raft.members();
        Leadership leadership = members.learners().isEmpty() ? null : changerOfMembers();
        if (leadership != null) {
            int learner = leadership.promotableLearner();
            if (learner != RangeDescriptor.NO_NODE) {
                proposeMembers(members.withVoter(learner));
            }
        }
    }

    private @Nullable Leadership changerOfMembers() {
        Leadership leadership = replica.changer();
        return leadership != null && leadership.mayChangeMembers() && !replica.isMerging() ? leadership : null;
    }

    boolean areUnderWay() {
        return replica.appliedIndex() < index;
    }

    /** The keys that a lease may cover, if any. */
    @Nullable
    Span served() {
        return areUnderWay() ? servedUntilThen : replica.shape().span();
    }

    void serveNothingUntil(long appliedIndex) {
        index = appliedIndex;
        servedUntilThen = null;
        replica.publish();
    }

    /** The replica leads no more. */
    void forget() {
        index = 0;
    }
}
