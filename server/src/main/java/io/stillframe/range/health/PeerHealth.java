package io.stillframe.range.health;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a peer that answers heartbeats, and of the link to it.
 *
 * @param report null from a node of 0.7.1
 */
public record PeerHealth(
        int node,
        boolean refusesLeases,
        @Nullable HealthReport report,
        SymptomFigure distance,
        SymptomFigure pauses,
        SymptomFigure losses) {

    /** For a peer that gives no report. If it is short of CPU, it may be late in every other way too. */
    public PeerHealth withCpuDelay(long micros) {
        long unknown = Symptom.SHORT_OF_CPU.isNoticeable(micros) ? Integer.MAX_VALUE : 0;
        List<Long> figures = Stream.of(Symptom.values())
                .map(symptom -> symptom == Symptom.SHORT_OF_CPU ? micros : unknown)
                .toList();
        HealthReport guess = new HealthReport(Reluctance.NONE, false, figures, List.of(), List.of(), List.of(), 0);
        return new PeerHealth(node, refusesLeases, guess, distance, pauses, losses);
    }

    /** A peer that gives no report is taken to be well. */
    HealthReport reportOrBlank() {
        return report == null ? HealthReport.BLANK : report;
    }
}
