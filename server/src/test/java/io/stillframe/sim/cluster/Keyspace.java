package io.stillframe.sim.cluster;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The few keys that a run fights over. Restores have their own, which lie between those of clients. */
final class Keyspace {
    static final Key RESTORED_PREFIX = Key.of("r/");
    static final Span RESTORED = Span.ofPrefix(RESTORED_PREFIX);
    static final List<Span> CLIENT_SPANS =
            List.of(Span.ALL.withEnd(RESTORED.start()), Span.ALL.withStart(RESTORED.end()));

    final List<Key> registers = new ArrayList<>();
    final List<Key> counters = new ArrayList<>();
    final List<List<Key>> groups = new ArrayList<>();
    final List<Key> restored = new ArrayList<>();

    /** The bank's, if the run has one. */
    final List<Key> accounts = new ArrayList<>();

    /** The tenants', each in a group of its own. */
    final List<Key> expiring = new ArrayList<>();

    /** Every key that clients use. */
    final List<Key> all = new ArrayList<>();

    Keyspace(RandomGenerator random, boolean hasBank, boolean hasExpiry) {
        int size = random.nextInt(2, 9);
        for (char letter = 'a'; letter < 'a' + size; letter++) {
            registers.add(Key.of(letter + "/register"));
            counters.add(Key.of(letter + "/counter"));
            restored.add(Key.of("r/" + letter + "1"));
            restored.add(Key.of("r/" + letter + "2"));
            if (hasBank) {
                accounts.add(Key.of(letter + "/account"));
            }
            if (hasExpiry && letter < 'e') {
                expiring.add(Key.of("{t" + letter + "}lease"));
            }
            if (letter % 3 == 1) {
                String tag = "{" + letter + "}";
                groups.add(List.of(Key.of(tag + "counter"), Key.of(tag + "x"), Key.of(tag + "y")));
            }
        }
        all.addAll(registers);
        all.addAll(counters);
        all.addAll(accounts);
        all.addAll(expiring);
        groups.forEach(all::addAll);
    }

    Span randomSpan(RandomGenerator random) {
        List<Key> bounds =
                random.ints(2, 0, all.size()).mapToObj(all::get).sorted().toList();
        return random.nextInt(4) == 0
                ? Span.ALL
                : new Span(bounds.getFirst(), bounds.getLast().next());
    }

    /** A key at which a range may start. */
    Key randomBoundary(RandomGenerator random) {
        List<Key> keys = random.nextInt(4) == 0 ? restored : all;
        return keys.get(random.nextInt(keys.size())).group();
    }
}
