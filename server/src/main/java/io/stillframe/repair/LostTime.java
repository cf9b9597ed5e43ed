package io.stillframe.repair;

import io.stillframe.meta.Loss;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Span;
import io.stillframe.range.clock.ClusterClock;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Whether cluster time is beyond all that lost nodes acknowledged. It is if this leader had it while those were still
 * members, and they could start none of their own. From then on its own ticks carry it. A new leader cannot tell that no
 * reboot came between. See {@code journal/doubt-after-a-repair.md}.
 */
final class LostTime {

    private final ClusterClock clock;
    private final Set<Integer> outrun = new HashSet<>();

    LostTime(ClusterClock clock) {
        this.clock = clock;
    }

    /** A lease among the survivors shows that no timeline was established without them. */
    void observe(Loss loss, Diagnosis diagnosis) {
        List<Member> members = loss.view().members();
        if (!loss.banned()
                && members.stream().noneMatch(member -> member.state() == NodeStatus.State.REPLACED)
                && !loss.mayKeepTime()
                && !diagnosis.unserved().equals(List.of(Span.ALL))
                && clock.mayStampWrites()) {
            members.stream()
                    .filter(member -> member.state().mayReturn() && loss.lost().contains(member.id()))
                    .forEach(member -> outrun.add(member.id()));
        }
    }

    boolean isBoundedFor(List<Integer> lost) {
        return outrun.containsAll(lost);
    }
}
