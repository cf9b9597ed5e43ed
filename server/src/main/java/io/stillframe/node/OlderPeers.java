package io.stillframe.node;

import io.stillframe.environment.Feature;
import io.stillframe.meta.agent.Agent;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.range.health.PeerHealth;
import io.stillframe.range.health.Symptom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Nodes of 0.7.1 read no health reports, and ask by calls. This answers them, so that a bad one still gives its leases away
 * during an upgrade, and asks them for the one figure that they have. It lives on the control loop.
 */
final class OlderPeers {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** Outlasts a few questions to go-betweens that cannot reach this node either. */
    private static final long QUESTION_NANOS = Duration.ofSeconds(4).toNanos();

    record AskShortage() implements Call<Shortage> {}

    record Shortage(long delayNanos, boolean refusesLeases) {}

    /** Any other node passes it on to the one that it names. */
    record AskMissedPeers(int node, @Nullable Integer asker) implements Call<MissedPeers> {}

    record MissedPeers(List<Integer> nodes) {}

    private final Agent agent;
    private final Pulse pulse;
    private final Map<Integer, Long> cpuDelayMicros = new TreeMap<>();
    private final Set<Integer> asking = new TreeSet<>();
    private final Map<Integer, Long> askedNanos = new TreeMap<>();

    /** {@code brokenLinks} gives the peers for whose sake this node gives its leases away. */
    OlderPeers(Agent agent, Pulse pulse, Supplier<List<Integer>> brokenLinks) {
        this.agent = agent;
        this.pulse = pulse;
        agent.handle(
                AskShortage.class,
                Role.NODE,
                _ -> CompletableFuture.completedFuture(
                        new Shortage(1_000 * pulse.delay().worst(), agent.refusesLeases())));
        agent.handle(AskMissedPeers.class, Role.NODE, call -> {
            if (call.node() != agent.nodeId()) {
                return agent.call(call.node(), call, TIMEOUT);
            }
            if (call.asker() != null) {
                askedNanos.put(call.asker(), agent.loop().nanoTime());
            }
            return CompletableFuture.completedFuture(new MissedPeers(brokenLinks.get()));
        });
    }

    /** While this node may be short of CPU, a peer without a report is taken to be so too, until it has answered. */
    List<PeerHealth> withCpuDelays(List<PeerHealth> peers) {
        long ownMicros = pulse.delay().worst();
        if (agent.has(Feature.LEAD_ZONES) || !Symptom.SHORT_OF_CPU.isNoticeable(ownMicros)) {
            cpuDelayMicros.clear();
            return peers;
        }
        peers.stream()
                .filter(peer -> peer.report() == null)
                .map(PeerHealth::node)
                .filter(asking::add)
                .forEach(this::ask);
        return peers.stream()
                .map(peer -> peer.report() == null
                        ? peer.withCpuDelay(cpuDelayMicros.getOrDefault(peer.node(), ownMicros))
                        : peer)
                .toList();
    }

    private void ask(int peer) {
        agent.call(peer, new AskShortage(), TIMEOUT)
                .thenAccept(its -> cpuDelayMicros.put(peer, its.delayNanos() / 1_000))
                .whenComplete((_, _) -> asking.remove(peer));
    }

    /** Those that miss this node, and have reached it through another. */
    Set<Integer> askedThroughOthers() {
        askedNanos.values().removeIf(nanos -> agent.loop().nanoTime() - nanos > QUESTION_NANOS);
        return askedNanos.keySet();
    }
}
