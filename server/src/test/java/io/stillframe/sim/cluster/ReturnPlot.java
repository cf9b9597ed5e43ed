package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.RangeChange;
import io.stillframe.range.Ranges;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A node is down while its ranges are split and their parts move. It returns only after the loss, and is sent copies of the parts
 * that live. The repair must still end with every write that the node had when it left.
 */
final class ReturnPlot {
    private static final PageLimits PAGE = new PageLimits(1 << 20, 10_000);

    private final Simulator simulator;
    private final Terminal terminal;
    private final List<Host> hosts;
    private final Host absent;
    private final Set<Key> held = new TreeSet<>();

    ReturnPlot(Simulator simulator, Terminal terminal, List<Host> hosts) {
        this.simulator = simulator;
        this.terminal = terminal;
        this.hosts = hosts;
        absent = simulator.pick(hosts);
    }

    /** Returns the nodes that are to be lost: all others that have some of its keys. */
    List<Integer> leave() {
        terminal.call(new Admin.SetSetting("replication.dead-after", simulator.pick(List.of("5s", "2m", "2m"))));
        held.addAll(writesOnItsDisk());
        simulator.runFor(Duration.ofSeconds(1));
        held.retainAll(writesOnItsDisk());
        List<Key> inner = Clerks.GROUPS.stream()
                .map(Key::of)
                .filter(group -> held.stream().anyMatch(Span.ofPrefix(group)::contains))
                .filter(group -> !rangeOf(group).span().start().equals(group))
                .toList();
        Key doomed = inner.isEmpty() ? anyGroup() : simulator.pick(inner);
        Key left = rangeOf(doomed).span().start();
        absent.keepDown();
        simulator.runFor(Duration.ofSeconds(5));
        terminal.send(new Admin.SplitRanges(List.of(doomed, anyGroup())));
        for (int moves = simulator.random().nextInt(1, 5); moves > 0; moves--) {
            simulator.runFor(Duration.ofSeconds(1));
            replaceSomeVoter(simulator.chance(0.7) ? left : anyGroup());
        }
        simulator.runFor(Duration.ofSeconds(1));
        return rangeOf(doomed).voters().stream()
                .filter(voter -> voter != absent.nodeId())
                .toList();
    }

    /** Unlike the placer, it may leave the absent node in. */
    private void replaceSomeVoter(Key key) {
        RangeDescriptor range = rangeOf(key);
        List<Integer> spare = hosts.stream()
                .filter(host -> host != absent && !range.hasMember(host.nodeId()))
                .map(Host::nodeId)
                .toList();
        if (!spare.isEmpty()) {
            change(range, new RangeChange.AddReplica(simulator.pick(spare)));
            simulator.runFor(Duration.ofMillis(500));
            change(
                    range,
                    new RangeChange.RemoveReplica(
                            simulator.pick(range.voters()), range.voters().size()));
        }
    }

    private void change(RangeDescriptor range, RangeChange change) {
        running().forEach(ranges -> ranges.change(range.id(), change));
    }

    private RangeDescriptor rangeOf(Key key) {
        return running()
                .flatMap(ranges -> Stream.ofNullable(ranges.route(key)))
                .map(Route::range)
                .max(Comparator.comparingLong(RangeDescriptor::generation))
                .orElseThrow();
    }

    private Stream<Ranges> running() {
        return hosts.stream().flatMap(host -> Stream.ofNullable(host.ranges()));
    }

    void comeBack() {
        absent.letStart();
        for (int steps = simulator.random().nextInt(12); steps > 0; steps--) {
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(20), Duration.ofSeconds(4))));
            Ranges ranges = absent.ranges();
            if (ranges != null && !ranges.remnants().isEmpty()) {
                simulator.count("looks that found a remnant");
            }
            switch (simulator.random().nextInt(8)) {
                case 0 -> absent.process().kill();
                case 1 -> absent.process().cutPower();
                case 2, 3, 4 -> terminal.send(new Admin.MoveLease(anyGroup(), absent.nodeId()));
                default -> {}
            }
        }
    }

    void judge(List<Version> state) {
        Set<Key> missing = new TreeSet<>(held);
        state.forEach(version -> missing.remove(version.key()));
        assertThat(missing)
                .as("the lost writes that %s had when it left", absent.machine)
                .isEmpty();
    }

    private Key anyGroup() {
        return Key.of(simulator.pick(Clerks.GROUPS));
    }

    private Set<Key> writesOnItsDisk() {
        Set<Key> keys = new TreeSet<>();
        Ranges ranges = absent.ranges();
        Store store = absent.disk().store();
        if (ranges == null || store == null) {
            return keys;
        }
        CompletableFuture<List<ReplicaStatus>> replicas = ranges.replicas();
        simulator.await("a list of replicas", Terminal.PATIENCE, replicas::isDone);
        List<Span> spans = replicas.resultNow().stream()
                .filter(ReplicaStatus::hasData)
                .map(replica -> replica.route().range())
                .filter(RangeDescriptor::holdsKeys)
                .map(RangeDescriptor::span)
                .toList();
        try (Store.Snapshot snapshot = store.snapshot()) {
            Selection all = Selection.history(snapshot.gcThreshold(), Long.MAX_VALUE);
            for (String group : Clerks.GROUPS) {
                Span writes = Span.ofPrefix(Key.of(group + "write/"));
                for (Cursor from = Cursor.at(writes.start()); from != null; ) {
                    Page page = snapshot.read(from, writes.end(), all, PAGE);
                    page.versions().stream()
                            .map(Version::key)
                            .filter(key -> spans.stream().anyMatch(span -> span.contains(key)))
                            .forEach(keys::add);
                    from = page.resume();
                }
            }
        }
        return keys;
    }
}
