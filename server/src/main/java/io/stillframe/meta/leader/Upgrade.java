package io.stillframe.meta.leader;

import io.stillframe.environment.Release;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Member;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Notes, once and for all, which release every node runs at least. Until then nodes keep to the messages and log entries
 * that the release before it knows, so that a cluster can be upgraded one node at a time.
 */
final class Upgrade {
    static final String NUMBER = "release";

    private final Founding founding;
    private final Rows rows;
    private final Members members;

    Upgrade(Rows rows, Members members, Founding founding) {
        this.founding = founding;
        this.rows = rows;
        this.members = members;
    }

    /** The release that every node is known to have. */
    int reached() {
        return Math.max(founding.release(), (int) rows.number(NUMBER));
    }

    /** Whether every node that may return has now reported a release that is not yet noted. */
    boolean isDue() {
        return reached() < Release.CURRENT && reached() < lowestReported();
    }

    CompletableFuture<Void> note() {
        return rows.changes().set(NUMBER, lowestReported()).commit();
    }

    /** Names the running nodes that keep this release from being noted or, once there are none, those that are down. */
    List<String> warnings() {
        if (reached() >= Release.CURRENT) {
            return List.of();
        }
        List<Integer> behind = members.all().stream()
                .filter(member -> member.state().mayReturn())
                .map(Member::id)
                .filter(id -> members.figures(id).release() < Release.CURRENT)
                .toList();
        List<Integer> running = behind.stream()
                .filter(id -> members.figures(id).release() >= Release.V0_6_0)
                .toList();
        if (!running.isEmpty()) {
            return List.of("the upgrade waits for nodes " + running
                    + ", which still run the previous release; restart them on this version");
        }
        return behind.isEmpty() || behind.stream().anyMatch(members::isLive)
                ? List.of()
                : List.of("the upgrade waits for nodes " + behind
                        + ", which are down; start them on this version, or remove them");
    }

    private int lowestReported() {
        return members.all().stream()
                .filter(member -> member.state().mayReturn())
                .mapToInt(member -> members.figures(member.id()).release())
                .reduce(Release.CURRENT, Math::min);
    }

    /** Refuses a node that is new, or was left out of the upgrade as replaced, if it could not read what the others send. */
    void admit(int release) {
        if (release < Math.max(Release.V0_6_0, reached())) {
            throw new StillframeException(
                    ErrorCode.ERR, "the cluster runs a later version of Stillframe; upgrade this node before it joins");
        }
    }
}
