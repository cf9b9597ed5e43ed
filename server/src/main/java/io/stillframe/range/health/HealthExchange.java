package io.stillframe.range.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps this node's report for its peers, and theirs for its judge. Any thread may use it. */
public final class HealthExchange {
    /** A peer that has not answered for this long is silent. */
    private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

    private final LongSupplier steadyNanos;
    private final Map<Integer, Link> links = new TreeMap<>();
    private HealthReport own = HealthReport.BLANK;

    private static final class Link {
        final LinkHistory history;

        @Nullable
        HealthReport report;

        boolean refusesLeases;
        long resentPerMillion;

        Link(long nowNanos) {
            history = new LinkHistory(nowNanos);
        }
    }

    public HealthExchange(LongSupplier steadyNanos) {
        this.steadyNanos = steadyNanos;
    }

    public synchronized void onAnswer(
            int node, long roundTripNanos, boolean refusesLeases, @Nullable HealthReport report) {
        long nowNanos = steadyNanos.getAsLong();
        Link link = links.computeIfAbsent(node, _ -> new Link(nowNanos));
        link.history.onAnswer(roundTripNanos, nowNanos, sinceNanos -> isShared(link, sinceNanos, nowNanos));
        link.refusesLeases = refusesLeases;
        link.report = report;
    }

    /** Whether half of the other links that were in use had a gap too. Links that stall one by one say nothing of this node. */
    private boolean isShared(Link link, long sinceNanos, long nowNanos) {
        List<LinkHistory> others = links.values().stream()
                .filter(other -> other != link && sinceNanos - other.history.answeredNanos() < SILENCE_NANOS)
                .map(other -> other.history)
                .toList();
        return 2
                        * others.stream()
                                .filter(other -> other.hadGapSince(sinceNanos, nowNanos))
                                .count()
                >= others.size();
    }

    public synchronized void onPackets(int node, long sent, long resent) {
        Link link = links.get(node);
        if (link != null) {
            link.history.onPackets(sent, resent, steadyNanos.getAsLong());
        }
    }

    public synchronized HealthReport reportFor(int node) {
        Link link = links.get(node);
        return own.withResent(link == null ? 0 : link.resentPerMillion);
    }

    public synchronized void publish(HealthReport report) {
        own = report;
    }

    /** The peers that answer. */
    public synchronized List<PeerHealth> survey() {
        long nowNanos = steadyNanos.getAsLong();
        links.values().removeIf(link -> nowNanos - link.history.answeredNanos() > MEMORY_NANOS);
        List<PeerHealth> peers = new ArrayList<>();
        links.forEach((node, link) -> {
            if (nowNanos - link.history.answeredNanos() < SILENCE_NANOS) {
                peers.add(examine(node, link, nowNanos));
            }
        });
        return peers;
    }

    private static PeerHealth examine(int node, Link link, long nowNanos) {
        LinkHistory history = link.history;
        history.advance(nowNanos);
        SymptomFigure outward = history.losses();
        link.resentPerMillion = outward.lasting();
        long inward = link.report == null ? 0 : link.report.resentPerMillion();
        SymptomFigure losses = new SymptomFigure(Math.max(outward.lasting(), inward), outward.worst());
        return new PeerHealth(node, link.refusesLeases, link.report, history.distance(), history.pauses(), losses);
    }
}
