package io.stillframe.slow;

import io.stillframe.protocol.Key;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a node's requests waited for in some time, by their grades. It does not change once the history has it. */
final class Slot {
    private static final int SLOWEST_MAX = 10;

    /** Of keys, and of sets of followers. */
    private static final int PLACES_MAX = 6;

    /** A wait with less of its grade's time is dropped. */
    private static final double SHARE_MIN = 0.002;

    final long startNanos;
    final long endNanos;
    final Usage usage;

    /** What a second of like load uses while no backup runs. */
    Usage usual = Usage.NONE;

    /** Prepares are left out of these. */
    final long[] counts = new long[Grades.COUNT];

    final double[] nanos = new double[Grades.COUNT];

    /** How much longer the requests took than the slowest usually do while no backup runs. */
    final double[] unusualNanos = new double[Grades.COUNT];

    Map<Graded, Double> waits = new HashMap<>();
    List<SlowRequest> slowest = List.of();

    /** A wait, with the key or the followers that it was for. */
    record Item(Kind kind, Wait reason, @Nullable Key key, List<Integer> followers) {
        Object place() {
            return key == null ? followers : key;
        }

        Item anywhere() {
            return new Item(kind, reason, null, List.of());
        }
    }

    record Graded(int grade, Item item) {
        /** How much of it belongs to the slowest requests. A prepare may take a quarter of its transaction's time, and so lie two grades below. */
        double partUnder(Grades.Cut cut) {
            return cut.partOf(item.kind() == Kind.PREPARE ? grade + 2 : grade);
        }
    }

    Slot(long startNanos, long endNanos, Usage usage) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        this.usage = usage;
    }

    /** The slots follow each other. */
    static Slot join(List<Slot> slots) {
        Slot joined = new Slot(
                slots.getFirst().startNanos,
                slots.getLast().endNanos,
                slots.stream().map(slot -> slot.usage).reduce(Usage.NONE, Usage::plus));
        for (Slot slot : slots) {
            joined.usual = joined.usual.plus(slot.usual);
            for (int grade = 0; grade < Grades.COUNT; grade++) {
                joined.counts[grade] += slot.counts[grade];
                joined.nanos[grade] += slot.nanos[grade];
                joined.unusualNanos[grade] += slot.unusualNanos[grade];
            }
            slot.waits.forEach((wait, nanos) -> joined.waits.merge(wait, nanos, Double::sum));
        }
        joined.slowest = SlowRequest.slowestOf(slots.stream().flatMap(slot -> slot.slowest.stream()), SLOWEST_MAX);
        joined.trim();
        return joined;
    }

    double requestsPerNano() {
        return (double) Arrays.stream(counts).sum() / Math.max(1, endNanos - startNanos);
    }

    /** The mean of its slowest requests. */
    double tailNanos() {
        Grades.Cut cut = Grades.Cut.among(counts);
        return sum(nanos, cut) / Math.max(1, cut.count(counts));
    }

    static double sum(double[] byGrade, Grades.Cut cut) {
        return IntStream.range(0, Grades.COUNT)
                .mapToDouble(grade -> cut.partOf(grade) * byGrade[grade])
                .sum();
    }

    /** Bounds its size. It goes on naming the places at which its slowest requests waited. */
    void trim() {
        Grades.Cut cut = Grades.Cut.among(counts);
        Map<Object, Double> byPlace = new HashMap<>();
        waits.forEach((wait, time) -> byPlace.merge(wait.item().place(), time * wait.partUnder(cut), Double::sum));
        List<Object> named = byPlace.entrySet().stream()
                .sorted(Comparator.comparingDouble(place -> -place.getValue()))
                .limit(PLACES_MAX)
                .map(Map.Entry::getKey)
                .toList();
        Map<Graded, Double> kept = new HashMap<>();
        waits.forEach((wait, time) -> kept.merge(
                named.contains(wait.item().place())
                        ? wait
                        : new Graded(wait.grade(), wait.item().anywhere()),
                time,
                Double::sum));
        kept.entrySet()
                .removeIf(wait ->
                        wait.getValue() < SHARE_MIN * nanos[wait.getKey().grade()]);
        waits = kept;
    }
}
