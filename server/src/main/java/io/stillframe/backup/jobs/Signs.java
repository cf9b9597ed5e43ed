package io.stillframe.backup.jobs;

import io.stillframe.protocol.Span;
import io.stillframe.range.RepairPort.FenceSeen;
import io.stillframe.range.RepairPort.RoleSeen;
import io.stillframe.range.state.FenceToken;
import java.util.List;

/**
 * What the remaining replicas show of changes that a refounded metadata group may have missed. See {@link Reconciler}.
 *
 * @param marks one for each state in which some replica has a job's fence
 */
public record Signs(long at, RoleSeen ranges, List<Mark> marks) {

    /**
     * @param liftedAt 0 while it stands
     * @param atAnEnd whether it stands over the least or the greatest keys, as only a restore of all keys does
     * @param forgotten whether the group has lost track of its job
     */
    record Mark(long token, long liftedAt, boolean atAnEnd, boolean forgotten) {
        long job() {
            return FenceToken.jobOf(token);
        }

        boolean stands() {
            return liftedAt == 0;
        }

        boolean undoes() {
            return FenceToken.undoes(token);
        }
    }

    public static Signs of(long at, RoleSeen ranges, List<FenceSeen> fences, List<FenceSeen> forgotten) {
        List<Long> lost = forgotten.stream()
                .map(fence -> FenceToken.jobOf(fence.token()))
                .distinct()
                .toList();
        List<Mark> marks = fences.stream()
                .filter(fence -> fence.token() != FenceToken.GATE)
                .map(fence -> new Mark(
                        fence.token(),
                        fence.liftedAt(),
                        fence.stands() && isAtAnEnd(fence.span()),
                        lost.contains(FenceToken.jobOf(fence.token()))))
                .distinct()
                .toList();
        return new Signs(at, ranges, marks);
    }

    private static boolean isAtAnEnd(Span span) {
        return span.start().equals(Span.ALL.start()) || span.end().equals(Span.ALL.end());
    }

    List<Mark> of(long job) {
        return marks.stream().filter(mark -> mark.job() == job).toList();
    }

    /** Those of the forgotten jobs after this one, which no replica has seen complete. */
    List<Mark> unfinishedAfter(long job) {
        return marks.stream()
                .filter(mark -> mark.forgotten() && mark.job() > job)
                .filter(mark -> of(mark.job()).stream().allMatch(own -> own.stands() || own.undoes()))
                .toList();
    }
}
