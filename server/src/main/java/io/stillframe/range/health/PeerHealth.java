package io.stillframe.range.health;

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

    /** A peer that gives no report is taken to be well. */
    HealthReport reportOrBlank() {
        return report == null ? HealthReport.BLANK : report;
    }
}
