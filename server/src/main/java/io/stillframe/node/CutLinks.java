package io.stillframe.node;

import io.stillframe.meta.agent.Agent;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.range.olddisk.Absences;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds peers that are well, and yet cannot reach this node. Their clients could not use what it leads, so it refuses
 * leases meanwhile, as it would before a stop. The peer does the same, and the leases go to nodes that both reach.
 *
 * <p>Neither does so if one of the two misses over a third of its peers. One node's trouble, or a zone's, would
 * otherwise pile all leases on the few nodes that are left.
 */
final class CutLinks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CutLinks.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** A shorter cut is over before the clients' retries are. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** Outlasts a few questions to go-betweens that cannot reach the peer either. */
    private static final long EVIDENCE_NANOS = Duration.ofSeconds(8).toNanos();

    /** Any other node passes it on to the one that it names. */
    record AskMissedPeers(int node) implements Call<MissedPeers> {}

    /** It is empty if the node misses too many. */
    record MissedPeers(List<Integer> nodes) {}

    private final Agent agent;
    private final Loop loop;
    private final Supplier<CompletableFuture<Absences>> absences;
    private final Loop.Timer timer;
    private final Map<Integer, Long> missedSinceNanos = new TreeMap<>();
    private final Map<Integer, Long> seenWellAtNanos = new TreeMap<>();
    private Set<Integer> cut = Set.of();
    private int turn;

    CutLinks(Agent agent, Supplier<CompletableFuture<Absences>> absences) {
        this.agent = agent;
        this.loop = agent.loop();
        this.absences = () -> Futures.on(loop, absences.get());
        agent.handle(AskMissedPeers.class, Role.NODE, this::answer);
        agent.reportWarnings(() -> cut.stream()
                .map(peer -> "cannot reach node " + peer + ", which others can, and gives its leases away meanwhile")
                .toList());
        timer = loop.repeat(PERIOD, () -> this.absences.get().thenAccept(this::review));
    }

    @Override
    public void close() {
        timer.cancel();
    }

    private CompletableFuture<MissedPeers> answer(AskMissedPeers call) {
        return call.node() == agent.nodeId()
                ? absences.get().thenApply(own -> new MissedPeers(missedForAWhile(own)))
                : agent.call(call.node(), call, TIMEOUT);
    }

    /** A node that has just woken reaches one peer before the next, and that is no cut. */
    private List<Integer> missedForAWhile(Absences own) {
        long nowNanos = loop.nanoTime();
        return missedIfFew(own).stream()
                .filter(peer -> nowNanos - missedSinceNanos.getOrDefault(peer, nowNanos) >= PERIOD.toNanos())
                .toList();
    }

    private void review(Absences own) {
        long nowNanos = loop.nanoTime();
        List<Integer> missed = missedIfFew(own);
        missedSinceNanos.keySet().retainAll(missed);
        seenWellAtNanos.keySet().retainAll(missed);
        seenWellAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > EVIDENCE_NANOS);
        for (int peer : missed) {
            if (nowNanos - missedSinceNanos.computeIfAbsent(peer, _ -> nowNanos) >= PATIENCE_NANOS) {
                askAbout(peer, reached(own));
            }
        }
        turn++;
        act();
    }

    private void askAbout(int peer, List<Integer> goBetweens) {
        int through = goBetweens.get(Math.floorMod(turn, goBetweens.size()));
        agent.call(through, new AskMissedPeers(peer), TIMEOUT).thenAccept(its -> {
            if (its.nodes().contains(agent.nodeId()) && missedSinceNanos.containsKey(peer)) {
                seenWellAtNanos.put(peer, loop.nanoTime());
                act();
            }
        });
    }

    private void act() {
        if (!cut.equals(seenWellAtNanos.keySet())) {
            cut = new TreeSet<>(seenWellAtNanos.keySet());
            LOG.info("The peers that only others can reach are now {}", cut);
            agent.setCutFromAPeer(!cut.isEmpty());
        }
    }

    private static List<Integer> missedIfFew(Absences absences) {
        int others = reached(absences).size();
        int missed = absences.silent().size();
        return 2 * missed <= others + 1 ? absences.silent() : List.of();
    }

    private static List<Integer> reached(Absences absences) {
        return absences.heard().stream()
                .filter(node -> !absences.silent().contains(node))
                .toList();
    }
}
