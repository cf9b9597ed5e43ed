package io.stillframe.meta;

import java.util.List;

/**
 * What a node keeps on disk, so that it can find its peers and serve while the metadata group is down.
 *
 * @param release the cluster's step of {@code Release}
 */
public record ClusterView(Settings settings, List<Member> members, List<Integer> metaVoters, int release) {
    public long membersVersion() {
        return members.stream().mapToLong(Member::version).max().orElse(0);
    }
}
