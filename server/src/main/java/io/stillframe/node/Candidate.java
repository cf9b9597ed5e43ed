package io.stillframe.node;

import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import java.util.ArrayList;
import java.util.List;

/** A node that may be waiting for a cluster. */
record Candidate(String token, String address, String zone) {
    private static final int FOUNDERS_MAX = 3;

    /** Picks the founders: the first candidate, and then others from zones that have none yet. */
    static List<Member> founders(List<Candidate> candidates) {
        List<Candidate> left = new ArrayList<>(candidates.stream().distinct().toList());
        List<Member> founders = new ArrayList<>();
        while (founders.size() < FOUNDERS_MAX && !left.isEmpty()) {
            Candidate next = left.stream()
                    .filter(other ->
                            founders.stream().noneMatch(member -> member.zone().equals(other.zone)))
                    .findFirst()
                    .orElse(left.getFirst());
            left.remove(next);
            founders.add(
                    new Member(founders.size() + 1, next.token, next.address, next.zone, NodeStatus.State.ACTIVE, 0));
        }
        return founders;
    }
}
