package io.stillframe.node;

import io.stillframe.meta.Admin;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Join;
import io.stillframe.meta.Member;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a node with an empty disk into a cluster, and forms one when an operator says so.
 *
 * <p>{@link Formation} says when a node may form one. Writing its own identity file is the one step that decides it;
 * everyone else, the other founders included, learns by asking. So {@code init} can be repeated, raced or interrupted.
 * A cluster that has outlived all the nodes of its list still {@linkplain JoinList calls} their addresses.
 */
final class Enrolment {
    private static final Logger LOG = LoggerFactory.getLogger(Enrolment.class);

    private static final Duration POLL_PAUSE = Duration.ofMillis(200);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration INIT_PATIENCE = Duration.ofSeconds(5);
    private static final int CONTACTS_PER_POLL = 5;
    private static final int ASKERS_REMEMBERED = 64;

    private final NodeConfig config;
    private final Loop loop;
    private final RpcCaller caller;
    private final Roll.Caller rolls;
    private final Formation formation;
    private final NodeFiles files;
    private final RandomGenerator random;
    private final Candidate self;
    private final List<String> contacts;
    private final boolean wasMemberBefore;

    /** The disks that its former cluster has ever had, which include that cluster's founders. */
    private final Set<String> formerTokens;

    private final SequencedSet<String> askers = new LinkedHashSet<>();
    private final CompletableFuture<NodeFiles.Saved> enrolled = new CompletableFuture<>();
    private final CompletableFuture<Void> noticed;
    private @Nullable String inviter;
    private Identity identity;
    private boolean decided;
    private @Nullable Attempt forming;
    private volatile String waitingFor = "`stillframe init`, or a cluster at one of the --join addresses";

    /**
     * Asks a node whether it is in a cluster.
     *
     * @param join a member's join list, which invites an empty node with the same list into the member's cluster
     * @param claimant the caller, if it is about to form a cluster
     */
    record Probe(
            String from,
            @Nullable List<String> join,
            @Nullable Candidate claimant) implements Call<Standing> {
        Probe(String from) {
            this(from, null, null);
        }
    }

    /**
     * A node's answer.
     *
     * @param claiming whether it is about to form a cluster, or is saving the one that it is in
     * @param claimants the nodes that have been about to form one with it
     */
    record Standing(
            Candidate node,
            @Nullable Founding founding,
            int release,
            int nodeId,
            boolean claiming,
            @Nullable List<Candidate> claimants) {
        @Override
        public List<Candidate> claimants() {
            return claimants == null ? List.of() : claimants;
        }
    }

    record FormCluster(int nodes) implements Call<Admin.Formed> {}

    record FormGatedCluster(int nodes) implements Call<Admin.Formed> {}

    /** One runs at a time. Requests with the same options share its result, and others wait for their turn. */
    private record Attempt(boolean gated, int nodes, CompletableFuture<Admin.Formed> result) {}

    Enrolment(NodeConfig config, Loop loop, RpcCaller caller, NodeFiles files, NodeFiles.Saved saved) {
        this.config = config;
        this.loop = loop;
        this.caller = caller;
        this.files = files;
        random = config.environment().newRandom();
        identity = saved.identity();
        self = new Candidate(identity.token(), config.address(), config.zone(), random.nextLong());
        rolls = new Roll.Caller(config.environment().network(), loop, caller, PROBE_TIMEOUT);
        formation = new Formation(self, config.join(), rolls);
        // A list that begins with this very disk is from an `init` that was cut short here, and that decided nothing.
        Optional<ClusterView> formerView = Optional.ofNullable(saved.view())
                .filter(view -> view.members().stream()
                        .limit(1)
                        .noneMatch(first -> first.token().equals(self.token())));
        wasMemberBefore = formerView.isPresent();
        formerTokens = formerView.stream()
                .flatMap(view -> view.members().stream())
                .map(Member::token)
                .collect(Collectors.toSet());
        Stream<String> formerPeers = formerView.stream()
                .flatMap(view -> view.members().stream())
                .filter(member -> member.state().mayReturn())
                .map(Member::address);
        contacts = Stream.concat(config.join().stream().sorted(), formerPeers)
                .distinct()
                .toList();
        noticed = Futures.delay(loop, config.join().isEmpty() ? Duration.ZERO : JoinList.NOTICE);
        decided = identity.founding() != null;
        if (decided) {
            enrolled.complete(saved);
        } else {
            LOG.info("Waiting for {}", waitingFor);
        }
        poll();
    }

    /** Completes once the node's id is on its disk. */
    CompletableFuture<NodeFiles.Saved> enrolled() {
        return enrolled;
    }

    Candidate self() {
        return self;
    }

    String waitingFor() {
        return waitingFor;
    }

    Standing answer(Probe probe) {
        if (!decided && askers.size() < ASKERS_REMEMBERED) {
            askers.add(probe.from());
        }
        if (!decided && probe.join() != null && Set.copyOf(probe.join()).equals(Set.copyOf(config.join()))) {
            inviter = probe.from();
        }
        if (!decided && probe.claimant() != null) {
            formation.onClaim(probe.claimant());
        }
        boolean claiming = formation.isClaiming() || (decided && identity.founding() == null);
        return new Standing(
                self, identity.founding(), config.release(), identity.nodeId(), claiming, formation.claimants());
    }

    /** Tries for a moment, since a node that has just begun to listen may still be remembered as unreachable. */
    CompletableFuture<Admin.Formed> init(boolean gated, int nodes) {
        return Futures.retry(loop, INIT_PATIENCE, POLL_PAUSE, Futures::isTransient, () -> initOnce(gated, nodes));
    }

    private CompletableFuture<Admin.Formed> initOnce(boolean gated, int nodes) {
        if (decided || config.join().isEmpty()) {
            return form(gated, nodes);
        }
        return existingCluster(probeAll(config.join()), answers -> {
            Roll first = Collections.min(answers, Comparator.comparing(Roll::name));
            return caller.call(
                            first.first(), gated ? new FormGatedCluster(nodes) : new FormCluster(nodes), CALL_TIMEOUT)
                    .exceptionallyCompose(failure -> Futures.failed(
                            Futures.codeOf(failure),
                            first.first() + ", which forms the cluster for this join list: "
                                    + Futures.messageOf(failure)));
        });
    }

    CompletableFuture<Admin.Formed> form(boolean gated, int nodes) {
        if (decided) {
            return enrolled.thenApply(_ ->
                    new Admin.Formed(Objects.requireNonNull(identity.founding()).clusterId(), true));
        }
        if (forming == null || forming.result().isDone()) {
            forming = new Attempt(
                    gated,
                    nodes,
                    existingCluster(
                            noticed.thenCompose(_ -> probeEveryone()), answers -> found(answers, gated, nodes)));
        }
        return forming.gated() == gated && forming.nodes() == nodes
                ? forming.result()
                : forming.result().handle((_, _) -> true).thenComposeAsync(_ -> form(gated, nodes), loop);
    }

    private CompletableFuture<List<Roll>> probeEveryone() {
        List<String> welcome =
                Stream.concat(contacts.stream(), inviters().stream()).toList();
        return probeAll(Stream.concat(welcome.stream(), askers.stream()).toList())
                .thenApply(answers -> {
                    List<String> members = answers.stream()
                            .filter(roll -> roll.answers().values().stream().anyMatch(node -> node.founding() != null))
                            .map(Roll::name)
                            .toList();
                    if (!decided && !members.isEmpty() && Collections.disjoint(members, welcome)) {
                        throw new StillframeException(
                                ErrorCode.ERR,
                                ("%s is in a cluster that counts %s among its nodes or its --join addresses; add it to this"
                                                + " node's --join list to join that cluster, or form a new one at other addresses")
                                        .formatted(members.getFirst(), self.address()));
                    }
                    return answers;
                });
    }

    private CompletableFuture<Admin.Formed> existingCluster(
            CompletableFuture<List<Roll>> probed, Function<List<Roll>, CompletableFuture<Admin.Formed>> ifNone) {
        return probed.thenCompose(answers -> Formation.standings(answers)
                .flatMap(standing -> Stream.ofNullable(standing.founding()))
                .findFirst()
                .map(founding -> CompletableFuture.completedFuture(new Admin.Formed(founding.clusterId(), true)))
                .orElseGet(() -> ifNone.apply(answers)));
    }

    private CompletableFuture<Admin.Formed> found(List<Roll> answers, boolean gated, int nodes) {
        if (decided) {
            return form(gated, nodes);
        }
        if (wasMemberBefore) {
            return Futures.failed(
                    ErrorCode.ERR,
                    "this node is waiting to rejoin its cluster; start that cluster's other nodes,"
                            + " or use an empty --dir to form a new one");
        }
        int release = Formation.standings(answers).mapToInt(Standing::release).reduce(config.release(), Math::min);
        String clusterId = Identity.randomName(random);
        return formation
                .attempt(answers, nodes, founders -> {
                    Founding founding = new Founding(clusterId, founders, gated, release);
                    enrol(founders.getFirst().id(), founding, founding.firstView());
                })
                .thenCompose(_ -> form(gated, nodes))
                .thenApply(formed ->
                        new Admin.Formed(formed.clusterId(), !formed.clusterId().equals(clusterId)));
    }

    private void poll() {
        if (decided || contacts.isEmpty()) {
            return;
        }
        List<String> some = Stream.concat(someOf(contacts, random).stream(), someOf(inviters(), random).stream())
                .toList();
        probe(some, addresses -> someOf(addresses, random))
                .thenCompose(this::joinAny)
                .whenComplete((_, failure) -> {
                    if (failure != null && !Futures.messageOf(failure).equals(waitingFor)) {
                        waitingFor = Futures.messageOf(failure);
                        LOG.info("Could not join yet: {}", waitingFor);
                    }
                    loop.schedule(POLL_PAUSE, this::poll);
                });
    }

    /** The callers whose cluster this node may join. A former member's list of peers may be too old to name any. */
    private List<String> inviters() {
        if (wasMemberBefore) {
            return List.copyOf(askers);
        }
        return inviter == null ? List.of() : List.of(inviter);
    }

    /** A long list is mostly asked at its start, where the node that forms the cluster is. */
    static List<String> someOf(List<String> addresses, RandomGenerator random) {
        if (addresses.size() <= CONTACTS_PER_POLL) {
            return addresses;
        }
        List<String> some = new ArrayList<>(addresses.subList(0, CONTACTS_PER_POLL));
        some.add(addresses.get(random.nextInt(addresses.size())));
        return some;
    }

    private CompletableFuture<Void> joinAny(List<Roll> asked) {
        Map<String, Standing> answers = new TreeMap<>();
        asked.forEach(roll -> answers.putAll(roll.answers()));
        List<String> members = new ArrayList<>();
        answers.forEach((address, standing) -> {
            Founding founding = standing.founding();
            if (founding != null) {
                members.add(address);
                founding.founders().stream()
                        .filter(founder -> founder.token().equals(self.token()))
                        .forEach(founder -> enrol(founder.id(), founding, founding.firstView()));
            }
        });
        if (decided || members.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Join join = new Join(self.token(), self.address(), self.zone(), config.release());
        return caller.call(members.get(random.nextInt(members.size())), join, CALL_TIMEOUT)
                .thenAccept(joined -> enrol(joined.nodeId(), joined.founding(), joined.view()));
    }

    private void enrol(int nodeId, Founding founding, ClusterView view) {
        if (!decided) {
            decided = true;
            files.enrol(identity.as(nodeId, founding), view)
                    .thenApply(saved -> {
                        identity = saved;
                        return new NodeFiles.Saved(saved, view, true);
                    })
                    .whenComplete(Futures.into(enrolled));
        }
    }

    /** Whether a former member has found a cluster that is not its own, and that its join list does not lead to. */
    private boolean isStranger(String address, Standing standing) {
        Founding founding = standing.founding();
        return wasMemberBefore
                && founding != null
                && !config.join().contains(address)
                && !address.equals(inviter)
                && founding.founders().stream().map(Member::token).noneMatch(formerTokens::contains);
    }

    private CompletableFuture<List<Roll>> probeAll(List<String> names) {
        return probe(names, UnaryOperator.identity());
    }

    /** Strangers count as silent. */
    private CompletableFuture<List<Roll>> probe(List<String> names, UnaryOperator<List<String>> choice) {
        return Futures.all(names.stream()
                .distinct()
                .map(name -> rolls.ask(name, new Probe(self.address()), choice)
                        .thenApply(roll -> roll.without(standing -> isStranger(name, standing))))
                .toList());
    }
}
