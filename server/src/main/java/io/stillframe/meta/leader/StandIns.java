package io.stillframe.meta.leader;

import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The nodes that run at the addresses of replaced ones which some range needs back. Putting the old volumes back ends them all at
 * once, so no range may have a majority on them.
 */
final class StandIns {
    private StandIns() {}

    /** All but the first, which is a minority of any range and can still restore the others' redundancy. */
    static Set<Integer> toLeaveEmpty(Members members, Directory directory) {
        Set<String> neededBack = members.all().stream()
                .filter(member -> member.state() == NodeStatus.State.REPLACED)
                .filter(member -> directory.holdings(member.id()).rangeIds().stream()
                        .anyMatch(id -> lacksMajority(Objects.requireNonNull(directory.get(id)), members)))
                .map(Member::address)
                .collect(Collectors.toSet());
        return members.all().stream()
                .filter(member -> member.state().mayReturn() && neededBack.contains(member.address()))
                .map(Member::id)
                .sorted()
                .skip(1)
                .collect(Collectors.toSet());
    }

    private static boolean lacksMajority(DirectoryEntry range, Members members) {
        return 2 * range.voters().stream().filter(id -> !members.isLost(id)).count()
                <= range.voters().size();
    }
}
