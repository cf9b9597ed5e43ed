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

    /** Load that no split divides is worth an operator's while once it has lasted this many windows. */
    private static final int LASTING_WINDOWS = 5;

    private @Nullable Key hotGroup;
    private int hotWindows;
    private int risingWindows;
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
        if (groups.size() < SAMPLES_MIN) {
            reset();
            return null;
        }
        candidate = Collections.max(groups, Comparator.comparingInt(key -> smallerSide(groups, key)));
        candidate = divides(groups, candidate) ? candidate : null;
        highest = groups.getLast();
        boolean rising = previousHighest != null && previousHighest.isBefore(groups.getFirst());
        risingWindows = rising ? risingWindows + 1 : 0;
        noteHotGroup(groups);
        if (proposed != null && divides(groups, proposed)) {
            return proposed;
        }
        return rising && cutTail ? highest : null;
    }

    /** Why the range has stayed too busy, in words that follow its name; null if it has not, or a split can help. */
    @Nullable
    String obstacle() {
        if (hotWindows >= LASTING_WINDOWS) {
            return "most of its requests go to the hot key or group " + hotGroup + ", which no split can divide";
        }
        return risingWindows >= LASTING_WINDOWS
                ? "its requests go to rising keys, now near " + highest
                        + ", so a split would not spread them; start such keys with a hash"
                : null;
    }

    /** A group that has most of the samples has the middle one. */
    private void noteHotGroup(List<Key> groups) {
        Key middle = groups.get(groups.size() / 2);
        boolean hot = 2 * Collections.frequency(groups, middle) > groups.size();
        hotWindows = hot && middle.equals(hotGroup) ? hotWindows + 1 : 0;
        hotGroup = middle;
    }

    void reset() {
        hotWindows = 0;
        risingWindows = 0;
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
