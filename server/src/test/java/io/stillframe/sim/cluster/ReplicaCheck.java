package io.stillframe.sim.cluster;

import io.stillframe.audit.Mismatches;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** On a healed and quiet cluster, every range must come to have its replicas, and each must hold its whole history. */
final class ReplicaCheck {
    private static final PageLimits PAGE = new PageLimits(1 << 20, 10_000);
    private static final int ATTEMPTS = 120;

    private final World world;
    private final Terminal terminal;
    private final List<Host> hosts;

    ReplicaCheck(World world, Terminal terminal, List<Host> hosts) {
        this.world = world;
        this.terminal = terminal;
        this.hosts = hosts;
    }

    void awaitReads() {
        for (Key key : world.keys().all) {
            terminal.await("a read of " + key, client -> client.get(key));
        }
    }

    /** Replicas may still be moving, so only a fault that lasts counts. */
    void awaitAgreement() {
        for (int attempt = 1; ; attempt++) {
            List<NodeStatus> nodes = terminal.call(new Admin.ListNodes()).nodes();
            List<Admin.RangeInfo> ranges = terminal.call(new Admin.ListRanges()).ranges();
            try {
                check(nodes, ranges);
                return;
            } catch (AssertionError fault) {
                if (attempt == ATTEMPTS) {
                    nodes.forEach(node -> world.simulator().log(node::toString));
                    throw fault;
                }
                world.simulator().runFor(Duration.ofMillis(500));
            }
        }
    }

    /** No replica is corrupted here, so whatever the nodes' own comparison found and repaired was a bug or a false alarm. */
    void requireNoMismatchFound() {
        List<Mismatches.Mismatch> found =
                terminal.call(new Mismatches.ListMismatches()).mismatches();
        if (!found.isEmpty()) {
            throw new AssertionError("The nodes found replicas that differ: " + found);
        }
    }

    private void check(List<NodeStatus> nodes, List<Admin.RangeInfo> ranges) {
        Key next = Key.EMPTY;
        for (Admin.RangeInfo range : ranges) {
            List<NodeStatus> holders = nodes.stream()
                    .filter(node -> node.live() && range.replicas().contains(node.id()))
                    .toList();
            if (!range.start().equals(next) || holders.size() < world.shape().replicas()) {
                throw new AssertionError("No progress: a range is missing or lacks replicas, at " + range);
            }
            holders.forEach(node -> checkReplica(node, range));
            next = range.end();
        }
        for (NodeStatus node : nodes) {
            if (node.state() == NodeStatus.State.DRAINING && node.replicas() > 0) {
                throw new AssertionError("No progress: a drain does not end, at " + node);
            }
        }
        if (ranges.isEmpty() || !next.isEmpty()) {
            throw new AssertionError("The directory ends early: " + ranges);
        }
    }

    private void checkReplica(NodeStatus node, Admin.RangeInfo range) {
        String what = "Node " + node.id() + "'s replica of range " + range.id();
        Host host = hosts.stream()
                .filter(each -> each.address.equals(node.addr()))
                .findFirst()
                .orElseThrow();
        Store store = host.disk().store();
        if (store == null) {
            throw new AssertionError(what + " has no store");
        }
        Span span = new Span(range.start(), range.end());
        try (Store.Snapshot snapshot = store.snapshot()) {
            Selection retained = Selection.history(snapshot.gcThreshold(), Long.MAX_VALUE);
            List<Version> versions = new ArrayList<>();
            for (Cursor cursor = Cursor.at(span.start()); cursor != null; ) {
                Page page = snapshot.read(cursor, span.end(), retained, PAGE);
                versions.addAll(page.versions());
                cursor = page.resume();
            }
            world.ledger().requireExactly(what, versions, span, retained);
        } catch (DamagedStoreException damage) {
            throw new AssertionError("No progress: " + what + " stays damaged", damage);
        }
    }
}
