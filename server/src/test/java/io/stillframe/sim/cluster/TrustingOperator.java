package io.stillframe.sim.cluster;

import io.stillframe.audit.DifferingReplicas.TrustReplica;
import io.stillframe.range.DamageWatch.Needs;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Runs {@code range trust} for each replica on these hosts that has had a certain need at two looks in a row. */
record TrustingOperator(
        Simulator simulator, Terminal terminal, List<Host> hosts, Function<Needs, List<Long>> need, String counter) {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(15);

    void start() {
        look(List.of());
    }

    private void look(List<TrustReplica> seenBefore) {
        List<TrustReplica> seen = new ArrayList<>();
        for (Host host : hosts) {
            Ranges ranges = host.ranges();
            if (ranges != null) {
                need.apply(ranges.integrity().damage().needs())
                        .forEach(id -> seen.add(new TrustReplica(id, host.nodeId())));
            }
        }
        seen.stream().filter(seenBefore::contains).forEach(trust -> {
            simulator.count(counter);
            // Another node may be waiting to join, for a metadata leader that needs this very word.
            hosts.stream()
                    .filter(host -> host.nodeId() == trust.node())
                    .forEach(host -> terminal.sendTo(host.address, trust));
        });
        simulator.after(BETWEEN_LOOKS.toNanos(), () -> look(seen));
    }
}
