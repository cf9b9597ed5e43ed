package io.stillframe.sim.cluster;

import io.stillframe.protocol.Span;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Revocations;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** No two nodes count on a lease of one key, unless a promise to one of them has been revoked and would still last. */
final class SoleLeases {
    private record Lease(int node, Span span) {}

    private final Simulator simulator;
    private final List<Host> hosts;
    private final Revocations revocations;

    SoleLeases(Simulator simulator, List<Host> hosts) {
        this.simulator = simulator;
        this.hosts = hosts;
        revocations = new Revocations(simulator);
    }

    void check(List<Host> holders) {
        revocations.review(
                hosts.stream().flatMap(host -> Stream.ofNullable(host.ranges())).toList(),
                hosts.stream().map(Host::nodeId).toList());
        List<Lease> leases = new ArrayList<>();
        for (Host host : holders) {
            Ranges ranges = host.ranges();
            for (Span span :
                    ranges == null ? List.<Span>of() : ranges.leaseTime().spans()) {
                leases.stream().filter(other -> other.span().overlaps(span)).forEach(other -> excuse(host, other));
                leases.add(new Lease(host.nodeId(), span));
            }
        }
    }

    private void excuse(Host host, Lease other) {
        if (!revocations.mayMislead(host.nodeId()) && !revocations.mayMislead(other.node())) {
            throw new AssertionError(host.machine + " is not alone in holding a lease on " + other.span());
        }
        simulator.count("revoked leases beside their successors");
    }
}
