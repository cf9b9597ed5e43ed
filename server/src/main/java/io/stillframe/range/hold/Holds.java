package io.stillframe.range.hold;

import static io.stillframe.runtime.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica's holds and decisions. */
public final class Holds {
    /** The holds of an undecided try. Other threads read only its bytes. */
    static final class OfTry {
        private final List<Hold> holds = new ArrayList<>(1);
        private final int sharedAnchorBytes;
        final AtomicLong heapBytes = new AtomicLong();

        private OfTry(Hold first) {
            sharedAnchorBytes = first.span == null ? first.anchor.length() : 0;
        }
    }

    private final Map<Key, KeyHolds> byKey = new HashMap<>();
    private final Map<TryId, OfTry> undecided = new ConcurrentHashMap<>();
    private final Set<Hold> onSpans = new LinkedHashSet<>();
    private final SequencedSet<Hold> oldestFirst = new LinkedHashSet<>();
    private final SequencedMap<TryId, Decision> decisions = new LinkedHashMap<>();
    private final List<KeyHolds> unpublished = new ArrayList<>();
    private final Map<Key, HeldKeys.Held> published = new ConcurrentHashMap<>();
    private long heapBytes;

    public boolean isEmpty() {
        return oldestFirst.isEmpty() && decisions.isEmpty();
    }

    public boolean isHeld(Key key) {
        return byKey.containsKey(key);
    }

    public boolean isAnyHeld(Span span) {
        return oldestFirst.stream().anyMatch(hold -> hold.within(span) != null);
    }

    /** Whether a hold in the span has yet to write a version. */
    public boolean mayWriteIn(Span span) {
        return byKey.values().stream().anyMatch(held -> held.access() != Access.READ && span.contains(held.key));
    }

    /** Whether a hold may yet write a version at or below the timestamp. */
    public boolean mayWriteUpTo(long timestamp) {
        return lowestFloor() < timestamp;
    }

    /** Whether another try holds a span with the key. */
    public boolean isScanned(Key key, @Nullable TryId writer) {
        return !onSpans.isEmpty() && onSpans.stream().anyMatch(hold -> hold.keepsOut(key, writer));
    }

    public boolean isAnyHeldBy(TryId id, Set<Key> keys, boolean countsStartsOfSpans) {
        OfTry own = undecided.get(id);
        return own != null
                && own.holds.stream()
                        .anyMatch(hold -> (hold.span == null || countsStartsOfSpans) && keys.contains(hold.key));
    }

    /** Whether a write may be evaluated on the stored versions, as if its keys were free. Only its sums may then be off. */
    public boolean admit(TryId id, Map<Key, KeyUse> uses) {
        for (Map.Entry<Key, KeyUse> use : uses.entrySet()) {
            if (use.getValue().access() != Access.READ && isScanned(use.getKey(), id)) {
                return false;
            }
            KeyHolds held = byKey.get(use.getKey());
            if (held != null && !held.admits(id, use.getValue())) {
                return false;
            }
        }
        return true;
    }

    /** The base is the key's stored integer. It counts only for the first adder. */
    public void add(Hold hold, long base) {
        if (hold.span == null) {
            KeyHolds held = byKey.computeIfAbsent(hold.key, KeyHolds::new);
            if (held.holds.isEmpty()) {
                held.base = base;
            }
            held.holds.add(hold);
            noteChanged(held);
        } else {
            onSpans.add(hold);
        }
        long bytes = hold.heapBytes();
        if (!hold.committed) {
            OfTry own = undecided.computeIfAbsent(hold.id, _ -> new OfTry(hold));
            bytes += own.holds.isEmpty() ? own.sharedAnchorBytes : 0;
            own.holds.add(hold);
            own.heapBytes.addAndGet(bytes);
        }
        oldestFirst.add(hold);
        heapBytes += bytes;
    }

    /**
     * Ends a try's holds, and gives out the versions that are then due. A hold that was prepared after the commit is a
     * late duplicate, and is dropped as an aborted one is.
     */
    public void resolve(TryId id, long commit, Consumer<Version> put) {
        OfTry own = undecided.remove(id);
        if (own == null) {
            return;
        }
        heapBytes -= own.sharedAnchorBytes;
        for (Hold hold : own.holds) {
            if (hold.span != null) {
                remove(onSpans, hold);
                continue;
            }
            KeyHolds held = holdsOn(hold.key);
            if (commit > hold.preparedAt && hold.use.access() != Access.READ) {
                check(commit > hold.floor, "a try commits above its floors");
                hold.floor = commit - 1;
                hold.committed = true;
            } else {
                remove(held.holds, hold);
            }
            writeDue(held, put);
        }
    }

    /** Notes that a try cannot commit at or below the floor, and gives out the versions that are then due. */
    public void raise(TryId id, long floor, Consumer<Version> put) {
        OfTry own = undecided.get(id);
        for (Hold hold : own == null ? List.<Hold>of() : own.holds) {
            hold.floor = Math.max(hold.floor, floor);
            if (hold.span == null) {
                writeDue(holdsOn(hold.key), put);
            }
        }
    }

    /**
     * The versions of the increments that have committed and only wait their turn, if all undecided tries abort. Those up to
     * a key's newest version are taken to be in that.
     */
    public List<Version> queuedVersions(Function<Key, Version> newest) {
        Holds queued = new Holds();
        for (Hold hold : oldestFirst) {
            Version base = hold.committed ? newest.apply(hold.key) : null;
            if (base != null && base.timestamp() <= hold.floor) {
                byte[] digits = base.value();
                queued.add(hold, digits == null ? 0 : Long.parseLong(new String(digits, StandardCharsets.US_ASCII)));
            }
        }
        List<Version> versions = new ArrayList<>();
        List.copyOf(queued.unpublished).forEach(held -> queued.writeDue(held, versions::add));
        return versions;
    }

    private void writeDue(KeyHolds held, Consumer<Version> put) {
        noteChanged(held);
        while (!held.holds.isEmpty()) {
            Hold earliest = held.earliest();
            if (!earliest.committed) {
                return;
            }
            put.accept(held.versionOf(earliest));
            remove(held.holds, earliest);
        }
        byKey.remove(held.key);
    }

    private void remove(Collection<Hold> fellows, Hold hold) {
        fellows.remove(hold);
        oldestFirst.remove(hold);
        heapBytes -= hold.heapBytes();
    }

    private KeyHolds holdsOn(Key key) {
        return requireNonNull(byKey.get(key));
    }

    public void keep(Decision decision) {
        decisions.put(decision.id(), decision);
        heapBytes += decision.heapBytes();
    }

    public void forget(TryId id) {
        Decision decision = decisions.remove(id);
        heapBytes -= decision == null ? 0 : decision.heapBytes();
    }

    public @Nullable Decision decisionOf(TryId id) {
        return decisions.get(id);
    }

    /** In the order of their prepares. */
    public Collection<Hold> all() {
        return oldestFirst;
    }

    public long baseOf(Hold hold) {
        return hold.span == null ? holdsOn(hold.key).base : 0;
    }

    /** In the order of their timestamps. */
    public Collection<Decision> decisions() {
        return decisions.values();
    }

    /** What the ranges have within the span, as after a split or a merge. Their own {@link HeldKeys} stay as they are. */
    public static Holds within(Span span, List<Holds> ranges) {
        Holds result = new Holds();
        Map<Key, Long> bases = new HashMap<>();
        ranges.forEach(range -> range.byKey.forEach((key, held) -> bases.put(key, held.base)));
        ranges.stream()
                .flatMap(range -> range.all().stream())
                .flatMap(hold -> Stream.ofNullable(hold.within(span)))
                .sorted(Comparator.comparingLong(hold -> hold.preparedAt))
                .forEachOrdered(hold -> result.add(hold, bases.getOrDefault(hold.key, 0L)));
        ranges.stream()
                .flatMap(range -> range.decisions().stream())
                .filter(decision -> span.contains(decision.anchor()))
                .sorted(Comparator.comparingLong(Decision::commit))
                .forEachOrdered(result::keep);
        return result;
    }

    private void noteChanged(KeyHolds held) {
        if (!held.changed) {
            held.changed = true;
            unpublished.add(held);
        }
    }

    /** Call it only once the store shows every version that has been given out. */
    public HeldKeys publish() {
        for (KeyHolds held : unpublished) {
            held.changed = false;
            if (held.holds.isEmpty()) {
                published.remove(held.key);
            } else {
                published.put(held.key, held.summary());
            }
        }
        unpublished.clear();
        long oldest = Math.min(
                oldestFirst.isEmpty() ? Long.MAX_VALUE : oldestFirst.getFirst().preparedAt,
                decisions.isEmpty()
                        ? Long.MAX_VALUE
                        : decisions.firstEntry().getValue().commit());
        return isEmpty()
                ? HeldKeys.NONE
                : new HeldKeys(
                        published,
                        undecided,
                        onSpans.isEmpty() ? List.of() : List.copyOf(onSpans),
                        lowestFloor(),
                        oldest,
                        heapBytes);
    }

    private long lowestFloor() {
        long lowest = HeldKeys.NO_FLOOR;
        for (Hold hold : oldestFirst) {
            if (hold.preparedAt >= lowest) {
                break;
            }
            if (hold.use.access() != Access.READ) {
                lowest = Math.min(lowest, hold.floor);
            }
        }
        return lowest;
    }
}
