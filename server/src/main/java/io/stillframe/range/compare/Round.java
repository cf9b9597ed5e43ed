package io.stillframe.range.compare;

import io.stillframe.range.peer.PeerMessage.HashAnswer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** The answers that a leader has gathered to its question about one index. */
final class Round {
    final long index;
    private final Map<Integer, Long> hashes = new TreeMap<>();
    private final Set<Integer> abstainers = new HashSet<>();
    private boolean overtaken;

    Round(long index) {
        this.index = index;
    }

    void add(int member, HashAnswer answer) {
        if (answer.index() == index) {
            hashes.put(member, answer.hash());
        } else if (answer.index() == HashAnswer.ABSTAINS) {
            abstainers.add(member);
        } else {
            overtaken |= answer.index() > index;
        }
    }

    /** Whether some member got the question too late, so that only a new round can have its answer. */
    boolean isOvertaken() {
        return overtaken;
    }

    boolean hasHeardFrom(int member) {
        return hashes.containsKey(member) || abstainers.contains(member);
    }

    OptionalLong hashOf(int member) {
        Long hash = hashes.get(member);
        return hash == null ? OptionalLong.empty() : OptionalLong.of(hash);
    }

    /** Whether another member has the same hash as this one. */
    boolean isSeconded(int member) {
        return hashes.containsKey(member) && Collections.frequency(hashes.values(), hashes.get(member)) > 1;
    }

    OptionalLong majority(List<Integer> voters) {
        List<Long> all = hashesOf(voters);
        return all.stream()
                .filter(hash -> 2 * Collections.frequency(all, hash) > voters.size())
                .mapToLong(Long::longValue)
                .findFirst();
    }

    List<Long> distinctHashesOf(List<Integer> voters) {
        return hashesOf(voters).stream().distinct().toList();
    }

    private List<Long> hashesOf(List<Integer> voters) {
        return voters.stream().filter(hashes::containsKey).map(hashes::get).toList();
    }
}
