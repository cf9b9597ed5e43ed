package io.stillframe.range.health;

import io.stillframe.range.health.OutlierState.Finding;
import io.stillframe.range.health.Ruling.Grade;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The one rule for who may lead. A node is an outlier if a {@link Symptom} is over its limit, and two thirds of its peers
 * are far better off and take leases. All nodes work out their figures in the same way, so a cluster that is slow all
 * over keeps all its leaders, and about a third of the nodes at most are outliers.
 *
 * <p>Of its links, a node counts the one that a third of them beat. So one bad peer, or one bad zone of three, says
 * nothing against it.
 */
public final class LeadJudge {
    public static final Duration PERIOD = Duration.ofMillis(250);

    private static final int OUTLIER_TIMES_WORSE = 3;
    private static final int SUSPECT_TIMES_WORSE = 2;
    /** With fewer, every write waits for this node, whoever leads. */
    private static final int BETTER_OFF_MIN = 2;

    private final int self;
    private final BrokenLinks brokenLinks = new BrokenLinks();
    private final Map<Symptom, OutlierState> states = new EnumMap<>(Symptom.class);
    private final Map<Symptom, String> reasons = new EnumMap<>(Symptom.class);
    private List<Integer> broken = List.of();
    private Ruling ruling = Ruling.FIT;
    private HealthReport report = HealthReport.BLANK;

    public LeadJudge(int self) {
        this.self = self;
    }

    public Ruling ruling() {
        return ruling;
    }

    public HealthReport report() {
        return report;
    }

    /** The peers to which only this node's link has failed. */
    public List<Integer> brokenLinks() {
        return broken;
    }

    /** Call it every {@link #PERIOD}. */
    public void review(HealthEvidence evidence, long nowNanos) {
        broken = brokenLinks.review(evidence, nowNanos);
        List<Long> figures = new ArrayList<>();
        boolean suspect = false;
        for (Symptom symptom : Symptom.values()) {
            SymptomFigure figure = read(symptom, evidence, broken);
            figures.add(figure.worst());
            // A node that is cut off from all has nobody to compare itself with.
            if (!evidence.peers().isEmpty()) {
                Finding finding = find(symptom, figure.lasting(), evidence);
                stateOf(symptom).review(finding, ruling.refusesLeases(), nowNanos);
                suspect |= finding == Finding.SUSPECT || finding == Finding.OUTLIER;
                if (finding == Finding.OUTLIER) {
                    reasons.put(symptom, describe(symptom, figure, broken, evidence));
                }
            }
        }
        ruling = rule(evidence.zone());
        report = report(evidence, suspect, figures);
    }

    private OutlierState stateOf(Symptom symptom) {
        return states.computeIfAbsent(symptom, _ -> new OutlierState());
    }

    private static SymptomFigure read(Symptom symptom, HealthEvidence evidence, List<Integer> broken) {
        return switch (symptom) {
            case SHORT_OF_CPU -> evidence.cpuDelay();
            case PAUSES -> ofLinks(evidence, PeerHealth::pauses);
            case LOSES_PACKETS -> ofLinks(evidence, PeerHealth::losses);
            case LOSES_LARGE_PACKETS ->
                ofLinks(
                        evidence,
                        peer -> SymptomFigure.of(evidence.losingLargePackets().contains(peer.node()) ? 100 : 0));
            case OUT_OF_REACH -> evidence.relayedClients();
            case BROKEN_LINK -> SymptomFigure.of(broken.size());
            case DISTANT -> ofLinks(evidence, PeerHealth::distance);
        };
    }

    private static SymptomFigure ofLinks(HealthEvidence evidence, Function<PeerHealth, SymptomFigure> figure) {
        List<SymptomFigure> all = evidence.peers().stream().map(figure).toList();
        int rank = all.size() / 3;
        return all.isEmpty()
                ? SymptomFigure.NONE
                : new SymptomFigure(
                        all.stream().mapToLong(SymptomFigure::lasting).sorted().toArray()[rank],
                        all.stream().mapToLong(SymptomFigure::worst).sorted().toArray()[rank]);
    }

    private static Finding find(Symptom symptom, long figure, HealthEvidence evidence) {
        List<PeerHealth> peers = evidence.peers();
        if (symptom == Symptom.DISTANT && evidence.zone() == HealthEvidence.Zone.LEADS && isWholeZoneFar(evidence)) {
            return Finding.NEEDED;
        }
        if (!symptom.isNoticeable(figure)) {
            long fit = peers.stream()
                    .filter(peer ->
                            !peer.refusesLeases() && !peer.reportOrBlank().suspect())
                    .count();
            // A reluctant node takes leases whenever it is needed, and an overloaded one seems near once it has none.
            return areMost(fit, peers) || symptom == Symptom.DISTANT ? Finding.CLEAR : Finding.NEEDED;
        }
        if (symptom == Symptom.BROKEN_LINK) {
            return Finding.OUTLIER;
        }
        long farBetter = peers.stream()
                .filter(peer -> !peer.refusesLeases())
                .filter(peer ->
                        symptom != Symptom.DISTANT || peer.reportOrBlank().reluctance() != Reluctance.DISTANT)
                .filter(peer -> OUTLIER_TIMES_WORSE * peer.reportOrBlank().figureOf(symptom) <= figure)
                .count();
        if (figure >= symptom.limit && areMost(farBetter, peers)) {
            return Finding.OUTLIER;
        }
        long better = peers.stream()
                .filter(peer -> SUSPECT_TIMES_WORSE * peer.reportOrBlank().figureOf(symptom) <= figure)
                .count();
        return better >= BETTER_OFF_MIN && 2 * better > peers.size() ? Finding.SUSPECT : Finding.CLEAR;
    }

    /** An operator may want a far zone to lead. But a node is still an outlier if its peers are near to others of its zone. */
    private static boolean isWholeZoneFar(HealthEvidence evidence) {
        return evidence.peers().stream()
                .flatMap(peer -> peer.reportOrBlank().near().stream())
                .noneMatch(evidence.zoneMates()::contains);
    }

    private static boolean areMost(long count, List<PeerHealth> peers) {
        return count >= BETTER_OFF_MIN && 3 * count >= 2L * peers.size();
    }

    private static String describe(
            Symptom symptom, SymptomFigure figure, List<Integer> broken, HealthEvidence evidence) {
        return symptom != Symptom.BROKEN_LINK
                ? symptom.describe(symptom == Symptom.LOSES_PACKETS ? figure.worst() : figure.lasting())
                : broken.stream()
                        .map(peer -> evidence.losingLargePackets().contains(peer)
                                ? "loses large packets on its link to node " + peer + " (check the MTU between them)"
                                : "cannot reach node " + peer + ", which others can")
                        .collect(Collectors.joining(", and "));
    }

    private Ruling rule(HealthEvidence.Zone zone) {
        Grade grade = Grade.FIT;
        List<String> held = new ArrayList<>();
        for (Symptom symptom : Symptom.values()) {
            OutlierState state = stateOf(symptom);
            Grade own = state.isOutlier() ? gradeFor(symptom) : state.isClear() ? Grade.FIT : Grade.SUSPECT;
            grade = own.compareTo(grade) > 0 ? own : grade;
            // An operator who has named other zones knows that this one is far.
            if (state.isOutlier() && !(symptom == Symptom.DISTANT && zone == HealthEvidence.Zone.FOLLOWS)) {
                held.add(reasons.get(symptom));
            }
        }
        Reluctance byZone = zone == HealthEvidence.Zone.FOLLOWS ? Reluctance.OUTSIDE_LEAD_ZONES : Reluctance.NONE;
        return new Ruling(grade, stateOf(Symptom.DISTANT).isOutlier() ? Reluctance.DISTANT : byZone, held);
    }

    /** A far node is sound. It goes on taking replicas, and leases that no nearer node can. */
    private static Grade gradeFor(Symptom symptom) {
        return switch (symptom) {
            case SHORT_OF_CPU, PAUSES, LOSES_PACKETS, LOSES_LARGE_PACKETS -> Grade.FAILING;
            case OUT_OF_REACH, BROKEN_LINK -> Grade.UNFIT;
            case DISTANT -> Grade.SUSPECT;
        };
    }

    private HealthReport report(HealthEvidence evidence, boolean suspect, List<Long> figures) {
        List<Integer> isolated = new ArrayList<>(brokenLinks.isIsolated() ? List.of(self) : List.of());
        List<Integer> near = new ArrayList<>();
        List<Integer> far = new ArrayList<>();
        for (PeerHealth peer : evidence.peers()) {
            (Symptom.DISTANT.isNoticeable(peer.distance().worst()) ? far : near).add(peer.node());
            if (peer.reportOrBlank().isolated().contains(peer.node())) {
                isolated.add(peer.node());
            }
        }
        return new HealthReport(ruling.reluctance(), suspect, figures, near, far, isolated, 0);
    }
}
