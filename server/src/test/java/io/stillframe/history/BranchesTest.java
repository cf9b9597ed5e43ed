package io.stillframe.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BranchesTest {
    private static final long FORK = 1_800_000_000_000_000_000L;
    private static final long SECOND = 1_000_000_000;

    @Test
    void noForkTakesItsAncestorsTimestampsWhicheverTagsTheyBeganWith() {
        for (int name = 0; name < 300; name++) {
            Branches first = new Branches("first", List.of());
            Branches second = restored(new Branches("second" + name, List.of()), first);
            Branches third = restored(new Branches("third" + name * 7, List.of()), second);

            assertRefuses(second, first);
            assertRefuses(third, first);
            assertRefuses(third, second);
            assertTakesItsOwn(third);
        }
    }

    @Test
    void aRepairEndsTheTagOfTheLostNodesOnlyOnceItHasOpened() {
        Branches before = new Branches("a", List.of());
        Branch repair = before.forkForRepair("repair");
        Branches forking = before.with(List.of(repair));
        Branches after = forking.with(List.of(repair.openedAt(FORK)));

        assertThat(givenBy(before, FORK)).noneMatch(forking.tags()::isForeign);
        assertThat(givenBy(before, FORK - SECOND)).noneMatch(after.tags()::isForeign);
        assertRefuses(after, before);
        assertTakesItsOwn(after);
    }

    @Test
    void aClusterThatNeverForkedTakesEveryTimestamp() {
        Branches ledger = new Branches("a", List.of());
        Branches learning = ledger.with(ledger.newsOf("b", new Branches("b", List.of()).all()));

        assertThat(LongStream.range(FORK, FORK + 1000)).noneMatch(learning.tags()::isForeign);
    }

    @Test
    void aRestoredClusterRefusesBranchesThatItsBackupsDidNotList() {
        Branches source = new Branches("a", List.of());
        Branches restored = restored(new Branches("b", List.of()), source);

        assertRefuses(restored, restored(new Branches("c", List.of()), source));
        assertRefuses(
                restored, source.with(List.of(source.forkForRepair("later").openedAt(FORK))));
        assertTakesItsOwn(restored);
    }

    @Test
    void andSoOneWithoutTagsForEver() {
        Branches ledger = new Branches("a", List.of());
        ledger = ledger.with(ledger.newsOf("old", List.of()));
        ledger = ledger.with(List.of(ledger.forkFrom("old", 1, Branch.Cause.RESTORE, "job", FORK)));
        long later = FORK + 400 * Branches.DOUBT.toNanos();

        assertThat(LongStream.range(later, later + 1000)
                        .filter(ledger.tags()::isForeign)
                        .count())
                .isGreaterThan(975);
    }

    @Test
    void aSuccessorGivesUpATagThatItsRivalHas() {
        Branches source = new Branches("a", List.of());
        for (int name = 0; name < 300; name++) {
            Branches rival = restored(new Branches("b", List.of()), source);
            Branches successor = restored(new Branches("c" + name, List.of()), source);
            successor = successor.with(successor.newsOfRival("b"));

            assertRefuses(successor, rival);
            assertRefuses(successor, source);
            assertTakesItsOwn(successor);
        }
    }

    @Test
    void afterTakingSomeKeysOfAClusterWithoutTagsOnlyItsOwnAndClocksTimesAreTakenForADay() {
        Branches ledger = new Branches("a", List.of());
        ledger = ledger.with(ledger.newsOf("old", List.of()));
        ledger = ledger.with(List.of(ledger.forkFrom("old", 1, Branch.Cause.PARTIAL_RESTORE, "job", FORK)));
        long later = FORK + Branches.DOUBT.toNanos();

        assertTakesItsOwn(ledger);
        assertThat(LongStream.range(FORK, FORK + 1000)
                        .filter(ledger.tags()::isForeign)
                        .count())
                .isGreaterThan(975);
        assertThat(LongStream.range(later, later + 1000)
                        .filter(ledger.tags()::isForeign)
                        .count())
                .isLessThan(25);
    }

    @Test
    void theListStaysShortAndEveryRepairHasANewTag() {
        Branches ledger = new Branches("a", List.of());
        for (int repair = 0; repair < 200; repair++) {
            Branches before = ledger;
            ledger = ledger.with(List.of(ledger.forkForRepair("repair" + repair).openedAt(FORK)));

            assertRefuses(ledger, before);
            assertTakesItsOwn(ledger);
        }
        assertThat(ledger.all()).hasSize(Branches.BRANCHES_MAX);
    }

    @Test
    void stampsMoveByLessThanAMicrosecond() {
        Tags tags = new Branches("a", List.of()).tags();
        for (long time = FORK; time < FORK + 2000; time++) {
            assertThat(tags.atOrAfter(time)).isBetween(time, time + 999);
            assertThat(tags.atOrAfter(tags.atOrAfter(time))).isEqualTo(tags.atOrAfter(time));
            assertThat(tags.atOrBefore(time)).isBetween(time - 1000, time);
        }
    }

    private static Branches restored(Branches ledger, Branches source) {
        Branches known = ledger.with(ledger.newsOf(source.cluster(), source.all()));
        return known.with(
                List.of(known.forkFrom(source.cluster(), 1, Branch.Cause.RESTORE, ledger.cluster() + "/job", FORK)));
    }

    private static void assertRefuses(Branches ledger, Branches other) {
        assertThat(givenBy(other, FORK + SECOND)).allMatch(ledger.tags()::isForeign);
    }

    private static void assertTakesItsOwn(Branches ledger) {
        assertThat(givenBy(ledger, FORK + SECOND)).noneMatch(ledger.tags()::isForeign);
        assertThat(List.of(FORK + SECOND - 1, FORK + SECOND, FORK + 1000)).noneMatch(ledger.tags()::isForeign);
    }

    /** Stamps of each kind, and what a program may make of them. */
    private static List<Long> givenBy(Branches ledger, long time) {
        Tags tags = ledger.tags();
        return LongStream.range(0, 64)
                .flatMap(n -> LongStream.of(tags.atOrAfter(time + n * 17), tags.oddAtOrAfter(time, (int) n, 64)))
                .flatMap(stamp -> LongStream.of(stamp - 1, stamp, stamp + 1, stamp + 5_000))
                .boxed()
                .toList();
    }
}
