package io.stillframe.range;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Membership;
import java.util.Collection;
import java.util.List;

/**
 * Keeps a restarted replica out of its group until the group has confirmed that this node's disk is not older than
 * they remember. A majority will do if the machine shows the disk to be current. Otherwise it takes every voter that
 * still exists, since any one of them may be the only other holder of a write. A peer that crashed may have forgotten,
 * so such a disk also stays in doubt until each of its logs has caught up.
 */
final class Vouching {
    private Vouching() {}

    /** Returns whether the replica may take part. */
    static boolean update(NodeContext node, Replica replica) {
        if (!replica.vouchedFor) {
            Membership members = replica.raft.members();
            replica.vouchedFor = node.diskInDoubt
                    ? awaited(node, replica).isEmpty()
                    : countVouching(node, members.voters()) >= members.majority();
        }
        return replica.vouchedFor;
    }

    /** Looks at every replica that still waits, and tells the node once none does. */
    static void updateAll(NodeContext node) {
        if (node.fullyVouchedFor && !node.diskInDoubt) {
            return;
        }
        boolean allVouchedFor = true;
        boolean allCaughtUp = true;
        for (Replica replica : node.replicas.all()) {
            allVouchedFor &= update(node, replica);
            allCaughtUp &= !replica.raft.isLogInDoubt();
        }
        node.fullyVouchedFor |= allVouchedFor;
        if (allVouchedFor && allCaughtUp) {
            node.diskInDoubt = false;
            node.config.listener().onVouchedFor();
        }
    }

    /** Stops a waiting replica from waiting for voters that have since been replaced. */
    static void onNewerDescriptor(Replica replica, RangeDescriptor newer) {
        RangeDescriptor known = replica.newerDescriptor == null ? replica.descriptor() : replica.newerDescriptor;
        if (!replica.vouchedFor && newer.id() == replica.id && newer.generation() > known.generation()) {
            replica.newerDescriptor = newer;
            newer.voters().forEach(replica::track);
        }
    }

    /** The voters whose word a replica on a disk in doubt still needs. */
    static List<Integer> awaited(NodeContext node, Replica replica) {
        Collection<Integer> voters =
                replica.newerDescriptor == null ? replica.raft.members().voters() : replica.newerDescriptor.voters();
        return voters.stream()
                .filter(voter -> voter != node.self && !node.lostNodes.contains(voter))
                .filter(voter -> !node.diskCheck.isFollowedBy(voter))
                .toList();
    }

    private static long countVouching(NodeContext node, Collection<Integer> voters) {
        return voters.stream()
                .filter(voter -> voter == node.self || node.diskCheck.isVouchedBy(voter))
                .count();
    }
}
