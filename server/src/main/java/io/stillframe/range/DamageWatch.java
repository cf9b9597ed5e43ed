package io.stillframe.range;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.FailedReadException;
import io.stillframe.disk.FileReads;
import io.stillframe.environment.Environment;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.StillframeException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the store and the work that reads it, and tells the layers above what damage has been met.
 *
 * <p>Damage never stops the node. A backup reads all nodes at once, and all collect the same history together, so two
 * holders of a range would give up their data in the same minute. See {@code journal/replica-audit.md}.
 */
public final class DamageWatch {
    private final Environment environment;
    private final CompletableFuture<String> found = new CompletableFuture<>();

    private volatile Needs needs = new Needs(List.of(), List.of(), List.of(), List.of(), List.of());
    private final Map<Long, RangeDescriptor> unreported = new ConcurrentSkipListMap<>();

    /**
     * What this node's replicas lack.
     *
     * @param damaged the ids of those that cannot read all their keys, or differ
     * @param differing those of them that a majority's running hash has contradicted
     * @param disputed those whose ranges' hashes differ with no majority
     * @param uncompared leaders that cannot send a copy, since they have no state that a majority has confirmed
     * @param toCopy those whose leaders should be asked to copy them again
     */
    public record Needs(
            List<Long> damaged, List<Long> differing, List<Long> disputed, List<Long> uncompared, List<Route> toCopy) {
        public List<Long> unreadable() {
            Set<Long> readable = Set.copyOf(differing);
            return damaged.stream().filter(id -> !readable.contains(id)).toList();
        }
    }

    public DamageWatch(Environment environment) {
        this.environment = environment;
    }

    /** Notes damage, and stops the node if its disk fails or the store has a bug. The caller gets every failure too. */
    public <T extends @Nullable Object> T read(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (DamagedStoreException damage) {
            throw noted(damage);
        } catch (StillframeException refusal) {
            throw refusal;
        } catch (RuntimeException failure) {
            Path unread = FailedReadException.fileBehind(failure);
            if (unread != null && FileReads.isUnreadable(unread)) {
                throw noted(new DamagedStoreException("the disk cannot read " + unread, failure));
            }
            environment.halt(failure);
            throw failure;
        }
    }

    public DamagedStoreException noted(DamagedStoreException damage) {
        if (!damage.isConfined()) {
            found.complete(String.valueOf(damage.getMessage()));
        }
        return damage;
    }

    public void noteDifference(RangeDescriptor range) {
        unreported.put(range.id(), range);
    }

    /** The replicas found to differ since the last call, even if they have been copied again by now. */
    public List<RangeDescriptor> takeDifferences() {
        List<RangeDescriptor> taken = List.copyOf(unreported.values());
        taken.forEach(range -> unreported.remove(range.id()));
        return taken;
    }

    public Needs needs() {
        return needs;
    }

    public void publish(Needs present) {
        needs = present;
    }

    /** Completes with the first damage that is not confined to some keys, so that the whole node must be rebuilt. */
    public CompletableFuture<String> found() {
        return found.copy();
    }

    public boolean isConfined() {
        return !found.isDone();
    }
}
