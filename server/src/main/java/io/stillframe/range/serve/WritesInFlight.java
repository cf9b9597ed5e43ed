package io.stillframe.range.serve;

import io.stillframe.protocol.Key;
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

    /** Notes which of its keys are named by a write that is in flight at any time between its opening and closing. */
    final class Lookout {
        private final Key group;
        private final Set<Key> keys;
        private final Set<Key> named = ConcurrentHashMap.newKeySet();

        private Lookout(List<Key> keys) {
            this.group = keys.getFirst().group();
            this.keys = new HashSet<>(keys);
        }

        boolean sawAnyOf(Set<Key> wanted) {
            return named.stream().anyMatch(wanted::contains);
        }

        /** Closing it again does nothing. */
        void close() {
            change(group, found -> found.lookouts.remove(this));
        }

        private void see(Footprint write) {
            boolean fewer = write.keys.size() < keys.size();
            Set<Key> others = fewer ? keys : write.keys;
            for (Key key : fewer ? write.keys : keys) {
                if (others.contains(key)) {
                    named.add(key);
                }
            }
        }
    }

    /** The keys must be in one group. */
    Lookout lookOutFor(List<Key> keys) {
        Lookout lookout = new Lookout(keys);
        change(lookout.group, group -> {
            group.writes.forEach(lookout::see);
            group.lookouts.add(lookout);
        });
        return lookout;
    }

    /** Call it before the write is logged. */
    void add(Footprint write) {
        change(write.group, group -> {
            group.lookouts.forEach(lookout -> lookout.see(write));
            group.writes.add(write);
        });
    }

    /** Call it once the store shows the write, or the leadership under which it was logged has ended. */
    void remove(Footprint write) {
        change(write.group, group -> group.writes.remove(write));
    }

    private void change(Key name, Consumer<Group> change) {
        groups.compute(name, (_, known) -> {
            Group group = known == null ? new Group() : known;
            change.accept(group);
            return group.writes.isEmpty() && group.lookouts.isEmpty() ? null : group;
        });
    }
}
