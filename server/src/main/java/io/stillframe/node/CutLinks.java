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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds peers that are well, and yet cannot reach this node. Their clients could not use what it leads, so it refuses
 * leases meanwhile, as it would before a stop. The peer does the same, and the leases go to nodes that both reach.
 *
 * <p>Neither does so if one of the two misses over a third of its peers. One node's trouble, or a zone's, would
 * otherwise pile all leases on the few nodes that are left. Peers that no go-between reaches either do not count.
 */
final class CutLinks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CutLinks.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** A shorter cut is over before the clients' retries are. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** Outlasts a few questions to go-betweens that cannot reach the peer either. */
    private static final long EVIDENCE_NANOS = Duration.ofSeconds(8).toNanos();

    /** Any other node passes it on to the one that it names.  */
    record AskMissedPeers(int node, @Nullable Integer asker) implements Call<MissedPeers> {}

    /** It is empty if the node misses too many. */
    record MissedPeers(List<Integer> nodes) {}

    /** What is known of a peer that this node does not hear. */
    private static final class Missed {
        long sinceNanos;

        /** It stays with a go-between that reaches the peer. */
        int turn;

        int failuresInARow;
        boolean asking;

        Missed(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    private final Agent agent;
    private final Handicaps handicaps;
    private final Loop loop;
    private final Supplier<CompletableFuture<Absences>> absences;
    private final Loop.Timer timer;
    private final Map<Integer, Missed> missed = new TreeMap<>();

    /** A node that is to get a replica learns only from these questions that the leaseholder is its peer. */
    private final Map<Integer, Long> askedByAtNanos = new TreeMap<>();

    private final Map<Integer, Long> seenWellAtNanos = new TreeMap<>();
    private Set<Integer> cut = Set.of();

    CutLinks(Agent agent, Handicaps handicaps, Supplier<CompletableFuture<Absences>> absences) {
        this.agent = agent;
        this.handicaps = handicaps;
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
        if (call.node() != agent.nodeId()) {
            return agent.call(call.node(), call, TIMEOUT);
        }
        if (call.asker() != null) {
            askedByAtNanos.put(call.asker(), loop.nanoTime());
        }
        return absences.get().thenApply(own -> new MissedPeers(missesFew(own) ? missedForAWhile(own) : List.of()));
    }

    /** A node that has just woken reaches one peer before the next, and that is no cut. */
    private List<Integer> missedForAWhile(Absences own) {
        return unheard(own).stream()
                .filter(peer ->
                        missed.containsKey(peer) && loop.nanoTime() - missed.get(peer).sinceNanos >= PERIOD.toNanos())
                .toList();
    }

    private void review(Absences own) {
        long nowNanos = loop.nanoTime();
        List<Integer> goBetweens = own.reached();
        askedByAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > EVIDENCE_NANOS);
        List<Integer> unheard = unheard(own);
        missed.keySet().retainAll(unheard);
        boolean few = !goBetweens.isEmpty() && missesFew(own);
        seenWellAtNanos.keySet().retainAll(few ? unheard : List.of());
        seenWellAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > EVIDENCE_NANOS);
        if (goBetweens.isEmpty() && !own.silent().isEmpty()) {
            // Time in which it was cut off from all says nothing about any one link.
            missed.clear();
            return;
        }
        for (int peer : unheard) {
            Missed known = missed.computeIfAbsent(peer, _ -> new Missed(nowNanos));
            if (!known.asking
                    && nowNanos - known.sinceNanos >= PATIENCE_NANOS
                    && own.silent().contains(peer)) {
                askAbout(peer, known, goBetweens.get(Math.floorMod(peer + known.turn, goBetweens.size())), few);
            }
        }
        act();
    }

    private void askAbout(int peer, Missed known, int through, boolean mayGiveWay) {
        known.asking = true;
        agent.call(through, new AskMissedPeers(peer, agent.nodeId()), TIMEOUT).whenComplete((its, failure) -> {
            known.asking = false;
            if (failure != null) {
                known.turn++;
                known.failuresInARow++;
                return;
            }
            if (known.failuresInARow > 0) {
                // The peer may just have come back, and reaches one node before the next.
                known.failuresInARow = 0;
                known.sinceNanos = loop.nanoTime();
            } else if (mayGiveWay && its.nodes().contains(agent.nodeId()) && missed.containsKey(peer)) {
                seenWellAtNanos.put(peer, loop.nanoTime());
                act();
            }
        });
    }

    private void act() {
        if (!cut.equals(seenWellAtNanos.keySet())) {
            cut = new TreeSet<>(seenWellAtNanos.keySet());
            LOG.info("The peers that only others can reach are now {}", cut);
            handicaps.set(Handicaps.Kind.CUT_LINK, !cut.isEmpty());
        }
    }

    private List<Integer> unheard(Absences own) {
        return Stream.concat(
                        own.silent().stream(),
                        askedByAtNanos.keySet().stream()
                                .filter(asker -> !own.heard().contains(asker)))
                .distinct()
                .toList();
    }

    private boolean missesFew(Absences own) {
        // A node without replicas has no peers, but is reached by the go-between that asks it.
        int others = Math.max(1, own.reached().size());
        long mayBeUp = unheard(own).stream()
                .filter(peer -> !(missed.containsKey(peer) && missed.get(peer).failuresInARow > others))
                .count();
        return 2 * mayBeUp <= others + 1;
    }
}
