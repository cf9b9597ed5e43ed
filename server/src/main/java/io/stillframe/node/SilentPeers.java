package io.stillframe.node;

import io.stillframe.meta.Member;
import io.stillframe.meta.PeerWait;
import io.stillframe.meta.Roster;
import io.stillframe.meta.agent.Agent;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.range.olddisk.Absences;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.range.olddisk.PeerNews;
import io.stillframe.range.olddisk.Sighting;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks into silent peers. One may never have heard of this node, and is told of it. One may have lost its data for
 * good, and then the replicas stop waiting for its word. One may be sending its heartbeats to a copy of this node's disk,
 * and then this process must go. None of it needs a metadata leader, since that group may be among those that wait.
 */
final class SilentPeers {
    private static final Logger LOG = LoggerFactory.getLogger(SilentPeers.class);

    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** By now a replica that could do without its missing peers has been let in. */
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    /** Unlike a heartbeat, a call is answered to the process that made it, wherever its node's address leads. */
    record AskSighting(int node, long incarnation) implements Call<Sighting> {}

    private final NodeConfig config;
    private final Loop loop;
    private final RpcCaller caller;
    private final Replicas replicas;
    private final Agent agent;
    private final Set<Integer> declaredLost = new TreeSet<>();
    private volatile List<Integer> longAwaited = List.of();
    private long unhinderedNanos;
    private boolean closed;

    SilentPeers(NodeConfig config, Loop loop, RpcCaller caller, Replicas replicas, Agent agent) {
        this.config = config;
        this.loop = loop;
        this.caller = caller;
        this.replicas = replicas;
        this.agent = agent;
        unhinderedNanos = loop.nanoTime();
        agent.handle(
                AskSighting.class, Role.NODE, call -> replicas.ranges().sightingOf(call.node(), call.incarnation()));
        look();
    }

    void close() {
        closed = true;
    }

    /** The silent peers that only their return, or an operator, can stop the replicas waiting for. Any thread. */
    List<Integer> longAwaited() {
        return longAwaited;
    }

    /** The word holds until the node is heard from, or this one restarts. */
    void onDeclaredLost(int node) {
        declaredLost.add(node);
    }

    private void look() {
        if (!closed) {
            replicas.ranges()
                    .absences()
                    .thenComposeAsync(absences -> findLost(absences).thenApply(lost -> news(absences, lost)), loop)
                    .thenAccept(replicas.ranges()::hear)
                    .whenComplete((_, _) -> loop.schedule(PAUSE, this::look));
        }
    }

    private CompletableFuture<Set<Integer>> findLost(Absences absences) {
        // Giving up an accuser would let in the very replicas that it has shown to be old.
        noteWait(absences.awaited().stream()
                .filter(node ->
                        absences.silent().contains(node) && !absences.accusers().contains(node))
                .toList());
        agent.explainSilence(absences.silent(), absences.heard());
        absences.silent().forEach(this::askAboutTwin);
        declaredLost.removeIf(
                node -> absences.heard().contains(node) && !absences.silent().contains(node));
        Set<Integer> lost = new TreeSet<>(declaredLost);
        lost.addAll(config.lostNodes());
        lost.retainAll(absences.silent());
        // A copy may well be a second lost disk, and then the range is better left down than served with a gap.
        if (replicas.diskAge() == DiskAge.COPIED && !absences.awaited().isEmpty()) {
            return CompletableFuture.completedFuture(lost);
        }
        return CompletableFuture.allOf(absences.silent().stream()
                        .map(node -> isLost(node).thenAccept(isLost -> addIf(isLost, node, lost)))
                        .toArray(CompletableFuture[]::new))
                .handle((_, _) -> lost);
    }

    private void askAboutTwin(int peer) {
        agent.call(peer, new AskSighting(agent.nodeId(), replicas.ranges().incarnation()), PROBE_TIMEOUT)
                .thenAccept(replicas.ranges()::hear);
    }

    private PeerNews news(Absences absences, Set<Integer> lost) {
        Roster roster = replicas.roster();
        Map<Integer, String> zones = new TreeMap<>();
        roster.nodes().stream()
                .flatMap(node -> Stream.ofNullable(roster.member(node)))
                .filter(member -> !member.zone().isEmpty())
                .forEach(member -> zones.put(member.id(), member.zone()));
        Set<Integer> zoneMates =
                roster.nodes().stream().filter(this::sharesZone).collect(Collectors.toSet());
        List<Integer> helpers = absences.silent().isEmpty() ? List.of() : helpers(absences, zones, zoneMates);
        return new PeerNews(lost, helpers, zoneMates, zones);
    }

    /** Nodes of different zones, and this one's last. Each node turns to those after it, so that none is everybody's helper. */
    private List<Integer> helpers(Absences absences, Map<Integer, String> zones, Set<Integer> zoneMates) {
        int self = replicas.identity().nodeId();
        List<Integer> candidates = replicas.roster().nodes().stream()
                .filter(node -> node != self && !absences.silent().contains(node))
                .sorted(Comparator.<Integer, Boolean>comparing(zoneMates::contains)
                        .thenComparing(node -> node < self))
                .toList();
        Set<String> taken = new HashSet<>();
        List<Integer> helpers = new ArrayList<>();
        for (int node : candidates) {
            String zone = zones.get(node);
            if (helpers.size() < Vouching.WITNESSES_MIN && (zone == null || taken.add(zone))) {
                helpers.add(node);
            }
        }
        return helpers;
    }

    private boolean sharesZone(int node) {
        Member member = replicas.roster().member(node);
        return member != null && !config.zone().isEmpty() && member.zone().equals(config.zone());
    }

    /** A node is lost once it has been removed or replaced, or when a node with a new disk answers in its place. */
    private CompletableFuture<Boolean> isLost(int node) {
        Member member = replicas.roster().member(node);
        if (member == null || !member.state().mayReturn()) {
            return CompletableFuture.completedFuture(member != null);
        }
        return caller.call(node, member.address(), new Enrolment.Probe(config.address()), PROBE_TIMEOUT)
                .thenApply(standing -> !isElsewhere(member, standing.node())
                        && replicas.roster()
                                .isReplacedBy(member, standing.node().token()));
    }

    /** A name's stale record may lead to a new node that has only inherited the IP address. */
    private static boolean isElsewhere(Member member, Candidate answering) {
        return !answering.address().equals(member.address());
    }

    private static void addIf(boolean isLost, int node, Set<Integer> lost) {
        if (isLost) {
            lost.add(node);
        }
    }

    private void noteWait(List<Integer> awaited) {
        if (awaited.isEmpty()) {
            unhinderedNanos = loop.nanoTime();
        }
        List<Integer> overdue = loop.nanoTime() - unhinderedNanos > PATIENCE.toNanos() ? awaited : List.of();
        if (!overdue.isEmpty() && !overdue.equals(longAwaited)) {
            LOG.warn("Some replicas of this node are waiting for {}", PeerWait.describe(overdue));
        }
        longAwaited = overdue;
    }
}
