package io.stillframe.client;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Lets one client's callers of {@link StillframeClient#run} take turns where they change what the others read. One that has
 * lost joins the line, and so does one whose commit would make a member lose again. Each waits only for the earlier members
 * that it conflicts with. No right answer rests on this. Any thread may use it.
 */
final class RunLine {
    /** A turn is for one run. Code that hangs is passed after this long, and twice the time of its last run. */
    private static final Duration TURN_MIN = Duration.ofSeconds(2);

    private final Loop loop;
    private final NavigableMap<Long, Place> places = new TreeMap<>();
    private long joined;

    RunLine(Loop loop) {
        this.loop = loop;
    }

    final class Place {
        final CompletableFuture<Void> turn = new CompletableFuture<>();
        private final long number;
        private final Transaction lastRun;
        private final CompletableFuture<Boolean> left = new CompletableFuture<>();

        /** Each waits for one member at a time, the last that it conflicts with, so that n members hold n references. */
        private final List<Place> waiters = new ArrayList<>(1);

        private Place(long number, Transaction lastRun) {
            this.number = number;
            this.lastRun = lastRun;
        }

        boolean isLeft() {
            return left.isDone();
        }

        void leave() {
            List<Place> free = new ArrayList<>();
            synchronized (RunLine.this) {
                places.remove(number);
                for (Place waiter : waiters) {
                    if (places.containsKey(waiter.number) && !waiter.waitsBefore(number)) {
                        free.add(waiter);
                    }
                }
                waiters.clear();
            }
            left.complete(true);
            free.forEach(waiter -> waiter.turn.complete(null));
        }

        private boolean waitsBefore(long end) {
            for (Place earlier : places.headMap(end, false).reversed().values()) {
                if (lastRun.spoils(earlier.lastRun) || earlier.lastRun.spoils(lastRun)) {
                    earlier.waiters.add(this);
                    return true;
                }
            }
            return false;
        }
    }

    synchronized boolean wouldBeSpoiltBy(Transaction run) {
        return places.values().stream().anyMatch(place -> run.spoils(place.lastRun));
    }

    /** The run has ended. Its caller's next ones are taken to read and write the same. */
    synchronized Place join(Transaction run, Duration took) {
        Place place = new Place(joined++, run);
        places.put(place.number, place);
        if (!place.waitsBefore(place.number)) {
            place.turn.complete(null);
        }
        place.turn.thenRun(() -> loop.execute(() -> {
            Loop.Timer end = loop.schedule(TURN_MIN.plus(took.multipliedBy(2)), place::leave);
            place.left.thenRun(() -> loop.execute(end::cancel));
        }));
        return place;
    }
}
