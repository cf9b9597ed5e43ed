package io.stillframe.range;

import io.stillframe.raft.Membership;

/**
 * Keeps a restarted replica out of its group until enough of the group has confirmed that this node's disk is not
 * older than they remember: a majority, or everyone if the data directory is a copy. A peer that crashed may have
 * forgotten, so a copy also stays in doubt until each of its logs has caught up.
 */
final class Vouching {
    private Vouching() {}

    /** Returns whether the replica may take part. */
    static boolean update(NodeContext node, Replica replica) {
        if (!replica.vouchedFor) {
            Membership members = replica.raft.members();
            long vouching = members.voters().stream()
                    .filter(voter -> voter == node.self || node.liveness.isVouchedBy(voter))
                    .count();
            int needed = node.diskInDoubt ? members.voters().size() : members.majority();
            replica.vouchedFor = vouching >= needed;
        }
        return replica.vouchedFor;
    }

    /** Looks at every replica that still waits, and tells the node once none does. */
    static void updateAll(NodeContext node) {
        if (node.fullyVouchedFor) {
            return;
        }
        boolean all = true;
        for (Replica replica : node.replicas.all()) {
            all &= update(node, replica) && !replica.raft.isLogInDoubt();
        }
        if (all) {
            node.fullyVouchedFor = true;
            node.diskInDoubt = false;
            node.config.listener().onVouchedFor();
        }
    }
}
