package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A quick, fixed set of seeds. {@code bench/simulate} runs many. */
class SimulationTest {

    @ParameterizedTest
    @EnumSource
    void aSeedAlwaysGivesTheSameRun(Scenario scenario) {
        List<Long> hashes = LongStream.of(1, 2, 3, 4, 1, 2, 3)
                .parallel()
                .mapToObj(seed -> scenario.run(seed).traceHash())
                .toList();

        assertThat(hashes.subList(4, 7)).isEqualTo(hashes.subList(0, 3));
        assertThat(hashes.subList(0, 4)).doesNotHaveDuplicates();
    }

    @Test
    void aPowerCutJustAfterAnUpgradeBringsNoRefusalBack() {
        Scenario.CLUSTER.run(40233);
    }

    @Test
    void theLogKeepsWhatItAcknowledgedAndReportsDamage() {
        assertThat(eventsOf(Scenario.LOG, 300))
                .contains(
                        "recoveries that lost unsynced changes",
                        "crashes during recovery",
                        "checks after entries were dropped",
                        "loads from disk",
                        "damage reported");
    }

    @Test
    void theLogGetsPastDamageOnlyIfNothingThatItNeedsIsLost() {
        assertThat(eventsOf(Scenario.CHECKPOINTS, 300)).contains("damage got past", "damage to what was needed");
    }

    @Test
    void theLogMendsOrReportsHarmToItsEndAndTakesNoPowerCutForIt() {
        assertThat(eventsOf(Scenario.ENDS, 200))
                .contains(
                        "power cuts during recovery",
                        "bad blocks of the log mended",
                        "bad blocks of the copy got past",
                        "harm to both files, with a copy: refused",
                        "harm to both files, with notes: refused");
    }

    @Test
    void raftStaysSafeThroughFaultsAndMovesOnAfterThem() {
        assertThat(eventsOf(Scenario.RAFT, 300))
                .contains("elections", "handovers", "membership changes", "copies installed", "entries replaced");
    }

    @Test
    void clustersKeepTheirPromisesAndTheTimeThroughLostZonesAndStaggeredStarts() {
        assertThat(eventsOf(Scenario.ZONES, 15))
                .contains(
                        "outages: a zone's power",
                        "outages: a zone's network",
                        "outages: a staggered start",
                        "checks of cluster time against the wall clocks");
    }

    @Test
    void clustersKeepEveryPromiseThroughFaultsAndHealAfterThem() {
        assertThat(eventsOf(Scenario.CLUSTER, 40))
                .contains(
                        "writes: answered",
                        "writes: UNKNOWN",
                        "splits: done",
                        "merges: done",
                        "lease moves: done",
                        "full jobs: complete",
                        "incremental jobs: complete",
                        "restore jobs: complete",
                        "drains begun",
                        "knobs turned",
                        "scheduled backups: FULL",
                        "old disks noticed");
    }

    @Test
    void aClientsTransactionsInFlightKeepTheirOrder() {
        assertThat(eventsOf(Scenario.PIPELINES, 16)).contains("writes that committed", "faults and changes of ranges");
    }

    @Test
    void guardedTransfersBetweenFewAccountsFitOneOrder() {
        assertThat(eventsOf(Scenario.ACCOUNTS, 6))
                .contains("seeds with declined transfers", "faults and changes of ranges");
    }

    @Test
    void operatorsCommandsTakeEffectAtMostOnceAndNeverLate() {
        assertThat(eventsOf(Scenario.COMMANDS, 10))
                .contains("commands: done", "commands: UNKNOWN", "faults: PAUSED_RECEIVER", "faults: KILLED_LEADER");
    }

    @Test
    void withdrawnRightsEndOnEveryNodeInTime() {
        assertThat(eventsOf(Scenario.RIGHTS, 6))
                .contains("changes: done", "reads: admitted within the bound", "reads: UNAVAILABLE", "restarts");
    }

    @Test
    void aFormerSourceStopsAndRejoinsExactlyThroughFaults() {
        assertThat(eventsOf(Scenario.REJOIN, 2)).contains("failbacks", "sources that stopped by themselves");
    }

    @Test
    void standbysAndReplacementsAreExactThroughFaults() {
        assertThat(eventsOf(Scenario.RECOVERY, 20))
                .contains(
                        "steps of a standby",
                        "prunes by the source",
                        "promotions",
                        "promotions at once",
                        "replacements: complete",
                        "replacements: cancelled");
    }

    @Test
    void roundsStayExactBesideReplacementsChangesOfKeyAndDeletions() {
        assertThat(eventsOf(Scenario.CONTINUOUS, 30))
                .contains(
                        "rounds checked",
                        "replacements: complete",
                        "replacements: cancelled",
                        "changes of key",
                        "starts of encryption",
                        "nearly full disks",
                        "deletions: done",
                        "deletions: done with the number of another writer");
    }

    @Test
    void eachSuccessorSavesNewWritesWithinSecondsAndKeepsThemRestorable() {
        assertThat(eventsOf(Scenario.BORROW, 3)).contains("fulls borrowed, 1 deep", "moments restored");
    }

    @Test
    void aSharedCollectionRestoresEveryListedMomentAndLosesNone() {
        assertThat(eventsOf(Scenario.COLLECTION, 20))
                .contains(
                        "moments restored",
                        "take-overs",
                        "ChangeKey: accepted",
                        "CancelJob: accepted",
                        "deletions: done",
                        "power cuts",
                        "schedules without a gap");
    }

    @Test
    void noDeletionTakesTheLastSoundChainOfAKeptMoment() {
        assertThat(eventsOf(Scenario.DELETION, 200))
                .contains(
                        "merges",
                        "prunes: done",
                        "prunes: refused for damage",
                        "folds: done",
                        "folds: refused for damage",
                        "deletions: done",
                        "deletions: refused for damage");
    }

    /** Runs the first seeds, each of which checks its scenario's invariants, and returns what happened in them. */
    private static Set<String> eventsOf(Scenario scenario, int seeds) {
        return eventsOf(scenario, LongStream.rangeClosed(1, seeds));
    }

    private static Set<String> eventsOf(Scenario scenario, LongStream seeds) {
        return seeds.parallel()
                .boxed()
                .flatMap(seed -> scenario.run(seed).counts().keySet().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
