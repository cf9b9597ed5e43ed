package io.stillframe.sim.cluster;

import io.stillframe.protocol.Key;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Fails the run if more copies of a key vanish than faults have destroyed. The run must keep its history, and its logs must be
 * long enough that no replica is erased for having fallen behind.
 */
final class CopyCount {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    private final World world;
    private final List<Host> hosts;
    private final Map<Key, Set<String>> holders = new LinkedHashMap<>();
    private int lostDisks;

    CopyCount(World world, List<Host> hosts) {
        this.world = world;
        this.hosts = hosts;
        look();
    }

    /** Flushes every store, and from then on counts the keys that have all their copies. */
    void flushAndCount() {
        hosts.stream()
                .filter(host -> host.disk().store() != null)
                .forEach(host -> host.disk().store().flush());
        for (Key key : world.keys().all) {
            Set<String> found = new TreeSet<>();
            update(key, found);
            if (found.size() >= world.shape().replicas()) {
                holders.put(key, found);
            }
        }
    }

    void onDiskLost() {
        lostDisks++;
    }

    private void look() {
        holders.forEach((key, found) -> {
            update(key, found);
            if (found.size() < copiesWithoutFaults() - lostDisks) {
                throw new AssertionError(
                        "Copies have vanished: only %s hold %s, with %d disks lost".formatted(found, key, lostDisks));
            }
        });
        world.simulator().after(BETWEEN_LOOKS.toNanos(), this::look);
    }

    /**
     * Where replicas can move, one that missed a split may be removed from the left half, and so lose its outdated keys of the
     * right. Only a minority can miss a split.
     */
    private int copiesWithoutFaults() {
        int replicas = world.shape().replicas();
        return hosts.size() == replicas ? replicas : replicas / 2 + 1;
    }

    /** A host that is down counts as it last did. */
    private void update(Key key, Set<String> found) {
        for (Host host : hosts) {
            Store store = host.disk().store();
            if (store != null && store.latest(key).timestamp() > 0) {
                found.add(host.address);
            } else if (store != null) {
                found.remove(host.address);
            }
        }
    }
}
