package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** A quick, fixed set of seeds. {@code bench/simulate} runs many. */
@Execution(CONCURRENT)
class SimulationTest {

    @Test
    void aPowerCutJustAfterAnUpgradeBringsNoRefusalBack() {
        Scenario.CLUSTER.run(40233);
    }

    @Test
    void theLogKeepsWhatItAcknowledgedAndReportsDamage() {
        assertThat(Scenario.LOG.eventsOfFirst(300))
                .contains(
                        "recoveries that lost unsynced changes",
                        "crashes during recovery",
                        "checks after entries were dropped",
                        "loads from disk",
                        "damage reported");
    }

    @Test
    void theLogGetsPastDamageOnlyIfNothingThatItNeedsIsLost() {
        assertThat(Scenario.CHECKPOINTS.eventsOfFirst(300)).contains("damage got past", "damage to what was needed");
    }

    @Test
    void theLogMendsOrReportsHarmToItsEndAndTakesNoPowerCutForIt() {
        assertThat(Scenario.ENDS.eventsOfFirst(200))
                .contains(
                        "power cuts during recovery",
                        "bad blocks of the log mended",
                        "bad blocks of the copy got past",
                        "harm to both files, with a copy: refused",
                        "harm to both files, with notes: refused");
    }

    @Test
    void raftStaysSafeThroughFaultsAndMovesOnAfterThem() {
        assertThat(Scenario.RAFT.eventsOfFirst(300))
                .contains("elections", "handovers", "membership changes", "copies installed", "entries replaced");
    }

    @Test
    void clustersKeepTheirPromisesAndTheTimeThroughLostZonesAndStaggeredStarts() {
        assertThat(Scenario.ZONES.eventsOfFirst(15))
                .contains(
                        "outages: a zone's power",
                        "outages: a zone's network",
                        "outages: a staggered start",
                        "checks of cluster time against the wall clocks");
    }

    @Test
    void clustersKeepEveryPromiseThroughFaultsAndHealAfterThem() {
        assertThat(Scenario.CLUSTER.eventsOfFirst(40))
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
        assertThat(Scenario.PIPELINES.eventsOfFirst(16))
                .contains("writes that committed", "faults and changes of ranges");
    }

    @Test
    void guardedTransfersBetweenFewAccountsFitOneOrder() {
        assertThat(Scenario.ACCOUNTS.eventsOfFirst(6))
                .contains("seeds with declined transfers", "faults and changes of ranges");
    }

    @Test
    void operatorsCommandsTakeEffectAtMostOnceAndNeverLate() {
        assertThat(Scenario.COMMANDS.eventsOfFirst(10))
                .contains("commands: done", "commands: UNKNOWN", "faults: PAUSED_RECEIVER", "faults: KILLED_LEADER");
    }

    @Test
    void withdrawnRightsEndOnEveryNodeInTime() {
        assertThat(Scenario.RIGHTS.eventsOfFirst(6))
                .contains("changes: done", "reads: admitted within the bound", "reads: UNAVAILABLE", "restarts");
    }

    @Test
    void aFormerSourceStopsAndRejoinsExactlyThroughFaults() {
        assertThat(Scenario.REJOIN.eventsOfFirst(2)).contains("failbacks", "sources that stopped by themselves");
    }

    @Test
    void standbysAndReplacementsAreExactThroughFaults() {
        assertThat(Scenario.RECOVERY.eventsOfFirst(20))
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
        assertThat(Scenario.CONTINUOUS.eventsOfFirst(30))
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
        assertThat(Scenario.BORROW.eventsOfFirst(3)).contains("fulls borrowed, 1 deep", "moments restored");
    }

    @Test
    void aSharedCollectionRestoresEveryListedMomentAndLosesNone() {
        assertThat(Scenario.COLLECTION.eventsOfFirst(20))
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
        assertThat(Scenario.DELETION.eventsOfFirst(200))
                .contains(
                        "merges",
                        "prunes: done",
                        "prunes: refused for damage",
                        "folds: done",
                        "folds: refused for damage",
                        "deletions: done",
                        "deletions: refused for damage");
    }
}
