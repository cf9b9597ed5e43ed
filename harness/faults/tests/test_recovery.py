from harness.faults.checker.findings import Promise
from harness.faults.checker.verdict import Verdict
from harness.faults.tests.history import A, B, HistoryTest

SECOND = 10**9


class RecoveryTest(HistoryTest):
    def setUp(self):
        super().setUp()
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SF.PUT {B} 2", "20")

    def recovered(self, how, as_of, rows, at_least=0):
        self.add("recovered", how=how, prefixes=["ft/"], as_of=as_of, at_least=at_least, rows=rows)

    def restorable(self, *periods, now=0, backups=()):
        self.add("restorable", start=2000, end=2001, now=now, periods=periods, backups=backups)

    def test_a_run_must_test_only_the_promises_of_its_own_kind(self):
        self.assertTrue(Verdict(self.events, [Promise.PROMOTED]).passed())
        self.assertFalse(Verdict(self.events, [Promise.REDONE]).passed())
        self.restorable((10, 20))
        self.assertFalse(Verdict(self.events, [Promise.PROMOTED]).passed())
        self.assertTrue(Verdict(self.events, [Promise.REDONE]).passed())

    def test_exact_recoveries(self):
        self.recovered("moment", 15, [(A, "1")])
        self.recovered("promote", 20, [(A, "1"), (B, "2")], at_least=20)
        self.add("closed", refused=3, served=[])
        self.add("intrusion", paused=[True], error="add --take-over")
        for promise in (Promise.CONTINUOUS, Promise.PROMOTED, Promise.CLOSED, Promise.OWNER):
            self.assert_holds(promise)

    def test_a_moment_with_a_later_write(self):
        self.recovered("moment", 15, [(A, "1"), (B, "2")])
        self.assert_breaks(Promise.CONTINUOUS)

    def test_a_standby_with_half_of_a_step(self):
        self.recovered("at-once", 20, [(B, "2")])
        self.assert_breaks(Promise.PROMOTED)

    def test_a_standby_that_did_not_catch_up(self):
        self.recovered("promote", 10, [(A, "1")], at_least=20)
        self.assert_breaks(Promise.PROMOTED)

    def test_a_standby_that_served(self):
        self.add("closed", refused=3, served=[[["GET", A], [None]]])
        self.assert_breaks(Promise.CLOSED)

    def test_a_second_writer_of_the_collection(self):
        self.add("intrusion", paused=[True], error=None)
        self.assert_breaks(Promise.OWNER)

    def test_a_schedule_that_came_back_running(self):
        self.add("intrusion", paused=[False], error="add --take-over")
        self.assert_breaks(Promise.OWNER)

    def test_a_gap(self):
        self.restorable((1, 10), (20, 30))
        self.assert_breaks(Promise.CONTINUOUS)

    def test_a_full_ahead_of_the_rounds_is_a_gap_until_they_reach_it(self):
        self.restorable((1, 10), (20, 20))
        self.assert_breaks(Promise.CONTINUOUS)
        self.restorable((1, 25))
        self.assert_holds(Promise.CONTINUOUS)

    def test_rounds_that_go_on_from_a_full_leave_a_gap_even_if_it_is_filled_later(self):
        self.restorable((1, 10), (20, 20))
        self.restorable((1, 10), (20, 23))
        self.restorable((1, 25))
        self.assert_breaks(Promise.CONTINUOUS)

    def test_a_full_ahead_of_the_rounds_hides_no_lag(self):
        self.add("timed")
        self.restorable((1, 20 * SECOND), (38 * SECOND, 38 * SECOND), now=39 * SECOND)
        self.restorable((1, 40 * SECOND), now=41 * SECOND)
        self.assert_breaks(Promise.LAG)

    def test_a_refused_moment(self):
        self.add("recovered", how="moment", as_of=15, error="part of a restore")
        self.assert_breaks(Promise.CONTINUOUS)

    def test_a_replacement_excuses_no_gap(self):
        self.restorable((1, 10), (20, 30))
        self.add("replacing", before=9, after=21)
        self.assert_breaks(Promise.CONTINUOUS)

    def test_a_listed_backup_that_is_in_no_period(self):
        self.restorable((1, 30), backups=[1, 30, 35])
        self.assert_breaks(Promise.CONTINUOUS)

    def test_a_collection_that_loses_its_newest_moments(self):
        self.restorable((1, 30))
        self.restorable((1, 20))
        self.assert_breaks(Promise.CONTINUOUS)

    def test_lag(self):
        self.add("timed")
        self.restorable((1, 30 * SECOND), now=39 * SECOND)
        self.assert_holds(Promise.LAG)
        self.restorable((1, 30 * SECOND), now=41 * SECOND)
        self.assert_breaks(Promise.LAG)
