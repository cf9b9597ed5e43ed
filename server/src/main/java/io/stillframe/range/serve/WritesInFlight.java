package io.stillframe.range.serve;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Which absent keys may get a version from the writes that this node has logged, and its store does not show yet. Any
 * thread may use it. A write's keys are all in one group, so only those of one group ever wait for each other here.
 */
final class WritesInFlight {
    private final Map<Key, Group> groups = new ConcurrentHashMap<>();

    private static final class Group {
        final Set<Footprint> writes = LinkedHashSet.newLinkedHashSet(1);
        final List<Lookout> lookouts = new ArrayList<>(0);
    }

    /** The keys to which one write may give a version even if they have no value. */
    static final class Footprint {
        private final Key group;
        private final Set<Key> keys;
        private boolean added;

        Footprint(Write write) {
            group = write.routingKey().group();
            keys = HashSet.newHashSet(write.steps().size());
            for (Step step : write.steps()) {
                if (mayWriteAbsentKey(step)) {
                    keys.add(step.key());
                }
            }
        }

        private static boolean mayWriteAbsentKey(Step step) {
            return switch (step) {
                case Step.Set set -> set.when() == Step.When.ALWAYS || set.when() == Step.When.IF_ABSENT;
                case Step.Increment _ -> true;
                case Step.Read _ -> false;
            };
        }
    }

    /** Notes which of its keys may have been written by a write that has ended since its opening. */
    final class Lookout {
        private final Key group;
        private final Set<Key> keys;
        private final Set<Key> written = ConcurrentHashMap.newKeySet();

        /** Writes of these keys wait if their turn is later. Only the range loop uses these two. */
        private Set<Key> reserved = Set.of();

        private long turn;

        private Lookout(List<Key> keys) {
            this.group = keys.getFirst().group();
            this.keys = new HashSet<>(keys);
        }

        boolean sawAnyOf(Set<Key> wanted) {
            return written.stream().anyMatch(wanted::contains);
        }

        /**
         * For the range loop. Whether a write of any of these keys is in flight. If so, those whose turn is later are held
         * back until this is closed, or a stream of them would keep it waiting for ever.
         */
        boolean waitsFor(Set<Key> wanted, long ownTurn) {
            change(group, found -> {
                boolean busy = found.writes.stream()
                        .anyMatch(write -> common(write.keys, wanted).findAny().isPresent());
                reserved = busy ? wanted : Set.of();
                turn = ownTurn;
            });
            return !reserved.isEmpty();
        }

        /** Closing it again does nothing. */
        void close() {
            change(group, found -> found.lookouts.remove(this));
        }

        private boolean holdsBack(Footprint write, long writesTurn) {
            return turn < writesTurn && common(write.keys, reserved).findAny().isPresent();
        }
    }

    /** The keys must be in one group. */
    Lookout lookOutFor(List<Key> keys) {
        Lookout lookout = new Lookout(keys);
        change(lookout.group, group -> group.lookouts.add(lookout));
        return lookout;
    }

    /** For the range loop, before the write is logged. Returns false if it must wait for one whose turn is earlier. */
    boolean tryAdd(Footprint write, long turn) {
        change(write.group, group -> {
            write.added = group.lookouts.isEmpty()
                    || group.lookouts.stream().noneMatch(lookout -> lookout.holdsBack(write, turn));
            if (write.added) {
                group.writes.add(write);
            }
        });
        return write.added;
    }

    /** Call it once the store shows the write, or the leadership under which it was logged has ended. */
    void remove(Footprint write, Response outcome) {
        boolean wroteNothing = switch (outcome) {
            case Response.Written written -> !written.applied();
            case Response.Failure failure -> failure.code() != ErrorCode.UNKNOWN;
            default -> false;
        };
        change(write.group, group -> {
            group.writes.remove(write);
            if (!wroteNothing) {
                group.lookouts.forEach(
                        lookout -> common(write.keys, lookout.keys).forEach(lookout.written::add));
            }
        });
    }

    private static Stream<Key> common(Set<Key> some, Set<Key> others) {
        return some.size() <= others.size() ? some.stream().filter(others::contains) : common(others, some);
    }

    private void change(Key name, Consumer<Group> change) {
        groups.compute(name, (_, known) -> {
            Group group = known == null ? new Group() : known;
            change.accept(group);
            return group.writes.isEmpty() && group.lookouts.isEmpty() ? null : group;
        });
    }
}
