package io.stillframe.range.replica;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Membership;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.MergeRole;
import org.jspecify.annotations.Nullable;

/** The changes that a leader proposes to its range itself, one at a time, and what it serves meanwhile. */
public final class RangeChanges {
    private final LocalNode node;
    private final Replica replica;

    /** The newest change, or the last entry at a stall. */
    private long index;

    private @Nullable Span servedUntilThen;

    RangeChanges(LocalNode node, Replica replica) {
        this.node = node;
        this.replica = replica;
    }

    public void propose(LogCommand command) {
        Entry entry = requireNonNull(replica.changer()).propose(command.kind(), command.encode(node.logForm()));
        Span whole = replica.shape().span();
        index = entry.index();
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

    void promoteLearner() {
        Membership members = replica.raft.members();
        Leadership leadership = members.learners().isEmpty() ? null : replica.changer();
        if (leadership != null && leadership.mayChangeMembers() && !replica.isMerging()) {
            int learner = leadership.promotableLearner();
            if (learner != RangeDescriptor.NO_NODE) {
                proposeMembers(members.withVoter(learner));
            }
        }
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
