package io.stillframe.meta.leader;

import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.function.Supplier;

/** The operator's commands on nodes, and the cluster's health. */
final class NodeCommands {
    private final Directory directory;
    private final Members members;
    private final Supplier<Settings> settings;

    /** How many ranges are short of live voters, and how many of those have no majority. */
    record Shortfall(int underReplicated, int unavailable) {}

    NodeCommands(Directory directory, Members members, Supplier<Settings> settings) {
        this.directory = directory;
        this.members = members;
        this.settings = settings;
    }

    /** A replaced node is listed until its replicas have been rebuilt. */
    List<NodeStatus> list() {
        return members.all().stream()
                .map(this::describe)
                .filter(node ->
                        node.state().mayReturn() || (node.state() == NodeStatus.State.REPLACED && node.replicas() > 0))
                .toList();
    }

    NodeStatus drain(int id, boolean undo) {
        Member member = members.get(id);
        if (!member.state().mayReturn()) {
            throw refusal("node %d has been %s".formatted(id, member.state()));
        }
        int factor = settings.get().get(Setting.REPLICATION_FACTOR);
        long others = members.all().stream()
                .filter(other -> other.id() != id && other.state() == NodeStatus.State.ACTIVE)
                .count();
        if (!undo && others < factor) {
            throw refusal("only %d other nodes would be left for %d replicas of each range; add a node first"
                    .formatted(others, factor));
        }
        members.setState(id, undo ? NodeStatus.State.ACTIVE : NodeStatus.State.DRAINING);
        return describe(members.get(id));
    }

    void remove(int id) {
        if (members.get(id).state() == NodeStatus.State.REMOVED) {
            return;
        }
        SortedSet<Long> held = directory.holdings(id).rangeIds();
        if (members.isLive(id) && !held.isEmpty()) {
            throw refusal("node %d is live and holds %d replicas; run `stillframe node drain %d` first"
                    .formatted(id, held.size(), id));
        }
        BitSet liveNodes = members.live();
        for (long rangeId : held) {
            DirectoryEntry state = Objects.requireNonNull(directory.get(rangeId));
            if (2 * countIn(liveNodes, state.voters()) <= state.voters().size()) {
                throw refusal("range %d has no majority without node %d; bring back its nodes %s first"
                        .formatted(rangeId, id, state.voters()));
            }
        }
        members.setState(id, NodeStatus.State.REMOVED);
    }

    /** Only a range with a voter that is down can be unavailable, but any can have too few voters. */
    Shortfall shortfall() {
        int factor = settings.get().get(Setting.REPLICATION_FACTOR);
        BitSet liveNodes = members.live();
        int underReplicated = 0;
        int unavailable = 0;
        for (DirectoryEntry state : directory.from(Key.EMPTY)) {
            int live = countIn(liveNodes, state.voters());
            // A dead voter that has a successor still raises the majority, until it is removed.
            int spare = live - (state.voters().size() / 2 + 1);
            underReplicated += live < factor || spare < factor / 2 ? 1 : 0;
            unavailable += 2 * live <= state.voters().size() ? 1 : 0;
        }
        return new Shortfall(underReplicated, unavailable);
    }

    /** What the live nodes say of themselves, such as that a certificate is about to expire. */
    List<String> reportedWarnings() {
        return list().stream()
                .filter(NodeStatus::live)
                .flatMap(node ->
                        members.figures(node.id()).warnings().stream().map(own -> "node " + node.id() + " " + own))
                .toList();
    }

    static List<String> warnings(List<NodeStatus> nodes) {
        List<String> warnings = new ArrayList<>();
        for (NodeStatus node : nodes) {
            if (!node.live()) {
                warnings.add(
                        "node %d at %s is down, with %d replicas".formatted(node.id(), node.addr(), node.replicas()));
            } else if (node.disk().nearlyFull()) {
                warnings.add("node %d has only %d MiB of disk left"
                        .formatted(node.id(), node.disk().freeBytes() >> 20));
            }
        }
        return warnings;
    }

    private static int countIn(BitSet nodes, List<Integer> voters) {
        int count = 0;
        for (int voter : voters) {
            count += nodes.get(voter) ? 1 : 0;
        }
        return count;
    }

    private NodeStatus describe(Member member) {
        int id = member.id();
        Internal.NodeFigures figures = members.figures(id);
        return new NodeStatus(
                id,
                member.address(),
                member.zone(),
                members.isLive(id),
                member.state(),
                directory.holdings(id).rangeIds().size(),
                directory.holdings(id).leases(),
                figures.requestsPerSecond(),
                figures.writeP99Micros(),
                figures.collectedVersions(),
                figures.exports(),
                figures.disk());
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
