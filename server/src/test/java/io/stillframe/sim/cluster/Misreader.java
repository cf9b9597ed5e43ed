package io.stillframe.sim.cluster;

import io.stillframe.audit.Mismatches;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.DamageWatch.Needs;
import io.stillframe.range.Ranges;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes one host's replicas apply some writes differently: its store finds a value under keys that have none. The writes only
 * read such a key, so that hashes come to differ while every other check still holds.
 */
final class Misreader {
    private static final String SUFFIX = "?misread";
    private static final Duration GAP_MAX = Duration.ofSeconds(12);
    private static final Duration SETTLING = Duration.ofSeconds(15);

    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private final Host host;
    private final Set<Integer> suspects = new HashSet<>();
    private boolean stopped;

    /** The host must be the only one that loses data, since a replica that differs is as good as lost. */
    Misreader(World world, Terminal terminal, Host host) {
        this.world = world;
        this.simulator = world.simulator();
        this.terminal = terminal;
        this.host = host;
        if (simulator.chance(0.4)) {
            strikeLater();
        }
    }

    /** What the store of the host finds in place of the truth. */
    static Version misread(Key key, Version found) {
        return key.toString().endsWith(SUFFIX) ? new Version(key, 1, new byte[1]) : found;
    }

    /** From now on an operator who knows the culprit ends each dispute that lasts, as when the third replica needs a copy. */
    void stop(List<Host> hosts) {
        stopped = true;
        if (!suspects.isEmpty()) {
            List<Host> sound = hosts.stream().filter(each -> each != host).toList();
            new TrustingOperator(simulator, terminal, sound, Needs::disputed, "disputes ended by an operator").start();
        }
    }

    private void strikeLater() {
        simulator.after(simulator.between(Duration.ofMillis(50), GAP_MAX), () -> {
            if (!stopped) {
                strike();
                strikeLater();
            }
        });
    }

    private void strike() {
        Store store = host.disk().store();
        if (store == null || host.nodeId() == 0) {
            return;
        }
        Key key = Key.of(simulator.pick(world.keys().all) + SUFFIX);
        simulator.log(() -> "FAULT " + host.machine + " misreads " + key);
        suspects.add(host.nodeId());
        world.misreadingStores().add(store);
        terminal.persist(client -> client.write(new Write(List.of(), List.of(new Step.Read(key)), false)));
    }

    /** On a healed cluster, no difference may be left. A restart would have every replica compared anew, so this comes first. */
    void requireEqualHashes(List<Host> hosts) {
        world.misreadingStores().clear();
        long deadlineNanos = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        for (List<String> unequal = unequalReplicas(hosts); !unequal.isEmpty(); unequal = unequalReplicas(hosts)) {
            if (simulator.nowNanos() > deadlineNanos) {
                throw new AssertionError("Replicas have different hashes at one index: " + unequal);
            }
            simulator.runFor(Duration.ofMillis(500));
        }
    }

    /** Whatever else the nodes found and repaired was a bug or a false alarm. */
    void requireNoOtherMismatchFound() {
        List<Mismatches.Mismatch> found =
                terminal.call(new Mismatches.ListMismatches()).mismatches();
        found.forEach(_ -> simulator.count("replicas found to differ"));
        if (!found.stream().allMatch(mismatch -> suspects.contains(mismatch.node()))) {
            throw new AssertionError("The nodes found sound replicas to differ: " + found);
        }
    }

    /** A replica that has been taken out of service stays behind, so it counts too. */
    private List<String> unequalReplicas(List<Host> hosts) {
        List<String> unequal = new ArrayList<>();
        Map<List<Long>, Long> hashes = new HashMap<>();
        for (Host each : hosts) {
            Ranges ranges = each.ranges();
            if (ranges == null) {
                continue;
            }
            CompletableFuture<List<ReplicaStatus>> replicas = ranges.replicas();
            simulator.await("a node's replicas", SETTLING, () -> replicas.isDone() || each.ranges() != ranges);
            for (ReplicaStatus replica : replicas.getNow(List.of())) {
                List<Long> place = List.of(replica.route().range().id(), replica.appliedIndex());
                if (hashes.computeIfAbsent(place, _ -> replica.appliedHash()) != replica.appliedHash()) {
                    unequal.add(each.machine + " has " + replica);
                }
            }
            ranges.integrity()
                    .damage()
                    .needs()
                    .differing()
                    .forEach(id -> unequal.add(each.machine + " differs in " + id));
            ranges.integrity().damage().needs().disputed().forEach(id -> unequal.add(each.machine + " disputes " + id));
        }
        return unequal;
    }
}
