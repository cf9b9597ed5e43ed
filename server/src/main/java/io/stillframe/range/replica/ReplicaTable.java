package io.stillframe.range.replica;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * This node's replicas, by id and by key. Their spans never overlap. Any thread may look one up by key. After a restart, a
 * range that has no replica may still be on this node: ask {@link #replay}.
 */
public final class ReplicaTable {
    /** Copied on each change, which is rare, so that a lookup is one binary search without a lock. */
    private record ByKey(Key[] starts, Replica[] replicas) {}

    public final LogReplay replay = new LogReplay();

    private final Map<Long, Replica> byId = new LinkedHashMap<>();
    private final LongAdder visits = new LongAdder();
    private final LongAccumulator longestWalk = new LongAccumulator(Math::max, 0);
    private volatile ByKey byKey = new ByKey(new Key[0], new Replica[0]);

    public @Nullable Replica get(long id) {
        return byId.get(id);
    }

    /** For a start, a stop or a repair. Whatever runs again and again takes a {@link ReplicaWalk}. */
    public Collection<Replica> all() {
        countVisits(byId.size());
        return byId.values();
    }

    /**
     * The one walk of a serving node that cannot go in slices, and is not counted: the proof for a new timeline rests on how all
     * replicas stand at one moment.
     */
    public List<Replica> atOneMoment() {
        return snapshot();
    }

    /** The present replicas in key order, and last the metadata group's. It copies nothing, and never changes. */
    List<Replica> snapshot() {
        Replica[] ofKeys = byKey.replicas();
        Replica meta = byId.get(RangeDescriptor.META_ID);
        return new AbstractList<>() {
            @Override
            public Replica get(int index) {
                return meta != null && index == ofKeys.length ? meta : ofKeys[index];
            }

            @Override
            public int size() {
                return ofKeys.length + (meta == null ? 0 : 1);
            }
        };
    }

    /** Any thread. Up to so many replicas in key order, around the one that can hold the key. */
    public List<Replica> around(Key key, int limit) {
        ByKey table = byKey;
        int at = Arrays.binarySearch(table.starts(), key);
        int count = Math.min(limit, table.replicas().length);
        int first = Math.clamp((at >= 0 ? at : -at - 2) - count / 2, 0, table.replicas().length - count);
        countVisits(count);
        return Arrays.asList(table.replicas()).subList(first, first + count);
    }

    /** Any thread. For a walk, which counts its own visits. */
    List<Replica> ofKeys() {
        return Arrays.asList(byKey.replicas());
    }

    void countVisits(int count) {
        visits.add(count);
        longestWalk.accumulate(count);
    }

    /** The most replicas that were taken at once, since the last call. */
    public long takeLongestWalk() {
        return longestWalk.getThenReset();
    }

    /** How often a tick or a walk has looked at a replica. */
    public long visits() {
        return visits.sum();
    }

    /** The only replica that can hold the key. The caller checks that against the replica's view. */
    public @Nullable Replica floor(Key key) {
        ByKey table = byKey;
        int found = Arrays.binarySearch(table.starts(), key);
        int index = found >= 0 ? found : -found - 2;
        return index < 0 ? null : table.replicas()[index];
    }

    /** The replica whose span ends at the key. */
    public @Nullable Replica endingAt(Key key) {
        ByKey table = byKey;
        int found = Arrays.binarySearch(table.starts(), key);
        int index = found >= 0 ? found - 1 : -found - 2;
        return index >= 0 && table.replicas()[index].shape().span().end().equals(key) ? table.replicas()[index] : null;
    }

    /** The replica with data that has yet to apply the split which made this range. */
    public @Nullable Replica parentOf(RangeDescriptor range) {
        Replica found = range.holdsKeys() ? floor(range.span().start()) : null;
        return found != null
                        && found.id != range.id()
                        && found.hasData()
                        && found.shape().span().contains(range.span().start())
                        && found.shape().generation() < range.generation()
                ? found
                : null;
    }

    /** The replicas of user keys, in key order. The caution at {@link #all} applies. */
    public List<Replica> inKeyOrder() {
        Replica[] all = byKey.replicas();
        countVisits(all.length);
        return Arrays.asList(all);
    }

    /** Other ranges' replicas that claim some of this range's keys. */
    public List<Replica> overlapping(RangeDescriptor range) {
        List<Replica> found = range.holdsKeys() ? overlapping(range.span()) : new ArrayList<>();
        found.removeIf(replica -> replica.id == range.id());
        return found;
    }

    public List<Replica> overlapping(Span span) {
        List<Replica> found = new ArrayList<>();
        ByKey table = byKey;
        int at = Arrays.binarySearch(table.starts(), span.start());
        int first = at >= 0 ? at : Math.max(0, -at - 2);
        for (int i = first; i < table.starts().length && span.endsAfter(table.starts()[i]); i++) {
            if (table.replicas()[i].shape().span().overlaps(span)) {
                found.add(table.replicas()[i]);
            }
        }
        return found;
    }

    public void add(Replica replica) {
        RangeDescriptor range = replica.descriptor();
        check(overlapping(range).isEmpty() && !byId.containsKey(replica.id), "a key has one replica on a node");
        byId.put(replica.id, replica);
        if (range.holdsKeys()) {
            ByKey table = byKey;
            int at = -Arrays.binarySearch(table.starts(), replica.start) - 1;
            byKey = new ByKey(with(table.starts(), at, replica.start), with(table.replicas(), at, replica));
        }
    }

    /** Fills an empty table, without a copy for each replica. */
    public void fill(List<Replica> replicas) {
        check(byId.isEmpty(), "the table is filled once");
        replicas.forEach(replica -> byId.put(replica.id, replica));
        Replica[] sorted = replicas.stream()
                .filter(replica -> replica.descriptor().holdsKeys())
                .sorted(Comparator.comparing(replica -> replica.start))
                .toArray(Replica[]::new);
        for (int i = 1; i < sorted.length; i++) {
            check(!sorted[i - 1].shape().span().endsAfter(sorted[i].start), "a key has one replica on a node");
        }
        byKey = new ByKey(Arrays.stream(sorted).map(replica -> replica.start).toArray(Key[]::new), sorted);
    }

    public void remove(Replica replica) {
        byId.remove(replica.id);
        ByKey table = byKey;
        int at = Arrays.binarySearch(table.starts(), replica.start);
        if (at >= 0 && table.replicas()[at] == replica) {
            byKey = new ByKey(without(table.starts(), at), without(table.replicas(), at));
        }
    }

    private static <T> T[] with(T[] items, int at, T item) {
        T[] more = Arrays.copyOf(items, items.length + 1);
        System.arraycopy(items, at, more, at + 1, items.length - at);
        more[at] = item;
        return more;
    }

    private static <T> T[] without(T[] items, int at) {
        T[] fewer = Arrays.copyOf(items, items.length - 1);
        System.arraycopy(items, at + 1, fewer, at, fewer.length - at);
        return fewer;
    }
}
