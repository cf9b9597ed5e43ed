package io.stillframe.archive.chain;

import io.stillframe.archive.format.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A set of timestamps, as windows in rising order of which no two share one. */
public record Moments(List<Window> windows) {
    /** Joins the windows that share a timestamp. Mere neighbours stay apart. */
    public static Moments of(Stream<Window> windows) {
        List<Window> joined = new ArrayList<>();
        windows.sorted(Comparator.comparingLong(Window::first))
                .forEach(window -> joined.add(joinedToLast(joined, window)));
        return new Moments(joined);
    }

    /** Takes the last window out of the list if this one, which starts no earlier, continues it. */
    static Window joinedToLast(List<Window> windows, Window window) {
        if (windows.isEmpty() || !windows.getLast().contains(window.first())) {
            return window;
        }
        Window earlier = windows.removeLast();
        return new Window(earlier.first(), Math.max(earlier.last(), window.last()));
    }

    /** Whether it has any of the timestamps from the first to the last. */
    boolean overlaps(long first, long last) {
        int next = countEndingBefore(first);
        return next < windows.size() && windows.get(next).first() <= last;
    }

    /** The first of them at or after the time. */
    public OptionalLong firstFrom(long time) {
        int next = countEndingBefore(time);
        return next < windows.size()
                ? OptionalLong.of(Math.max(time, windows.get(next).first()))
                : OptionalLong.empty();
    }

    /** The last of them at or before the time. */
    public OptionalLong lastBy(long time) {
        int begun = Bisection.countWhile(windows.size(), i -> windows.get(i).first() <= time);
        return begun > 0 ? OptionalLong.of(Math.min(time, windows.get(begun - 1).last())) : OptionalLong.empty();
    }

    public Moments without(Moments holes) {
        List<Window> left = new ArrayList<>();
        windows.forEach(window -> holes.addPartsOutside(window, left));
        return new Moments(left);
    }

    private void addPartsOutside(Window window, List<Window> parts) {
        long first = window.first();
        for (Window hole : windows.subList(countEndingBefore(first), windows.size())) {
            if (hole.first() > window.last()) {
                break;
            }
            if (hole.first() > first) {
                parts.add(new Window(first, hole.first() - 1));
            }
            if (hole.last() >= window.last()) {
                return;
            }
            first = hole.last() + 1;
        }
        parts.add(new Window(first, window.last()));
    }

    private int countEndingBefore(long time) {
        return Bisection.countWhile(windows.size(), i -> windows.get(i).last() < time);
    }
}
