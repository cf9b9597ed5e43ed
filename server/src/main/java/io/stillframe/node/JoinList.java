package io.stillframe.node;

import io.stillframe.meta.Founding;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Roster;
import io.stillframe.meta.agent.Agent;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member in touch with its {@code --join} addresses, which may know more than its disk does.
 *
 * <ul>
 *   <li>The metadata group's voters call them all the time, so that empty nodes there join, and form no second cluster.
 *   <li>A node without a metadata leader asks them where the voters are, and {@linkplain MovedPeers follows} those that have moved.
 *   <li>A node that founded its cluster alone, and whose disk may be old, asks them whether the cluster has grown. If
 *       they lead to no other node, it cannot know, and waits unless an operator has said {@code --single-node}.
 * </ul>
 */
final class JoinList {
    /** How long an empty node must have listened to be sure of a call. */
    static final Duration NOTICE = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(JoinList.class);

    private static final Duration PAUSE = Duration.ofMillis(400);
    private static final Duration PAUSE_PER_NODE = Duration.ofMillis(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Time for members that the list does not name to introduce themselves, as they do to any silent peer. */
    private static final Duration INTRODUCTIONS = Duration.ofSeconds(3);

    private static final String WAIT_FOR_WORD =
            "word that its disk is not from before the cluster grew. If the cluster has"
                    + " only this node, restart it with --single-node. Otherwise restart it with the other nodes in --join";

    private final NodeConfig config;
    private final Loop loop;
    private final RpcCaller caller;
    private final Roll.Caller rolls;
    private final MovedPeers movedPeers;
    private final Candidate self;
    private final Replicas replicas;
    private final Roster roster;
    private final Agent agent;
    private final RandomGenerator random;
    private final List<String> addresses;
    private final boolean mayHaveGrown;
    private final long startNanos;
    private final Set<String> calling = new HashSet<>();

    /** The addresses that may yet tell of members that this disk does not know. */
    private final Set<String> unheard = new TreeSet<>();

    private volatile @Nullable String waitingFor;
    private boolean metAnotherNode;
    private boolean closed;

    /** Call it on the control loop. */
    JoinList(NodeConfig config, Loop loop, RpcCaller caller, Candidate self, Replicas replicas, Agent agent) {
        this.config = config;
        this.loop = loop;
        this.caller = caller;
        this.self = self;
        this.replicas = replicas;
        this.agent = agent;
        rolls = new Roll.Caller(config.environment().network(), loop, caller, TIMEOUT);
        roster = replicas.roster();
        movedPeers = new MovedPeers(self, roster, rolls);
        random = config.environment().newRandom();
        addresses = config.join().stream()
                .filter(address -> !address.equals(config.address()))
                .sorted()
                .toList();
        Founding founding = Objects.requireNonNull(replicas.identity().founding());
        mayHaveGrown = replicas.diskAge() != DiskAge.CURRENT
                && replicas.identity().isFounder()
                && founding.founders().size() == 1;
        if (mayHaveGrown) {
            unheard.addAll(addresses);
        }
        if (!config.singleNode() && addresses.isEmpty() && roster.nodes().size() == 1) {
            LOG.warn(
                    "This node has neither --single-node nor another node in --join, so after a reboot it will not serve alone");
        }
        startNanos = loop.nanoTime();
        tick();
    }

    void close() {
        closed = true;
    }

    /** Null unless the list's silence keeps the node from serving. Any thread may call this. */
    @Nullable
    String waitingFor() {
        return waitingFor;
    }

    /** The caller may have moved, and not be on the list. */
    void onCallFromMember(String address) {
        if (!closed && !agent.hasLeader()) {
            // A plain probe, or two such nodes would call each other back without a pause.
            rolls.ask(address, new Enrolment.Probe(config.address()))
                    .thenAccept(roll -> roll.answers().values().forEach(movedPeers::hear));
        }
    }

    private void tick() {
        if (closed) {
            return;
        }
        boolean voter = isVoter();
        if (voter || !unheard.isEmpty()) {
            Enrolment.someOf(addresses, random).forEach(this::call);
        } else if (!agent.hasLeader() && !addresses.isEmpty()) {
            call(addresses.get(random.nextInt(addresses.size())));
        }
        movedPeers.review();
        if (replicas.diskAge() != DiskAge.CURRENT) {
            tellOfAllNodes();
        }
        loop.schedule(voter ? PAUSE : PAUSE.plus(PAUSE_PER_NODE.multipliedBy(roster.size())), this::tick);
    }

    private boolean isVoter() {
        return roster.metaVoters().stream().anyMatch(member -> member.id() == agent.nodeId());
    }

    private void tellOfAllNodes() {
        if (mayHaveGrown && loop.nanoTime() - startNanos < INTRODUCTIONS.toNanos()) {
            return;
        }
        boolean astray = mayHaveGrown
                && !config.singleNode()
                && !metAnotherNode
                && unheard.isEmpty()
                && roster.nodes().size() == 1;
        if (unheard.isEmpty() && !astray) {
            replicas.ranges().hearOfAllNodes(roster.nodes());
        }
        String reason = astray ? WAIT_FOR_WORD : waitForUnheard();
        if (reason != null && !reason.equals(waitingFor)) {
            LOG.warn("This node is waiting for {}", reason);
        }
        waitingFor = reason;
    }

    private @Nullable String waitForUnheard() {
        return unheard.isEmpty() || roster.metaVoters().size() > 1
                ? null
                : String.join(", ", unheard) + " of its --join list to confirm that its disk is not from before the"
                        + " cluster grew. Start those or, if the cluster has only this node, restart it with --single-node";
    }

    /** A node of another cluster refuses the call. */
    private void call(String name) {
        if (calling.add(name)) {
            Enrolment.Probe probe = new Enrolment.Probe(config.address(), config.join(), null);
            // The other voters may be anywhere among a thousand records.
            boolean searching = isVoter() && !agent.hasLeader();
            rolls.ask(name, probe, all -> searching ? all : Enrolment.someOf(all, random))
                    .thenCompose(this::hear)
                    .whenComplete((_, _) -> calling.remove(name));
        }
    }

    /** Empty nodes say nothing of the members that a shared name may not show. */
    private CompletableFuture<?> hear(Roll roll) {
        Roll members = roll.without(
                standing -> standing.founding() == null || standing.node().equals(self));
        if (roll.isOneNodes() && roll.isWhole() && members.answers().isEmpty()) {
            unheard.remove(roll.name());
            metAnotherNode |= !roll.nodes().contains(self);
        }
        return Futures.all(members.answers().entrySet().stream()
                .map(answer -> hearOfMember(answer.getKey(), answer.getValue()))
                .toList());
    }

    private CompletableFuture<Void> hearOfMember(String address, Enrolment.Standing standing) {
        Candidate node = standing.node();
        boolean twin = node.token().equals(self.token());
        if (twin || (agent.hasLeader() && unheard.isEmpty())) {
            return CompletableFuture.completedFuture(null);
        }
        if (!agent.hasLeader()) {
            movedPeers.hear(standing);
        }
        return caller.call(address, new Internal.FindLeader(), TIMEOUT).thenAccept(hint -> {
            hint.metaVoters().stream()
                    .filter(voter -> voter.id() != agent.nodeId())
                    .forEach(roster::hint);
            if (standing.nodeId() != RangeDescriptor.NO_NODE) {
                roster.hint(new Member(
                        standing.nodeId(), node.token(), node.address(), node.zone(), NodeStatus.State.ACTIVE, 0));
            }
            unheard.clear();
        });
    }
}
