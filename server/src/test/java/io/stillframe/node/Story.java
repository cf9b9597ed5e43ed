package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Plays a transcript on simulated nodes. Each line is a step, with what must come of it after {@code =>}. The cluster
 * has one range and one key. A node is named by the id that it first had.
 */
final class Story {
    private final List<TestNode> retired = new ArrayList<>();
    private static final Key KEY = Key.of("k");

    /** An answer that takes longer counts as none. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private final Map<Integer, TestNode> nodes = new HashMap<>();
    private final Map<TestNode, SimDisk> snapshots = new HashMap<>();
    private TestCluster cluster;
    private int release = Release.CURRENT;

    void play(List<String> lines) {
        for (int number = 1; number <= lines.size(); number++) {
            String[] line =
                    lines.get(number - 1).replaceFirst("#.*", "").strip().split("\\s*=>\\s*", 2);
            if (!line[0].isEmpty()) {
                assertThat(step(List.of(line[0].split("\\s+"))))
                        .as("line %d: %s", number, line[0])
                        .isEqualTo(line.length > 1 ? line[1] : "");
            }
        }
    }

    private String step(List<String> words) {
        List<String> rest = words.subList(1, words.size());
        return switch (words.getFirst()) {
            case "put" -> outcome(client(rest).put(KEY, rest.getFirst().getBytes(StandardCharsets.UTF_8)), _ -> "ok");
            case "get" -> outcome(client(rest).get(KEY), found -> new String(found.value(), StandardCharsets.UTF_8));
            case "status" -> outcome(cluster.send(anyNode(), new Admin.GetStatus()), Story::waitsIn);
            case "metadata" -> outcome(cluster.send(anyNode(), new Admin.GetStatus()), _ -> "ok");
            case "warns" ->
                cluster.status().warnings().stream().anyMatch(text -> text.contains(String.join(" ", rest)))
                        ? "yes"
                        : "no";
            case "whole" -> cluster.status().underReplicatedRanges() == 0 ? "yes" : "no";
            case "declare-lost" -> outcome(cluster.send(anyNode(), new Admin.DeclareLost(number(rest))), _ -> "ok");
            case "zone" -> membersOf(rest.getFirst());
            case "waits" -> waits();
            case "count-leases-for" -> leaseCounts(time(rest));
            case "leaseholders" -> leaseholders();
            case "id" -> Integer.toString(nodes.get(number(rest)).id());
            default -> {
                act(words.getFirst(), rest);
                yield "";
            }
        };
    }

    private void act(String verb, List<String> rest) {
        switch (verb) {
            case "zones" ->
                form(rest.stream().map(zone -> zone.equals("-") ? "" : zone).toList());
            case "hold-upgrade" -> release = Release.V0_7_1;
            case "replicas" -> place(rest);
            case "call-added-metadata-voters" -> renameAddedMetaVoters(rest);
            case "set" -> cluster.set(rest.getFirst(), rest.getLast());
            case "lease-to" -> cluster.call(new Admin.MoveLease(KEY, number(rest)));
            case "begin-lease-to" -> cluster.send(anyNode(), new Admin.MoveLease(KEY, number(rest)));
            case "begin-put" -> client(rest).put(KEY, rest.getFirst().getBytes(StandardCharsets.UTF_8));
            case "wait" -> cluster.runFor(time(rest));
            case "kill" -> each(rest, TestNode::kill);
            case "power-off" -> each(rest, TestNode::cutPower);
            case "start" -> each(rest, TestNode::start);
            case "freeze" -> nodes.get(number(rest)).freeze(time(rest));
            case "suspend" -> nodes.get(number(rest)).suspend(time(rest));
            case "stall-disk" ->
                nodes.get(number(rest)).machine.stallDisk(time(rest).toNanos());
            case "deafen" -> each(rest, this::deafen);
            case "snapshot" -> each(rest, node -> snapshots.put(node, node.disk.snapshot()));
            case "copy-disk" -> each(rest, node -> node.disk = node.disk.copy());
            case "roll-back" -> each(rest, node -> node.disk = snapshots.get(node));
            case "cut" ->
                cut(rest.subList(0, rest.indexOf("from")), rest.subList(rest.indexOf("from") + 1, rest.size()));
            case "retire" -> each(rest, this::retire);
            case "reset-connections" -> cluster.simulator.network().breakConnections(1);
            case "heal" -> cluster.simulator.network().heal();
            default -> throw new IllegalArgumentException("unknown step " + verb);
        }
    }

    private void form(List<String> zones) {
        int founders = Math.min(3, zones.size());
        cluster = TestCluster.withFounderOf(release, zones.subList(0, founders).toArray(String[]::new));
        for (String zone : zones.subList(founders, zones.size())) {
            cluster.add(zone).start();
            cluster.awaitServing();
        }
        cluster.nodes.forEach(node -> nodes.put(node.id(), node));
    }

    private void place(List<String> voters) {
        cluster.set("replication.factor", Integer.toString(voters.size()));
        cluster.awaitAllOn(voters.stream().map(Integer::valueOf).toArray(Integer[]::new));
        cluster.runFor(Duration.ofSeconds(5));
    }

    /** Chance decides which nodes join the founders in that group. They swap their names with these. */
    private void renameAddedMetaVoters(List<String> names) {
        List<Integer> added =
                cluster.status().metaVoters().stream().filter(id -> id > 3).toList();
        assertThat(added).hasSameSizeAs(names);
        for (int i = 0; i < names.size(); i++) {
            TestNode voter = cluster.withId(added.get(i));
            TestNode named = nodes.get(Integer.valueOf(names.get(i)));
            nodes.replaceAll((_, node) -> node == voter ? named : node == named ? voter : node);
        }
    }

    private void cut(List<String> side, List<String> others) {
        each(
                side,
                one -> each(others, other -> {
                    cluster.simulator.network().block(one.machine, other.machine);
                    cluster.simulator.network().block(other.machine, one.machine);
                }));
    }

    /** Drains the node, and removes it. */
    private void retire(TestNode node) {
        // A call to a node that is about to stop would fail.
        cluster.eventually(
                "the stop of the nodes that were retired",
                () -> retired.stream().noneMatch(TestNode::isUp));
        int id = node.id();
        cluster.call(new Admin.DrainNode(id, false));
        cluster.eventually(
                "the drain of node " + id,
                () -> cluster.status().nodes().stream().anyMatch(shown -> shown.id() == id && shown.replicas() == 0)
                        && !cluster.status().metaVoters().contains(id));
        cluster.runFor(Duration.ofSeconds(2));
        cluster.call(new Admin.RemoveNode(id));
        retired.add(node);
    }

    private void deafen(TestNode node) {
        cluster.nodes.stream()
                .filter(other -> other != node)
                .forEach(other -> cluster.simulator.network().block(other.machine, node.machine));
    }

    /** With "at N", it starts at that node. */
    private AsyncClient client(List<String> rest) {
        return rest.contains("at") ? cluster.newClient(nodes.get(Integer.parseInt(rest.getLast()))) : cluster.client();
    }

    private <T> String outcome(CompletableFuture<T> answer, Function<T, String> text) {
        if (!cluster.simulator.runUntil(answer::isDone, PATIENCE)) {
            return "no answer";
        }
        return answer.isCompletedExceptionally()
                ? "refused: " + Futures.messageOf(answer.exceptionNow())
                : text.apply(answer.resultNow());
    }

    private static String waitsIn(Admin.Status status) {
        return joined(status.warnings().stream()
                .filter(warning -> warning.contains("waiting"))
                .toList());
    }

    /** Nodes get their ids in the order in which they join, so a story says which ones it takes a zone to have. */
    private String membersOf(String zone) {
        return cluster.status().nodes().stream()
                .filter(node -> node.zone().equals(zone))
                .map(node -> node.id())
                .toList()
                .toString();
    }

    private String waits() {
        return joined(running().stream()
                .map(node -> node.node.describe())
                .filter(node -> !node.awaitedNodes().isEmpty())
                .map(node -> node.id() + " for " + node.awaitedNodes())
                .toList());
    }

    /** How many nodes hold the lease, each time that this changes. */
    private String leaseCounts(Duration time) {
        List<String> counts = new ArrayList<>();
        cluster.simulator.runUntil(
                () -> {
                    String count =
                            "" + running().stream().filter(Story::holdsLease).count();
                    if (counts.isEmpty() || !counts.getLast().equals(count)) {
                        counts.add(count);
                    }
                    return false;
                },
                time);
        return joined(counts);
    }

    private String leaseholders() {
        return joined(running().stream()
                .filter(Story::holdsLease)
                .map(node -> "" + node.id())
                .toList());
    }

    private static boolean holdsLease(TestNode node) {
        Ranges ranges = node.node.ranges();
        return ranges != null && !ranges.leaseTime().spans().isEmpty();
    }

    private static String joined(List<String> parts) {
        return parts.isEmpty() ? "none" : String.join(", ", parts);
    }

    private List<TestNode> running() {
        return nodes.values().stream().filter(TestNode::isUp).toList();
    }

    private TestNode anyNode() {
        return running().getLast();
    }

    private void each(List<String> ids, Consumer<TestNode> action) {
        ids.forEach(id -> action.accept(nodes.get(Integer.parseInt(id))));
    }

    private static Duration time(List<String> words) {
        return Duration.parse("PT" + words.getLast());
    }

    private static int number(List<String> words) {
        return Integer.parseInt(words.getFirst());
    }
}
