package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls.RevokeUser;
import io.stillframe.meta.UserCalls.SetUser;
import io.stillframe.meta.UserCalls.UserChanged;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.rpc.CallAttempts;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A user loses its keys one by one, the last by revocation, each during a fault. It keeps asking every node for them. */
public final class RightsScenario {
    /** As the manual states it. */
    private static final Duration BOUND = Duration.ofSeconds(15);

    private static final String USER = "ann";
    private static final List<Key> KEYS = Stream.of("a", "b", "c").map(Key::of).toList();

    private enum Fault {
        CUT,
        DEAF,
        FROZEN,
        SUSPENDED,
        KILLED
    }

    private record Right(String address, Key key) {}

    private final Simulator simulator;
    private final TestCluster cluster;
    private final RpcCaller operator;
    private final Map<Right, Long> endNanos = new HashMap<>();
    private final Set<String> serving = new HashSet<>();

    /** The keys that no command has tried to take away. */
    private List<Key> kept = KEYS;

    public RightsScenario(Simulator simulator) {
        this.simulator = simulator;
        cluster = new TestCluster(simulator);
        SimProcess process = simulator.newMachine("administrator").start();
        operator = new RpcCaller(process, process.newLoop("command"), Self.OPERATOR);
    }

    public void run() {
        form();
        startUser();
        while (!kept.isEmpty()) {
            serving.clear();
            cluster.eventually("every node serving the user", () -> serving.size() == cluster.nodes.size());
            withdrawOneDuringAFault();
            simulator.network().heal();
            cluster.nodes.stream().filter(node -> !node.isUp()).forEach(TestNode::start);
            cluster.runFor(Duration.ofSeconds(5));
        }
    }

    private void form() {
        for (int left = simulator.random().nextInt(3, 8); left > 0; left--) {
            addNode().start();
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.call(new Admin.SplitRanges(KEYS));
        cluster.call(leavingOnlyKept());
        cluster.runFor(Duration.ofSeconds(10));
    }

    private Call<UserChanged> leavingOnlyKept() {
        return kept.isEmpty() ? new RevokeUser(USER) : new SetUser(USER, kept, List.of(), false);
    }

    private void withdrawOneDuringAFault() {
        List<TestNode> nodes = new ArrayList<>(cluster.nodes);
        Collections.shuffle(nodes, simulator.random());
        int victims = simulator.random().nextInt(1, (nodes.size() + 1) / 2 + 1);
        List<TestNode> rest = nodes.subList(victims, nodes.size());
        Fault fault = simulator.pick(List.of(Fault.values()));
        simulator.count("faults: " + fault);
        nodes.subList(0, victims).forEach(victim -> strike(fault, victim, rest));
        if (fault == Fault.CUT && 2 * victims >= nodes.size() && simulator.chance(0.5)) {
            outgrow(nodes.subList(0, victims), rest);
        }
        runForUpTo(Duration.ofSeconds(6));

        kept = kept.subList(1, kept.size());
        CompletableFuture<?> command = CallAttempts.once(
                        leavingOnlyKept(), operator.wayTo(List.of(rest.getFirst().address), Duration.ofSeconds(20)))
                .whenComplete((changed, failure) -> {
                    simulator.count("changes: " + (failure == null ? "done" : Futures.codeOf(failure)));
                    if (failure == null) {
                        noteEnds(changed);
                    }
                });
        simulator.await("the command", Duration.ofMinutes(2), command::isDone);

        long untilNanos = simulator.nowNanos() + BOUND.multipliedBy(3).toNanos();
        while (simulator.nowNanos() < untilNanos) {
            disturb(simulator.pick(nodes));
            runForUpTo(BOUND);
        }
    }

    private void strike(Fault fault, TestNode victim, List<TestNode> rest) {
        simulator.log(() -> fault + ": " + victim.address);
        Duration absence = Duration.ofNanos(simulator.between(Duration.ofSeconds(1), BOUND.multipliedBy(3)));
        switch (fault) {
            case CUT, DEAF -> {}
            case FROZEN -> victim.freeze(absence);
            case SUSPENDED -> victim.suspend(absence);
            case KILLED -> victim.kill();
        }
        if (fault == Fault.CUT || fault == Fault.DEAF || simulator.chance(0.5)) {
            for (TestNode other : rest) {
                simulator.network().block(other.machine, victim.machine);
                if (fault != Fault.DEAF) {
                    simulator.network().block(victim.machine, other.machine);
                }
            }
        }
    }

    /** The victims become a minority, and do not know it. */
    private void outgrow(List<TestNode> victims, List<TestNode> rest) {
        simulator.count("growths");
        for (int i = 0; i < 2; i++) {
            TestNode added = addNode();
            victims.forEach(victim -> strike(Fault.CUT, victim, List.of(added)));
            added.join = List.of(rest.getFirst().address);
            added.start();
        }
        cluster.runFor(Duration.ofSeconds(10));
    }

    private TestNode addNode() {
        TestNode node = cluster.add("");
        node.network = network -> new UserNetwork(network, USER, false);
        return node;
    }

    private void disturb(TestNode node) {
        if (simulator.chance(0.1)) {
            simulator.network().heal();
        }
        if (node.isUp() && simulator.chance(0.5)) {
            simulator.pick(List.<Runnable>of(node::kill, node::cutPower)).run();
        }
        if (!node.isUp() && simulator.chance(0.7)) {
            simulator.count("restarts");
            node.start();
        }
    }

    private void runForUpTo(Duration longest) {
        cluster.runFor(Duration.ofNanos(simulator.random().nextLong(longest.toNanos())));
    }

    private void noteEnds(UserChanged changed) {
        simulator.log(() -> "the user keeps " + kept + "; unconfirmed: " + changed.unconfirmedNodes());
        for (TestNode node : cluster.nodes) {
            for (Key key : KEYS.subList(0, KEYS.size() - kept.size())) {
                noteEnd(node, key, 0);
            }
        }
    }

    private void noteEnd(TestNode node, Key key, long graceNanos) {
        endNanos.merge(new Right(node.address, key), simulator.nowNanos() + graceNanos, Math::min);
    }

    private void startUser() {
        SimProcess process = simulator.newMachine(USER).start();
        Loop loop = process.newLoop(USER);
        RpcCaller user = new RpcCaller(
                TestNode.withNetwork(process, new UserNetwork(process.network(), USER, true)), loop, Self.CLIENT);
        loop.repeat(Duration.ofMillis(200), () -> {
            for (TestNode node : cluster.nodes) {
                Right right = new Right(node.address, simulator.pick(KEYS));
                long sentNanos = simulator.nowNanos();
                user.connection(node.address)
                        .send(
                                new Request.Get(List.of(right.key()), Request.LATEST),
                                response -> check(right, sentNanos, response));
            }
        });
    }

    /** A node that redirects a request has admitted it, and would have answered as the range's leader. */
    private void check(Right right, long sentNanos, Response response) {
        if (response instanceof Response.Failure failure) {
            simulator.count("reads: " + failure.code());
            if (failure.code() == ErrorCode.NOPERM) {
                assertThat(kept)
                        .as("the user's keys, as " + right + " is refused")
                        .doesNotContain(right.key());
                // The change has been made, whatever its command was told.
                cluster.nodes.forEach(node -> noteEnd(node, right.key(), BOUND.toNanos()));
            }
            return;
        }
        simulator.count(endNanos.containsKey(right) ? "reads: admitted within the bound" : "reads: admitted");
        serving.add(right.address());
        assertThat(sentNanos)
                .as("when a read was sent that was admitted on the withdrawn " + right)
                .isLessThanOrEqualTo(endNanos.getOrDefault(right, Long.MAX_VALUE));
    }
}
