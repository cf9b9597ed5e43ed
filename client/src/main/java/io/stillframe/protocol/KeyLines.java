package io.stillframe.protocol;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lets a sender's transactions take turns at the keys that each must hold alone. Such a key serves one at a time, so more
 * would only wait further on, in room that writes of other keys need.
 *
 * <p>A transaction stands in line only for the keys that it has found taken, so it blocks no others. All lines are in
 * order of age, so they form no cycle and starve nobody. No right answer rests on this. Only one thread may use it.
 */
public final class KeyLines {
    /** By then a transaction that waits for a range that is down has let go of its other keys. */
    public static final long TURN_NANOS_MAX = Duration.ofSeconds(4).toNanos();

    /** One holds the key, and the next is already waiting at its range. */
    private static final int TURNS_PER_KEY = 2;

    /** Those behind a stuck transaction may get stuck too, so many go at once. A window still has room for other keys. */
    private static final int TURNS_BESIDE_STUCK = 64;

    private static final Comparator<Place> OLDEST_FIRST = Comparator.comparingLong(place -> place.serial);

    private final Map<Key, Line> lines = new HashMap<>();

    private static final class Line {
        final NavigableSet<Place> waiting = new TreeSet<>(OLDEST_FIRST);
        int turns;
        int stuck;

        boolean isFull() {
            return turns >= (stuck == 0 ? TURNS_PER_KEY : TURNS_BESIDE_STUCK);
        }
    }

    /** One transaction's place in the lines of its keys. */
    public final class Place {
        private final long serial;
        private final Set<Key> keys;
        private final Runnable onTurn;
        private boolean hasTurn;
        private boolean stuck;

        private Place(long serial, Set<Key> keys, Runnable onTurn) {
            this.serial = serial;
            this.keys = keys;
            this.onTurn = onTurn;
        }

        public boolean hasTurn() {
            return hasTurn;
        }

        /** Its turn has lasted too long. It may go on, but no longer takes a turn from those who could end. */
        public void markStuck() {
            if (hasTurn && !stuck) {
                stuck = true;
                makeWay(-1, 1);
            }
        }

        /** Ends its turn, or its wait. Call it once. */
        public void leave() {
            makeWay(hasTurn && !stuck ? -1 : 0, stuck ? -1 : 0);
        }

        private void makeWay(int turnsTaken, int stuckAdded) {
            NavigableSet<Place> next = new TreeSet<>(OLDEST_FIRST);
            stepOut(turnsTaken, stuckAdded, next);
            List<Place> called = new ArrayList<>();
            while (!next.isEmpty()) {
                Place place = next.removeFirst();
                if (place.tryTakeTurn(next)) {
                    called.add(place);
                }
            }
            called.forEach(place -> place.onTurn.run());
        }

        private boolean tryTakeTurn(Set<Place> next) {
            hasTurn = true;
            for (Key key : keys) {
                Line line = lines.get(key);
                if (line != null && (line.isFull() || line.waiting.lower(this) != null)) {
                    line.waiting.add(this);
                    hasTurn = false;
                }
            }
            if (hasTurn) {
                stepOut(1, 0, next);
            }
            return hasTurn;
        }

        /** Adds those who are then first in its lines to {@code next}. */
        private void stepOut(int turnsTaken, int stuckAdded, Set<Place> next) {
            for (Key key : keys) {
                Line line = lines.computeIfAbsent(key, unused -> new Line());
                line.turns += turnsTaken;
                line.stuck += stuckAdded;
                line.waiting.remove(this);
                if (!line.waiting.isEmpty()) {
                    next.add(line.waiting.first());
                } else if (line.turns == 0 && line.stuck == 0) {
                    lines.remove(key);
                }
            }
        }
    }

    /** The keys that the write would hold alone. The range of its anchor holds none. */
    public static Set<Key> heldAlone(Write write, Span anchorsRange) {
        Set<Key> compared = new LinkedHashSet<>();
        for (Condition condition : write.conditions()) {
            if (!(condition instanceof Condition.AtLeast)) {
                compared.add(condition.key());
            }
        }
        Set<Key> keys = new LinkedHashSet<>();
        for (Step step : write.steps()) {
            boolean shares =
                    step instanceof Step.ReadOnly || (step instanceof Step.Increment && !compared.contains(step.key()));
            if (!shares && !anchorsRange.contains(step.key())) {
                keys.add(step.key());
            }
        }
        return keys;
    }

    /**
     * Gives a transaction its turn, or else a place in line.
     *
     * @param serial its own, and lower for an older one
     * @param onTurn runs when its turn comes, unless it has that at once
     */
    public Place join(long serial, Set<Key> keys, Runnable onTurn) {
        Place place = new Place(serial, keys, onTurn);
        place.tryTakeTurn(new TreeSet<>(OLDEST_FIRST));
        return place;
    }
}
