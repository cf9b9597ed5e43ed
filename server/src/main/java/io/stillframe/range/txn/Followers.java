package io.stillframe.range.txn;

import io.stillframe.protocol.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Has a client's writes reach the log in their order, behind the transactions that they {@linkplain Request.Attempt#follows
 * follow}. Only decisions take turns. A transaction may prepare before its turn, unless one ahead of it has stalled: that one
 * may be waiting for the very keys that it would hold.
 *
 * <p>No right answer rests on this, since the log refuses a write that comes too early. It runs on the coordinator's loop,
 * but where a method says otherwise. See {@code journal/hot-accounts.md}.
 */
final class Followers {
    /** Behind a transaction that takes longer they go on to be refused, and then wait at their client. */
    static final long WAIT_NANOS_MAX = Duration.ofSeconds(1).toNanos();

    private record Id(long session, long sequence) {}

    private final Map<Id, Place> unproposed = new ConcurrentHashMap<>();
    private final Queue<Place> toReview = new ArrayDeque<>();

    /** Any thread. */
    boolean mayHaveToWait(Request.Attempt attempt) {
        for (long sequence : attempt.follows()) {
            if (unproposed.containsKey(new Id(attempt.session(), sequence))) {
                return true;
            }
        }
        return false;
    }

    /** Any thread. Those who follow the attempt wait until the place is left. */
    Place reserve(Request.Attempt attempt) {
        Place place = new Place(attempt);
        unproposed.put(place.id, place);
        return place;
    }

    /** One attempt's place in its client's order. */
    final class Place {
        private final Id id;
        private final long[] follows;
        private final List<Place> ahead = new ArrayList<>(0);
        private final List<Place> behind = new ArrayList<>(0);

        /** Null until it has been taken. Only then can others stand behind it, so no cycle forms. */
        private @Nullable Runnable onChange;

        private boolean stalled;

        /** What those behind it were last told: that it or one ahead of it has stalled. */
        private boolean holdsUp;

        private boolean left;

        private Place(Request.Attempt attempt) {
            id = new Id(attempt.session(), attempt.sequence());
            follows = attempt.follows();
        }

        /** The listener runs whenever {@link #hasTurn} or {@link #isHeldUp} may have changed, until the place is left. */
        void take(Runnable listener) {
            for (long sequence : follows) {
                Place earlier = unproposed.get(new Id(id.session, sequence));
                if (earlier != null && earlier.onChange != null && !ahead.contains(earlier)) {
                    ahead.add(earlier);
                    earlier.behind.add(this);
                }
            }
            onChange = listener;
            passOn();
        }

        boolean hasTurn() {
            return ahead.isEmpty();
        }

        boolean isHeldUp() {
            for (Place earlier : ahead) {
                if (earlier.holdsUp) {
                    return true;
                }
            }
            return false;
        }

        void setStalled(boolean now) {
            stalled = now;
            passOn();
        }

        /** Its decision has been proposed, or will not be soon. Leaving again does nothing. */
        void leave() {
            if (!left) {
                left = true;
                unproposed.remove(id, this);
                behind.forEach(later -> later.ahead.remove(this));
                review(behind);
                behind.clear();
            }
        }

        private void passOn() {
            if (holdsUp != (stalled || isHeldUp())) {
                holdsUp = !holdsUp;
                review(behind);
            }
        }
    }

    /** One may set off the next, as deep as a client likes, so they take turns and do not recurse. */
    private void review(List<Place> places) {
        boolean reviewing = !toReview.isEmpty();
        toReview.addAll(places);
        while (!reviewing && !toReview.isEmpty()) {
            Place place = toReview.element();
            if (!place.left && place.onChange != null) {
                place.onChange.run();
                place.passOn();
            }
            toReview.remove();
        }
    }
}
