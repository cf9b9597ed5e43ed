package io.stillframe.meta.leader;

import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The operator's commands on nodes, and the cluster's health. */
final class NodeCommands {
    private final Directory directory;
    private final Members members;
    private final Fitness fitness;
    private final AskedReplicas asked;
    private final Supplier<Settings> settings;

    /** How many ranges are short of voters that count, and how many of those have no majority or are yet to be heard of. */
    record Shortfall(int underReplicated, int unavailable, int unknown) {}

    NodeCommands(
            Directory directory, Members members, Fitness fitness, AskedReplicas asked, Supplier<Settings> settings) {
        this.fitness = fitness;
        this.asked = asked;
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
        if (!undo && member.state() == NodeStatus.State.ACTIVE) {
            // A node that holds nothing yet may be the one that ranges are waiting for.
            SortedSet<Long> held = directory.holdings(id).rangeIds();
            requireOthers(id, other -> !held.isEmpty() || members.isLive(other));
            held.forEach(rangeId -> requireSuccessor(id, rangeId));
        }
        members.setState(id, undo ? NodeStatus.State.ACTIVE : NodeStatus.State.DRAINING);
        return describe(members.get(id));
    }

    /** The range's other members keep their places even if they are down. Only a node that is fit can take a new one. */
    private void requireSuccessor(int id, long rangeId) {
        List<Integer> holders =
                Objects.requireNonNull(directory.get(rangeId)).range().members();
        requireOthers(id, other -> holders.contains(other) || fitness.isFit(other));
    }

    private void requireOthers(int id, IntPredicate counts) {
        int factor = settings.get().get(Setting.REPLICATION_FACTOR);
        long others = members.all().stream()
                .filter(other -> other.id() != id && takesReplicas(other))
                .filter(other -> counts.test(other.id()))
                .count();
        if (others < factor) {
            throw refusal(
                    "only %d other nodes would be left for %d replicas of each range; add a node first, or mend those that `stillframe status` warns of"
                            .formatted(others, factor));
        }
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
        if (fitness.leaderlessGaps() > 0) {
            throw refusal(
                    "a range that was split off has no leader yet, and may need node %d; bring back the nodes that are down first"
                            .formatted(id));
        }
        for (long rangeId : held) {
            DirectoryEntry state = Objects.requireNonNull(directory.get(rangeId));
            List<Integer> counted = fitness.counted(state);
            if (2 * counted.size() <= state.voters().size()) {
                throw refusal(
                        "range %d has no majority without node %d: of its nodes %s, only %s are known to keep up; bring back the others first"
                                .formatted(rangeId, id, state.voters(), counted));
            }
        }
        // The directory does not list the keys that a node has kept of replicas which it has given up.
        if (members.isLive(id)
                && fitness.census().stream()
                        .anyMatch(group ->
                                group.holdsKeys() && group.availability() == Fitness.Availability.UNAVAILABLE)) {
            throw refusal(
                    "a range has no majority, and node %d may have the last copy of its keys; bring its nodes back or run `stillframe range repair` first"
                            .formatted(id));
        }
        members.setState(id, NodeStatus.State.REMOVED);
    }

    /** A mistyped name would otherwise put all leases on the other zones that are named. */
    void requireZones(Set<String> named) {
        Set<String> zones = list().stream()
                .map(NodeStatus::zone)
                .filter(zone -> !zone.isEmpty())
                .collect(Collectors.toCollection(() -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER)));
        for (String zone : named) {
            if (!zones.contains(zone)) {
                throw refusal("no node is in zone '%s'; the zones are %s. An empty value lets the cluster choose"
                        .formatted(zone, zones));
            }
        }
    }

    /** The metadata group counts as a range here, though never as one more than there are. So does an unreported half of a split. */
    Shortfall shortfall(int factor) {
        int underReplicated = directory.gaps().size();
        boolean newsIsOwed = members.all().stream().anyMatch(member -> fitness.owesNews(member.id()));
        int unavailable = newsIsOwed ? 0 : fitness.leaderlessGaps();
        int unknown = 0;
        for (Fitness.Group group : fitness.census()) {
            underReplicated += isShort(group, factor) ? group.ranges() : 0;
            if (group.holdsKeys()) {
                unavailable += group.availability() == Fitness.Availability.UNAVAILABLE ? group.ranges() : 0;
                unknown += group.availability() == Fitness.Availability.UNKNOWN ? group.ranges() : 0;
            }
        }
        return new Shortfall(
                Math.min(underReplicated, directory.size()), Math.min(unavailable, directory.size()), unknown);
    }

    Internal.Redundancy redundancy(int askerId) {
        int factor = settings.get().get(Setting.REPLICATION_FACTOR);
        List<Fitness.Group> all = fitness.census();
        boolean sound = directory.gaps().isEmpty() && all.stream().allMatch(group -> 2 * group.counted() > factor);
        return new Internal.Redundancy(
                all.stream().anyMatch(group -> cannotDoWithout(askerId, group.voters(), factor)), sound);
    }

    /** A node that is down, but not yet dead, may come back to keep its replica or to take one. */
    private boolean cannotDoWithout(int id, List<Integer> voters, int factor) {
        long others = members.all().stream()
                .filter(other -> other.id() != id && takesReplicas(other))
                .filter(other -> voters.contains(other.id())
                        || !members.figures(other.id()).disk().nearlyFull())
                .limit(factor)
                .count();
        return others < factor && !voters.contains(id) && takesReplicas(members.get(id));
    }

    private boolean isShort(Fitness.Group group, int factor) {
        int counted = group.counted();
        // A dead voter that has a successor still raises the majority, until it is removed.
        int spare = counted - (group.voters().size() / 2 + 1);
        return counted < factor || spare < factor / 2;
    }

    /** Names the way out for ranges that have no majority. A repair can lose writes, so it comes last. */
    List<String> remedy(Shortfall shortfall) {
        List<String> down = members.all().stream()
                .filter(member -> !members.isLive(member.id())
                        && (member.state().mayReturn()
                                || !directory.holdings(member.id()).rangeIds().isEmpty()))
                .map(member -> String.valueOf(member.id()))
                .toList();
        if (shortfall.unavailable() == 0 || down.isEmpty()) {
            return List.of();
        }
        String repair = "`stillframe range repair --lost %s`, which can lose writes".formatted(String.join(",", down));
        String steps = mayOnlyWait()
                ? down.stream().map("`stillframe node lost %s`"::formatted).collect(Collectors.joining(" and "))
                        + ", which ends the wait of rebooted nodes. Only if that does not help, run " + repair
                : repair;
        return List.of(
                "%d ranges have no majority, and backups wait for them; start the nodes that are down or, if those are gone for good, run %s"
                        .formatted(shortfall.unavailable(), steps));
    }

    /** Whether some range takes no writes though most of its voters run, as when one of them has rebooted. */
    private boolean mayOnlyWait() {
        return fitness.leaderlessGaps() > 0
                || fitness.census().stream()
                        .filter(group -> group.availability() == Fitness.Availability.UNAVAILABLE)
                        .anyMatch(group -> 2
                                        * group.voters().stream()
                                                .filter(members::isLive)
                                                .count()
                                > group.voters().size());
    }

    /** What the live nodes say of themselves, such as that a certificate is about to expire. */
    List<String> reportedWarnings() {
        return list().stream()
                .filter(NodeStatus::live)
                .flatMap(node ->
                        members.figures(node.id()).warnings().stream().map(own -> "node " + node.id() + " " + own))
                .toList();
    }

    List<String> warnings(List<NodeStatus> nodes) {
        List<String> warnings = new ArrayList<>();
        for (NodeStatus node : nodes) {
            if (!node.live()) {
                warnings.add(
                        "node %d at %s is down, with %d replicas".formatted(node.id(), node.addr(), node.replicas()));
            } else if (node.disk().nearlyFull()) {
                warnings.add("node %d has only %d MiB of disk left"
                        .formatted(node.id(), node.disk().freeBytes() >> 20));
            } else if (fitness.isOutOfStep(node.id()) && fitness.isHalting(node.id())) {
                warnings.add("node %d at %s is about to stop or to set its data aside, so its %d replicas do not count"
                        .formatted(node.id(), node.addr(), node.replicas()));
            } else if (fitness.isOutOfStep(node.id())) {
                warnings.add(
                        "node %d at %s runs, but none of its %d replicas keeps up; unless it is catching up, check its disk, and that its peers can call it"
                                .formatted(node.id(), node.addr(), node.replicas()));
            }
        }
        warnings.addAll(drainsThatLeaveTooFew());
        warnings.addAll(factorThatNeedsMoreNodes());
        warnings.addAll(drainsThatWait(nodes));
        return warnings;
    }

    /** A range keeps its spread over zones, so a drain waits if the only other nodes of its zone are away. */
    private List<String> drainsThatWait(List<NodeStatus> nodes) {
        List<String> warnings = new ArrayList<>();
        for (NodeStatus node : nodes) {
            if (node.state() == NodeStatus.State.DRAINING
                    && node.replicas() > 0
                    && !node.zone().isEmpty()) {
                List<Integer> heirs = members.all().stream()
                        .filter(other -> takesReplicas(other) && other.zone().equals(node.zone()))
                        .map(Member::id)
                        .toList();
                if (!heirs.isEmpty() && heirs.stream().noneMatch(members::isLive)) {
                    warnings.add(
                            "the drain of node %d may wait for nodes %s of its zone, which are down; start one, or wait for replication.dead-after"
                                    .formatted(node.id(), heirs));
                }
            }
        }
        return warnings;
    }

    /** A cluster may begin too small for the default. */
    private List<String> factorThatNeedsMoreNodes() {
        int factor = settings.get().get(Setting.REPLICATION_FACTOR);
        int nodes = members.all().size();
        return factor > Math.max(nodes, Settings.DEFAULTS.get(Setting.REPLICATION_FACTOR))
                ? List.of("replication.factor is %d, but there are only %d nodes; add nodes, or lower it"
                        .formatted(factor, nodes))
                : List.of();
    }

    /** Nodes can die or be removed after a drain was accepted. */
    private List<String> drainsThatLeaveTooFew() {
        int factor = settings.get().get(Setting.REPLICATION_FACTOR);
        long left = members.all().stream().filter(NodeCommands::takesReplicas).count();
        return members.all().stream()
                .filter(member -> left < factor && member.state() == NodeStatus.State.DRAINING && !member.dead())
                .map(member ->
                        "node %d is draining, which leaves only %d nodes for %d replicas of each range; add a node, or run `stillframe node drain %d --undo`"
                                .formatted(member.id(), left, factor, member.id()))
                .toList();
    }

    private static boolean takesReplicas(Member member) {
        return member.state() == NodeStatus.State.ACTIVE && !member.dead();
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
                member.state() == NodeStatus.State.DRAINING
                        ? asked.heldOrComing(id)
                        : directory.holdings(id).rangeIds().size(),
                directory.holdings(id).leases(),
                figures.requestsPerSecond(),
                figures.writeP99Micros(),
                figures.collectedVersions(),
                figures.exports(),
                figures.disk(),
                figures.version());
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.ERR, reason);
    }
}
