package io.stillframe.range.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.range.health.HealthEvidence.Zone;
import io.stillframe.range.health.Ruling.Grade;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Judges that hear each other's reports, and whose only trouble is a lack of CPU. */
class LeadJudgeTest {
    private static final long WELL = 100;
    private static final long STARVED = 50_000;

    private List<LeadJudge> judges;
    private long nowNanos;

    @Test
    void eachRelapseDoublesTheProbation() {
        cluster(3);
        for (int probationSeconds : List.of(10, 20, 40)) {
            pass(2, STARVED, WELL, WELL);
            pass(probationSeconds - 1, WELL, WELL, WELL);
            assertThat(grades()).containsExactly(Grade.FAILING, Grade.FIT, Grade.FIT);
            pass(2, WELL, WELL, WELL);
            assertThat(grades()).containsOnly(Grade.FIT);
        }
    }

    @Test
    void aProbationEndsAtOnceWhenAnotherNodeNeedsToGiveWay() {
        cluster(3);
        pass(2, STARVED, WELL, WELL);
        pass(2, WELL, STARVED, WELL);
        assertThat(grades()).containsExactly(Grade.FIT, Grade.FAILING, Grade.FIT);
    }

    @Test
    void starvedNodesThatAreTooManyToGiveWayAreAtLeastGivenNoMore() {
        cluster(7);
        pass(30, STARVED, STARVED, STARVED, WELL, WELL, WELL, WELL);
        assertThat(grades().subList(0, 3)).containsOnly(Grade.FAILING);

        cluster(9);
        pass(30, STARVED, STARVED, STARVED, STARVED, WELL, WELL, WELL, WELL, WELL);
        assertThat(grades().subList(0, 4)).containsOnly(Grade.SUSPECT);
        assertThat(grades().subList(4, 9)).containsOnly(Grade.FIT);
    }

    @Test
    void mostNodesLeadHoweverTheirTroubleIsSpread() {
        cluster(6);
        pass(60, 3_000, 10_000, 40_000, 160_000, 640_000, 2_560_000);
        assertThat(grades()).filteredOn(Grade.FAILING::equals).hasSizeBetween(1, 2);
    }

    @Test
    void aNodeBesideOlderPeersGivesWayOnlyIfThoseHaveMoreCpu() {
        SymptomFigure none = SymptomFigure.NONE;
        SymptomFigure late = SymptomFigure.of(STARVED);
        for (long peersDelay : List.of(STARVED, WELL)) {
            LeadJudge judge = new LeadJudge(0);
            List<PeerHealth> peers = IntStream.of(1, 2)
                    .mapToObj(peer -> new PeerHealth(peer, false, null, late, none, none).withCpuDelay(peersDelay))
                    .toList();
            for (int review = 0; review < 8; review++) {
                judge.review(
                        new HealthEvidence(List.of(), peers, Set.of(), Set.of(), late, none, Zone.UNSET, Set.of()),
                        review * LeadJudge.PERIOD.toNanos());
            }
            assertThat(judge.ruling().reasons()).hasSize(peersDelay == WELL ? 2 : 0);
        }
    }

    @Test
    void overloadThatFollowsTheLeasesDoesNotPassThemRound() {
        cluster(3);
        SymptomFigure none = SymptomFigure.NONE;
        for (int review = 0; review < 32; review++) {
            for (int node = 0; node < 3; node++) {
                SymptomFigure queue = node == review / 16 ? SymptomFigure.of(STARVED) : none;
                List<PeerHealth> peers = evidenceOf(node, WELL).peers().stream()
                        .map(peer -> new PeerHealth(peer.node(), false, peer.report(), queue, none, none))
                        .toList();
                judges.get(node)
                        .review(
                                new HealthEvidence(
                                        List.of(), peers, Set.of(), Set.of(), none, none, Zone.UNSET, Set.of()),
                                review * LeadJudge.PERIOD.toNanos());
            }
        }
        assertThat(judges)
                .extracting(judge -> judge.ruling().reluctance())
                .containsExactly(Reluctance.DISTANT, Reluctance.NONE, Reluctance.NONE);
    }

    private void cluster(int size) {
        judges = IntStream.range(0, size).mapToObj(LeadJudge::new).toList();
    }

    private List<Grade> grades() {
        return judges.stream().map(judge -> judge.ruling().grade()).toList();
    }

    private void pass(int seconds, long... cpuDelayMicros) {
        for (long end = nowNanos + seconds * 1_000_000_000L; nowNanos < end; nowNanos += LeadJudge.PERIOD.toNanos()) {
            for (int node = 0; node < judges.size(); node++) {
                judges.get(node).review(evidenceOf(node, cpuDelayMicros[node]), nowNanos);
            }
        }
    }

    private HealthEvidence evidenceOf(int node, long cpuDelayMicros) {
        SymptomFigure none = SymptomFigure.NONE;
        List<PeerHealth> peers = IntStream.range(0, judges.size())
                .filter(peer -> peer != node)
                .mapToObj(peer -> new PeerHealth(
                        peer,
                        judges.get(peer).ruling().refusesLeases(),
                        judges.get(peer).report(),
                        none,
                        none,
                        none))
                .toList();
        return new HealthEvidence(
                List.of(), peers, Set.of(), Set.of(), SymptomFigure.of(cpuDelayMicros), none, Zone.UNSET, Set.of());
    }
}
