package io.stillframe.range.clock;

import java.util.List;

/**
 * Where one node stands with cluster time.
 *
 * @param binding the timelines that its writes obey, oldest first
 * @param established see {@link Readings#established}
 * @param memberOf the timelines in which it has a clock
 * @param measured whether it has bounds on the established timeline
 * @param contradicted whether that timeline disagrees with itself or with the logs, and must be replaced
 * @param answeringMembers how many of that timeline's members it hears
 * @param wallLeadNanos how far their wall clocks are ahead of cluster time
 * @param dueJumpNanos how much of that has lasted long enough to be followed
 */
public record Standing(
        List<Charter> binding,
        long established,
        List<Long> memberOf,
        boolean measured,
        boolean contradicted,
        int answeringMembers,
        long wallLeadNanos,
        long dueJumpNanos) {

    public static final Standing NONE = new Standing(List.of(), Charter.NONE, List.of(), false, false, 0, 0, 0);

    public boolean isMember() {
        return memberOf.contains(established);
    }

    /** Whether it obeys, or has replaced, every timeline that binds the other node. */
    public boolean knowsAllOf(Standing other) {
        return other.binding.stream()
                .allMatch(theirs ->
                        theirs.id() < established || binding.stream().anyMatch(own -> own.id() == theirs.id()));
    }

    /** Whether it is bound by one timeline, which is established. */
    public boolean isSettled() {
        return binding.size() == 1 && binding.getFirst().id() == established;
    }
}
