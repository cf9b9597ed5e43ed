package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.format.RoundId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** On random collections, the index answers as a search through every backup does. */
class ChainChoiceTest {
    private static final int END = 40;
    private static final List<String> CLUSTERS = List.of("a", "b");

    private interface Check {
        void run(List<BackupSummary> backups, RestorableTimes timeline, String story);
    }

    @Test
    void aChainStartsAtTheNewestFullThatServesAndTakesTheLongestSteps() {
        onRandomCollections((backups, timeline, story) -> {
            for (BackupSummary backup : backups) {
                List<BackupSummary> line = lineOf(backup, backups);
                for (long time = 0; time <= END; time++) {
                    assertThat(linksOf(timeline.chainTo(backup.clusterId(), backup.encrypted(), time)))
                            .as(story)
                            .isEqualTo(searchChain(line, time));
                }
                assertThat(timeline.reaches(backup))
                        .as(story)
                        .isEqualTo(!searchChain(line, backup.asOf()).isEmpty());
            }
        });
    }

    @Test
    void theWayAroundAFullIsTheChainOfACollectionWithoutIt() {
        onRandomCollections((backups, timeline, story) -> {
            for (BackupSummary full : only(backups, BackupSummary::startsChain)) {
                assertThat(linksOf(timeline.chainAround(full)))
                        .as(story)
                        .isEqualTo(searchChain(only(lineOf(full, backups), other -> !other.equals(full)), full.asOf()));
            }
        });
    }

    @Test
    void aMomentIsListedIfItHasAChainAndNoRestoreOfAllKeysWasRunning() {
        onRandomCollections((backups, timeline, story) -> {
            List<Period> periods = timeline.restorable();
            for (String cluster : CLUSTERS) {
                List<BackupSummary> own =
                        only(backups, backup -> backup.clusterId().equals(cluster));
                IntStream.rangeClosed(0, END).forEach(time -> {
                    boolean restorable = own.stream()
                                    .anyMatch(backup -> !searchChain(lineOf(backup, own), time)
                                            .isEmpty())
                            && own.stream()
                                    .allMatch(backup ->
                                            backup.restoreOfAllKeysAt(time).isEmpty());
                    assertThat(periods)
                            .as(story)
                            .filteredOn(period ->
                                    period.clusterId().equals(cluster) && period.from() <= time && time <= period.to())
                            .hasSize(restorable ? 1 : 0);
                });
            }
        });
    }

    @Test
    void aRoundIsReplacedByOverlappingIncrementalsOfHigherLevelsThatSpanIt() {
        onRandomCollections((backups, _, story) -> {
            for (BackupSummary backup : only(backups, each -> RoundId.isRound(each.id()))) {
                RoundId round = RoundId.parse(backup.id());
                List<BackupSummary> line = lineOf(backup, backups);
                List<BackupSummary> wider = searchOnward(
                        only(
                                line,
                                other -> RoundId.levelOf(other.id()) > round.level()
                                        && other.from() < round.asOf()
                                        && other.asOf() > round.from()),
                        round.from(),
                        Long.MAX_VALUE);
                assertThat(new RestorableTimes(line).replacing(round))
                        .as(story)
                        .isEqualTo(!wider.isEmpty() && wider.getLast().asOf() >= round.asOf() ? wider : List.of());
            }
        });
    }

    @Test
    void onlyAnIdOfTheRoundsFormIsARound() {
        Pattern form = Pattern.compile("\\d{8}-\\d{6}-.+-round\\d-\\d{1,19}-\\d{1,19}");
        RoundId round = new RoundId("a-round1", 2, 1_800_000_000_000_000_000L, 7);
        String whole = round.toString();
        assertThat(RoundId.parse(whole)).isEqualTo(round);
        for (int at = 0; at <= whole.length(); at++) {
            for (int end = at; end <= whole.length(); end++) {
                for (String inserted : List.of("", "-", "1", "x")) {
                    String id = whole.substring(0, at) + inserted + whole.substring(end);
                    assertThat(RoundId.isRound(id))
                            .as(id)
                            .isEqualTo(form.matcher(id).matches());
                }
            }
        }
    }

    private static void onRandomCollections(Check check) {
        for (int seed = 0; seed < 500; seed++) {
            List<BackupSummary> backups = randomCollection(new Random(seed));
            check.run(backups, new RestorableTimes(backups), "seed " + seed);
        }
    }

    /** Times are few, so that backups often start or end together, touch, and just miss each other. */
    static List<BackupSummary> randomCollection(Random random) {
        List<BackupSummary> backups = new ArrayList<>();
        for (int left = random.nextInt(30); left >= 0; left--) {
            String cluster = CLUSTERS.get(random.nextInt(6) / 5);
            long asOf = 2L + random.nextInt(END - 2);
            long from = Math.max(1, asOf - 1 - random.nextInt(random.nextBoolean() ? 4 : 15));
            Kind kind = Kind.values()[Math.min(random.nextInt(8), 2)];
            String id = kind == Kind.INCREMENTAL && random.nextBoolean()
                    ? new RoundId(cluster, random.nextInt(3), from, asOf).toString()
                    : "backup-" + left;
            long restored = random.nextLong(asOf);
            if (backups.stream().noneMatch(other -> other.id().equals(id))) {
                backups.add(PaperBackups.of(
                        id,
                        cluster,
                        kind,
                        kind == Kind.FULL ? 0 : from,
                        asOf,
                        random.nextInt(5) == 0 ? "key" : null,
                        random.nextInt(10) == 0
                                ? List.of(new RestoreNote(restored, restored + random.nextInt(4), null, null))
                                : List.of()));
            }
        }
        backups.sort(BackupSummary.OLDEST_FIRST);
        return backups;
    }

    private static List<BackupSummary> searchChain(List<BackupSummary> line, long time) {
        List<BackupSummary> fulls = only(line, backup -> backup.startsChain() && backup.firstRestorable() <= time);
        if (fulls.isEmpty()) {
            return List.of();
        }
        List<BackupSummary> chain = new ArrayList<>(List.of(fulls.getLast()));
        chain.addAll(searchOnward(line, fulls.getLast().asOf(), time));
        return chain.getLast().asOf() >= time ? chain : List.of();
    }

    private static List<BackupSummary> searchOnward(List<BackupSummary> line, long reached, long goal) {
        List<BackupSummary> steps =
                only(line, backup -> !backup.startsChain() && backup.from() <= reached && reached < backup.asOf());
        if (steps.isEmpty() || reached >= goal) {
            return List.of();
        }
        List<BackupSummary> links = new ArrayList<>(List.of(steps.getLast()));
        links.addAll(searchOnward(line, steps.getLast().asOf(), goal));
        return links;
    }

    private static List<BackupSummary> lineOf(BackupSummary backup, List<BackupSummary> backups) {
        return only(
                backups,
                other -> other.clusterId().equals(backup.clusterId()) && other.encrypted() == backup.encrypted());
    }

    private static List<BackupSummary> only(List<BackupSummary> backups, Predicate<BackupSummary> wanted) {
        return backups.stream().filter(wanted).toList();
    }

    private static List<BackupSummary> linksOf(@Nullable ChainOutline chain) {
        return chain == null ? List.of() : chain.backups();
    }
}
