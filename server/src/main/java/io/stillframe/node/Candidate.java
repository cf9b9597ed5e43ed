package io.stillframe.node;

import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A node that may be waiting for a cluster.
 *
 * @param run a random number that tells apart processes on copies of one directory; 0 up to release 0.5.0
 */
record Candidate(String token, String address, String zone, long run) {
    private static final int FOUNDERS_MAX = 3;

    /** Nodes that were given the same options would form a cluster in which they cannot reach each other. */
    static void requireOwnAddresses(List<Candidate> candidates) {
        Set<String> taken = new HashSet<>();
        for (Candidate candidate : candidates.stream().distinct().toList()) {
            if (!taken.add(candidate.address)) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "several nodes advertise " + candidate.address + "; restart each with its own --advertise");
            }
        }
    }

    /** Each would take the same id. */
    static void requireOwnTokens(List<Candidate> candidates) {
        Map<String, String> addresses = new HashMap<>();
        for (Candidate candidate : candidates.stream().distinct().toList()) {
            String twin = addresses.put(candidate.token, candidate.address);
            if (twin != null) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "%s and %s run on copies of one data directory; restart each with an empty one"
                                .formatted(twin, candidate.address));
            }
        }
    }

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
