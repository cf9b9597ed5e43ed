package io.stillframe.sim.cluster;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Revocations;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** No two nodes count on a lease of one key, unless a promise to the earlier leader has been revoked and would still last. */
final class SoleLeases {
    private record Lease(int node, Ranges ranges, Span span) {}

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
                Lease own = new Lease(host.nodeId(), ranges, span);
                leases.stream().filter(other -> other.span().overlaps(span)).forEach(other -> excuse(own, other));
                leases.add(own);
            }
        }
    }

    private void excuse(Lease one, Lease other) {
        if (!mayBeDeposed(one, other) && !mayBeDeposed(other, one)) {
            throw new AssertionError("node " + one.node() + " is not alone in holding a lease on " + other.span());
        }
        simulator.count("revoked leases beside their successors");
    }

    /** The terms of different ranges cannot be compared. */
    private boolean mayBeDeposed(Lease lease, Lease rival) {
        Key key = lease.span().intersect(rival.span()).start();
        Route own = lease.ranges().route(key);
        Route rivals = rival.ranges().route(key);
        return revocations.mayMislead(lease.node())
                && (own.range().id() != rivals.range().id() || own.term() < rivals.term());
    }
}
