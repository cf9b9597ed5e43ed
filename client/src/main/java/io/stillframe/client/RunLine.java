package io.stillframe.client;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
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
    private final Set<Place> places = new LinkedHashSet<>();

    RunLine(Loop loop) {
        this.loop = loop;
    }

    final class Place {
        final CompletableFuture<Void> turn;
        private final Transaction lastRun;
        private final CompletableFuture<Boolean> left = new CompletableFuture<>();

        private Place(Transaction lastRun, CompletableFuture<Void> turn) {
            this.lastRun = lastRun;
            this.turn = turn;
        }

        boolean isLeft() {
            return left.isDone();
        }

        void leave() {
            synchronized (RunLine.this) {
                places.remove(this);
            }
            left.complete(true);
        }
    }

    synchronized boolean wouldBeSpoiltBy(Transaction run) {
        return places.stream().anyMatch(place -> run.spoils(place.lastRun));
    }

    /** The run has ended. Its caller's next ones are taken to read and write the same. */
    synchronized Place join(Transaction run, Duration took) {
        Place place = new Place(
                run,
                CompletableFuture.allOf(places.stream()
                        .filter(earlier -> run.spoils(earlier.lastRun) || earlier.lastRun.spoils(run))
                        .map(earlier -> earlier.left)
                        .toArray(CompletableFuture<?>[]::new)));
        places.add(place);
        place.turn.thenRun(() -> loop.execute(() -> {
            Loop.Timer end = loop.schedule(TURN_MIN.plus(took.multipliedBy(2)), place::leave);
            place.left.thenRun(() -> loop.execute(end::cancel));
        }));
        return place;
    }
}
