package io.stillframe.node;

import io.stillframe.meta.Member;
import io.stillframe.meta.Roster;
import io.stillframe.meta.Setting;
import io.stillframe.meta.agent.Agent;
import io.stillframe.range.health.HealthEvidence;
import io.stillframe.range.health.HealthExchange;
import io.stillframe.range.health.LeadJudge;
import io.stillframe.range.health.PeerHealth;
import io.stillframe.range.health.Ruling;
import io.stillframe.range.health.SymptomFigure;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.server.ClientReach;
import io.stillframe.runtime.Loop;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the node's figures to its {@link LeadJudge}, and carries out the ruling. It lives on the control loop. */
final class HealthWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HealthWatch.class);
    /** A node that was only frozen gets relayed connections too, for a moment. */
    private static final int REVIEWS_OF_CLIENTS = 6;

    private final Agent agent;
    private final Replicas replicas;
    private final ClientReach clients;

    private final HealthExchange exchange;
    private final LeadJudge judge;
    private final Pulse pulse;
    private final LinkProbes probes;
    private final OlderPeers olderPeers;
    private final Loop.Timer timer;
    private final int[] relayedPercents = new int[REVIEWS_OF_CLIENTS];
    private int nextReview;

    HealthWatch(Agent agent, Replicas replicas, Loop idleLoop, Supplier<RpcCaller> newCaller, ClientReach clients) {
        this.agent = agent;
        this.replicas = replicas;
        this.clients = clients;

        exchange = replicas.ranges().healthExchange();
        judge = new LeadJudge(agent.nodeId());
        pulse = new Pulse(idleLoop);
        probes = new LinkProbes(agent, newCaller);
        olderPeers = new OlderPeers(agent, pulse, judge::brokenLinks);
        agent.reportWarnings(() -> explain(judge.ruling()));
        timer = agent.loop().repeat(LeadJudge.PERIOD, this::review);
    }

    @Override
    public void close() {
        timer.cancel();
        pulse.close();
    }

    private void review() {
        List<PeerHealth> peers = olderPeers.withCpuDelays(exchange.survey());
        replicas.links().countPackets(exchange::onPackets);
        probes.review(peers.stream().map(PeerHealth::node).toList(), replicas.links()::takeStalled);
        Ruling before = judge.ruling();
        judge.review(gather(peers), agent.loop().nanoTime());
        exchange.publish(judge.report());
        Ruling ruling = judge.ruling();
        if (ruling.grade() != before.grade() || ruling.reluctance() != before.reluctance()) {
            replicas.ranges().follow(ruling);
            agent.follow(ruling);
        }
        if (ruling.reasons().size() > before.reasons().size()) {
            LOG.warn("This node {}", explain(ruling).getFirst());
        } else if (ruling.reasons().isEmpty() && !before.reasons().isEmpty()) {
            LOG.info("This node is no longer worse off than its peers");
        }
    }

    private static List<String> explain(Ruling ruling) {
        return ruling.reasons().isEmpty()
                ? List.of()
                : List.of("gives its leases away, since it " + String.join(", and ", ruling.reasons()));
    }

    private HealthEvidence gather(List<PeerHealth> peers) {
        relayedPercents[nextReview] = clients.relayedPercent();
        nextReview = (nextReview + 1) % REVIEWS_OF_CLIENTS;
        int[] relayed = Arrays.stream(relayedPercents).sorted().toArray();
        Set<String> leadZones = agent.settings().get(Setting.LEAD_ZONES);
        List<Member> leading = leadZones.isEmpty() ? List.of() : membersIn(leadZones);
        Member own = leading.stream()
                .filter(member -> member.id() == agent.nodeId())
                .findAny()
                .orElse(null);
        // A restored cluster may have inherited the names of zones that it does not have.
        HealthEvidence.Zone unnamed = leading.isEmpty() ? HealthEvidence.Zone.UNSET : HealthEvidence.Zone.FOLLOWS;
        return new HealthEvidence(
                replicas.ranges().rangeMates(),
                peers,
                probes.losingLargePackets(),
                olderPeers.askedThroughOthers(),
                pulse.delay(),
                new SymptomFigure(relayed[0], relayed[REVIEWS_OF_CLIENTS - 1]),
                own == null ? unnamed : HealthEvidence.Zone.LEADS,
                leading.stream()
                        .filter(member -> own != null
                                && member.id() != own.id()
                                && member.zone().equals(own.zone()))
                        .map(Member::id)
                        .collect(Collectors.toSet()));
    }

    private List<Member> membersIn(Set<String> zones) {
        Roster roster = replicas.roster();
        return roster.nodes().stream()
                .flatMap(node -> Stream.ofNullable(roster.member(node)))
                .filter(member -> zones.contains(member.zone()))
                .toList();
    }
}
