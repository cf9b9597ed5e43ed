package io.stillframe.backup.work;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * One pass of handing out extents, in steps of one range. It first cuts them at the ranges' bounds, and then draws
 * them at random. Neighbours tend to have the same replicas, so in key order a node would be given its fill of early
 * ranges before anyone knew how many later ones need it, and the job would end with a long tail.
 */
final class DispatchPass {
    /** An extent without a worker, and the node that has just let go of it, if any. */
    record Unassigned(Extent extent, int avoid) {}

    private final Function<Key, Route> routes;
    private final BiConsumer<Unassigned, Route> handOut;
    private final SplittableRandom random;
    private final Deque<Unassigned> uncut = new ArrayDeque<>();
    private final List<Unassigned> cut = new ArrayList<>();

    DispatchPass(long seed, Function<Key, Route> routes, BiConsumer<Unassigned, Route> handOut) {
        this.random = new SplittableRandom(seed);
        this.routes = routes;
        this.handOut = handOut;
    }

    void begin(Collection<Unassigned> extents) {
        uncut.addAll(extents);
    }

    boolean isOver() {
        return uncut.isEmpty() && cut.isEmpty();
    }

    /** The round must not be over. */
    void step() {
        boolean drawing = uncut.isEmpty();
        Unassigned next = drawing ? draw() : uncut.removeFirst();
        Route route = routes.apply(next.extent().start().key());
        // Also after a draw, since the range may have split by then.
        Unassigned inRange = cutAt(route.range().span().end(), next);
        if (drawing) {
            handOut.accept(inRange, route);
        } else {
            cut.add(inRange);
        }
    }

    private Unassigned draw() {
        Collections.swap(cut, random.nextInt(cut.size()), cut.size() - 1);
        return cut.removeLast();
    }

    /** Gives what lies before the key, and keeps the rest. */
    private Unassigned cutAt(Key end, Unassigned whole) {
        Extent extent = whole.extent();
        if (!extent.straddles(end)) {
            return whole;
        }
        uncut.addFirst(new Unassigned(extent.withStart(Cursor.at(end)), whole.avoid()));
        return new Unassigned(extent.withEnd(Cursor.at(end)), whole.avoid());
    }
}
