package io.stillframe.sim.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * The one order of all requests. Backups hold beginnings of it, so writes can only be in the order of their timestamps,
 * and every other request must fit between two of them.
 *
 * <p>A request's <i>floor</i> is the latest place of any request that had ended when it began. A write must lie above
 * its floor. A read takes the earliest place, at or above its floor, that explains its answer. That binds later requests
 * least, so if this finds no order, there is none.
 */
final class Order {
    private record Ended(Supplier<String> name, Start start, LongUnaryOperator placeAbove) {}

    private record Floor(long timestamp, Supplier<String> setBy) {
        Floor orLater(Floor other) {
            return other.timestamp > timestamp ? other : this;
        }
    }

    private final List<Ended> ended = new ArrayList<>();

    /** The floor after each number of ended requests. */
    private final List<Floor> floors = new ArrayList<>(List.of(new Floor(0, () -> "nothing")));

    private final Map<Start.Lane, Floor> laneFloors = new HashMap<>();

    Start begin(long nanos, List<Start.Lane> lanes) {
        return new Start(ended.size(), nanos, lanes);
    }

    /** The function gets the request's floor, and returns its place. It throws if the request has none. */
    void end(Supplier<String> name, Start start, LongUnaryOperator placeAbove) {
        ended.add(new Ended(name, start, placeAbove));
    }

    void placeAll() {
        for (Ended request : ended.subList(floors.size() - 1, ended.size())) {
            Floor reached = new Floor(place(request), request.name());
            floors.add(floors.getLast().orLater(reached));
            request.start().lanes.forEach(lane -> laneFloors.merge(lane, reached, Floor::orLater));
        }
    }

    /** Known once all requests are placed. */
    long floor(Start start) {
        return floors.get(start.endedBefore).timestamp();
    }

    private long place(Ended request) {
        Floor floor = floors.get(request.start().endedBefore);
        // A connection's answers come in order, so the earlier commands of its lanes have just been placed.
        for (Start.Lane lane : request.start().lanes) {
            floor = floor.orLater(laneFloors.getOrDefault(lane, floor));
        }
        try {
            return request.placeAbove().applyAsLong(floor.timestamp());
        } catch (AssertionError fault) {
            throw new AssertionError("%s. Before it began, the order had reached %d, by: %s"
                    .formatted(
                            fault.getMessage(), floor.timestamp(), floor.setBy().get()));
        }
    }
}
