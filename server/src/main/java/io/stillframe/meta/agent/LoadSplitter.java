package io.stillframe.meta.agent;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a key that would divide a busy range's requests. A key is proposed from one window of samples and must
 * also divide the next, so one hot key, or a hot spot that has already moved on, causes no split.
 */
final class LoadSplitter {
    private static final int SAMPLES_MIN = 8;

    private @Nullable Key candidate;
    private @Nullable Key highest;

    /**
     * Takes the next window's keys, and returns where to split, if anywhere.
     *
     * @param cutTail whether to split off the end that ever-rising keys go to. That does not divide the load, but it
     *     leaves it in a small range, which is cheap to move on.
     */
    @Nullable
    Key offer(Span span, List<Key> sampledKeys, boolean cutTail) {
        List<Key> groups = sampledKeys.stream()
                .filter(span::contains)
                .map(Key::group)
                .sorted()
                .toList();
        Key proposed = candidate;
        Key previousHighest = highest;
        reset();
        if (groups.size() < SAMPLES_MIN) {
            return null;
        }
        candidate = Collections.max(groups, Comparator.comparingInt(key -> smallerSide(groups, key)));
        candidate = divides(groups, candidate) ? candidate : null;
        highest = groups.getLast();
        if (proposed != null && divides(groups, proposed)) {
            return proposed;
        }
        boolean rising = previousHighest != null && previousHighest.isBefore(groups.getFirst());
        return rising && cutTail ? highest : null;
    }

    void reset() {
        candidate = null;
        highest = null;
    }

    private static boolean divides(List<Key> groups, Key key) {
        return 4 * smallerSide(groups, key) >= groups.size();
    }

    private static int smallerSide(List<Key> groups, Key key) {
        int left = (int) groups.stream().filter(group -> group.isBefore(key)).count();
        return Math.min(left, groups.size() - left);
    }
}
