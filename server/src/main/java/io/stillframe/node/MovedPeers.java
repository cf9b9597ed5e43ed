package io.stillframe.node;

import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Roster;
import io.stillframe.node.Enrolment.Probe;
import io.stillframe.node.Enrolment.Standing;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Follows members to new addresses while there is no metadata leader to record those, as when all nodes return at once
 * on other machines, or when a voter that was taken to be replaced is back with its disk. A member's recorded address always comes first, so a copy of its directory gets nothing while the
 * original answers. It lives on the control loop.
 */
final class MovedPeers {
    private final Candidate self;
    private final Roster roster;
    private final Roll.Caller rolls;
    private final Set<Integer> checking = new HashSet<>();

    MovedPeers(Candidate self, Roster roster, Roll.Caller rolls) {
        this.self = self;
        this.roster = roster;
        this.rolls = rolls;
    }

    /** Takes an answer that a node of this cluster gave, while this one has no leader. */
    void hear(Standing standing) {
        Candidate found = standing.node();
        int id = standing.nodeId();
        Member member = roster.member(id);
        String dialled = roster.addressOf(id);
        if (member == null
                || roster.hasReached(standing.release() + 1)
                || member.state() == NodeStatus.State.REMOVED
                || !member.token().equals(found.token())
                || found.token().equals(self.token())
                || found.address().equals(dialled)
                || !checking.add(id)) {
            return;
        }
        String expected = Objects.requireNonNullElse(dialled, member.address());
        (expected.equals(found.address()) ? CompletableFuture.completedFuture(false) : isAt(member, expected))
                .thenCombine(isAt(member, found.address()), (stayed, arrived) -> !stayed && arrived)
                .thenAccept(moved -> {
                    if (moved && member.equals(roster.member(id))) {
                        roster.redirect(id, found.address());
                    }
                })
                .whenComplete((_, _) -> checking.remove(id));
    }

    /** Call it now and then. */
    void review() {
        for (int id : roster.redirected()) {
            Member member = roster.member(id);
            String detour = roster.addressOf(id);
            if (member != null && detour != null && checking.add(id)) {
                isAt(member, member.state().mayReturn() ? member.address() : detour)
                        .thenAccept(there -> {
                            // A replaced node is dialled only while it answers, and any other until it is back home.
                            if (there == member.state().mayReturn()) {
                                roster.endRedirection(id);
                            }
                        })
                        .whenComplete((_, _) -> checking.remove(id));
            }
        }
    }

    private CompletableFuture<Boolean> isAt(Member member, String address) {
        return rolls.ask(address, new Probe(self.address()))
                .thenApply(roll ->
                        roll.nodes().stream().anyMatch(node -> node.token().equals(member.token())));
    }
}
