package io.stillframe.node;

import io.stillframe.meta.Member;
import io.stillframe.node.Enrolment.Probe;
import io.stillframe.node.Enrolment.Standing;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes sure that a cluster which this node forms is the only one of its join list. It lives on the control loop.
 *
 * <p>A majority of the list must have said that they are in no cluster. If the entry that sorts first is one node's own
 * address, only that node ever forms one, and that settles it.
 *
 * <p>Otherwise the entry may be a name that many nodes share, and each may see another part of its records. The node that
 * would form the cluster <em>claims</em> all that it sees, and each tells it of earlier claimants. It goes ahead only if
 * those answer too, and nobody is claiming or in a cluster. So two can both succeed only if they have no node in common.
 * No view of DNS rules that out. An operator must say how many nodes there are, or list them one by one, if only by
 * aliases. See {@code journal/names.md}.
 */
final class Formation {
    private static final int CLAIMANTS_MAX = 64;

    private final Candidate self;
    private final List<String> join;
    private final Roll.Caller caller;
    private final Map<String, Candidate> claimantsByToken = new TreeMap<>();
    private boolean claiming;

    Formation(Candidate self, List<String> join, Roll.Caller caller) {
        this.self = self;
        this.join = join;
        this.caller = caller;
    }

    boolean isClaiming() {
        return claiming;
    }

    List<Candidate> claimants() {
        return List.copyOf(claimantsByToken.values());
    }

    void onClaim(Candidate claimant) {
        if (claimantsByToken.size() == CLAIMANTS_MAX && !claimantsByToken.containsKey(claimant.token())) {
            throw refusal("too many nodes have tried to form a cluster with this one");
        }
        claimantsByToken.put(claimant.token(), claimant);
    }

    /**
     * Takes the answers of the join list and of others, none of them in a cluster. Gives {@code decide} the founders, or fails.
     *
     * @param nodes how many there are by an operator's word, or 0
     */
    CompletableFuture<Void> attempt(List<Roll> rolls, int nodes, Consumer<List<Member>> decide) {
        List<Roll> listed = rolls.stream()
                .filter(roll -> join.contains(roll.name()))
                .sorted(Comparator.comparing(Roll::name))
                .toList();
        List<Candidate> candidates = Stream.concat(
                        Stream.of(self),
                        rolls.stream()
                                .flatMap(roll -> roll.nodes().stream())
                                .sorted(Comparator.comparing(Candidate::address)))
                .distinct()
                .toList();
        requireMajority(listed);
        Candidate.requireOwnAddresses(candidates);
        Candidate.requireOwnTokens(candidates);
        boolean shared = !listed.isEmpty() && !listed.getFirst().isOneNodes();
        if (shared) {
            requireAllBehind(listed.getFirst());
        }
        if (nodes != 0) {
            requireExactly(nodes, candidates.size());
        } else if (shared) {
            requireAliases(listed);
        }
        List<Member> founders = Candidate.founders(candidates);
        Runnable found = () -> decide.accept(founders);
        CompletableFuture<?> reached = Futures.all(founders.stream()
                .filter(_ -> founders.size() > 1)
                .map(founder -> requireAtItsAddress(founder, rolls))
                .toList());
        return shared ? reached.thenCompose(_ -> claim(rolls, candidates, found)) : reached.thenRun(found);
    }

    private static void requireMajority(List<Roll> listed) {
        List<String> silent = listed.stream()
                .filter(roll -> !roll.isWhole())
                .map(Roll::describeSilence)
                .toList();
        if (listed.size() > 1 && 2 * silent.size() >= listed.size()) {
            throw refusal("a majority of the join list must be running, but these do not answer: "
                    + String.join(", ", silent));
        }
    }

    private static void requireAllBehind(Roll first) {
        if (!first.isWhole()) {
            throw refusal("every node behind a name in the join list must be running, but these do not answer: "
                    + first.describeSilence());
        }
    }

    /** A majority would not do, since the one node that two of them share forgets its claimants when it restarts. */
    private static void requireExactly(int nodes, int answering) {
        if (answering != nodes) {
            throw refusal("--nodes says %d, but the join list leads to %d. %s"
                    .formatted(
                            nodes,
                            answering,
                            answering < nodes
                                    ? "Start the others, and wait for their DNS records"
                                    : "Count every node that has been started with this list"));
        }
    }

    /** Passes a list that names several nodes one by one, though not as they advertise themselves. */
    private static void requireAliases(List<Roll> listed) {
        long named = standings(listed).map(Standing::node).distinct().count();
        if (named < 2 || listed.stream().anyMatch(roll -> roll.nodes().size() > 1)) {
            throw refusal(
                    ("%s of the join list may stand for more nodes than DNS shows here, and those could form a second cluster."
                                    + " Say how many nodes you have started, with `init --nodes N`, or give --join the addresses that"
                                    + " the nodes advertise")
                            .formatted(listed.getFirst().name()));
        }
    }

    /** Founders that cannot call each other would make a cluster that never serves, and that no restart can mend. */
    private CompletableFuture<Void> requireAtItsAddress(Member founder, List<Roll> rolls) {
        return rolls.stream()
                .filter(roll -> roll.name().equals(founder.address()))
                .findFirst()
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> caller.ask(founder.address(), new Probe(self.address())))
                .thenAccept(roll -> {
                    if (!roll.nodes().stream().map(Candidate::token).toList().equals(List.of(founder.token()))) {
                        throw refusal(
                                "a node of the join list is not reached at the address that it advertises, %s; correct its --advertise"
                                        .formatted(
                                                roll.answers().isEmpty()
                                                        ? roll.describeSilence()
                                                        : roll.name() + " (another node answers)"));
                    }
                });
    }

    private CompletableFuture<Void> claim(List<Roll> rolls, List<Candidate> candidates, Runnable found) {
        claiming = true;
        Probe claim = new Probe(self.address(), null, self);
        return Futures.all(Stream.concat(
                                rolls.stream().flatMap(roll -> roll.answers().keySet().stream()),
                                claimantsKnownTo(rolls).map(Candidate::address))
                        .distinct()
                        .map(address -> caller.ask(address, claim))
                        .toList())
                .thenAccept(claimed -> requireUnopposed(claimed, candidates))
                .thenRun(found)
                .whenComplete((_, _) -> claiming = false);
    }

    private void requireUnopposed(List<Roll> claimed, List<Candidate> candidates) {
        List<Standing> others =
                standings(claimed).filter(other -> !other.node().equals(self)).toList();
        List<Candidate> heard = Stream.concat(Stream.of(self), others.stream().map(Standing::node))
                .toList();
        if (!heard.containsAll(candidates)
                || others.stream().anyMatch(other -> other.claiming() || other.founding() != null)) {
            throw refusal("the nodes of the join list are changing, or one of them is forming a cluster; try again");
        }
        claimantsKnownTo(claimed)
                .filter(claimant -> heard.stream()
                        .noneMatch(node -> node.token().equals(claimant.token())
                                || node.address().equals(claimant.address())))
                .findFirst()
                .ifPresent(silent -> {
                    throw refusal(
                            ("%s of the join list may have formed a cluster, and does not answer. Start it or, if it is"
                                            + " gone for good, restart the other nodes")
                                    .formatted(silent.address()));
                });
    }

    private Stream<Candidate> claimantsKnownTo(List<Roll> rolls) {
        return Stream.concat(claimants().stream(), standings(rolls).flatMap(other -> other.claimants().stream()));
    }

    static Stream<Standing> standings(List<Roll> rolls) {
        return rolls.stream().flatMap(roll -> roll.answers().values().stream());
    }

    private static StillframeException refusal(String reason) {
        return new StillframeException(ErrorCode.UNAVAILABLE, reason);
    }
}
