package io.stillframe.archive.prune;

import io.stillframe.archive.chain.Moments;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.inventory.Tenure;
import io.stillframe.history.Branch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stretches of a history in which none of its clusters ran, and which therefore age no backup. */
record Outages(Moments stretches) {
    /** Those that its clusters have saved, and the time from each fork to the next birth. */
    static Outages knownIn(Past past) {
        List<Window> found = new ArrayList<>();
        long nextBirth = Tenure.NEVER;
        for (Past.Turn turn : past.turns()) {
            Tenure tenure = turn.tenure();
            long born = tenure.from() == Branch.UNOPENED ? 0 : tenure.from();
            // A standby, or a former source, may be off while another cluster runs.
            Objects.requireNonNullElse(savedBy(turn), List.<Window>of())
                    .forEach(off ->
                            found.add(new Window(Math.max(off.first(), born), Math.min(off.last(), tenure.leftAt()))));
            if (nextBirth != Branch.UNOPENED) {
                found.add(new Window(tenure.leftAt(), nextBirth));
            }
            nextBirth = tenure.from();
        }
        return of(found.stream());
    }

    /**
     * With the times of which nothing is known: the end of a turn whose last backups have gone, and in a turn of a version before 0.8.1,
     * which saved no outages, any pause between two backups of over twice the usual.
     */
    Outages withSuspectedIn(Past past) {
        return of(Stream.of(
                        stretches.windows().stream(),
                        past.turns().stream()
                                .skip(1)
                                .map(ended -> new Window(
                                        ended.knownThrough(), ended.tenure().leftAt()))
                                .filter(end -> end.first() > 0),
                        past.turns().stream()
                                .filter(turn -> savedBy(turn) == null)
                                .flatMap(Outages::longPausesOf))
                .flatMap(windows -> windows));
    }

    /** The moment that lies this much running time before another. */
    long before(long moment, Duration age) {
        long found = moment - age.toNanos();
        for (Window off : stretches.windows().reversed()) {
            if (off.first() < moment && off.last() > found) {
                found -= Math.min(off.last(), moment) - off.first();
            }
        }
        return found;
    }

    private static Outages of(Stream<Window> windows) {
        return new Outages(Moments.of(windows.filter(off -> off.first() < off.last())));
    }

    private static @Nullable List<Window> savedBy(Past.Turn turn) {
        return turn.saved() == null ? null : turn.saved().outages();
    }

    private static Stream<Window> longPausesOf(Past.Turn turn) {
        List<Window> pauses = turn.times().stream()
                .gather(Gatherers.windowSliding(2))
                .map(pair -> new Window(pair.getFirst(), pair.getLast()))
                .sorted(Comparator.comparingLong(Outages::nanosOf))
                .toList();
        return pauses.stream().filter(pause -> nanosOf(pause) > 2 * nanosOf(pauses.get((pauses.size() - 1) / 2)));
    }

    private static long nanosOf(Window window) {
        return window.last() - window.first();
    }
}
