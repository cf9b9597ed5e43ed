from harness.faults.checker.findings import Promise
from harness.faults.tests.history import GROUP_A, GROUP_B, A, B, HistoryTest


class WriteTest(HistoryTest):
    def test_a_write_with_an_unknown_outcome_may_have_happened_or_not(self):
        self.send(f"SF.PUT {A} 1", error="UNKNOWN")
        self.send(f"SF.PUT {A} 2", error="UNKNOWN")
        self.send(f"GET {A}", "1")
        self.send(f"SF.DEL {A}", error="UNKNOWN")
        self.send(f"GET {A}", None)
        self.changes((A, 20, "1"), (A, 30, None))
        self.assert_allowed()

    def test_a_write_that_lands_after_unknown(self):
        self.send(f"SF.PUT {A} 1", error="UNKNOWN")
        self.send(f"GET {A}", None)
        self.changes((A, 20, "1"))
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_write_that_lands_long_after_its_connection_ended(self):
        self.send(f"SF.PUT {A} 1", error="DISCONNECTED", start=0, end=1)
        self.send(f"GET {A}", None, start=20, end=21)
        self.changes((A, 20, "1"))
        self.assert_allowed()
        self.send(f"GET {A}", None, start=22, end=23)
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_write_below_the_time_that_another_client_got(self):
        self.send("SF.NOW", "20")
        self.send(f"SF.PUT {A} 1", "20")
        self.assert_breaks(Promise.ABOVE_TIMES)

    def test_a_write_below_the_time_of_another_clients_scan(self):
        self.send(f"SF.SCAN {GROUP_A} {GROUP_B}", ["20", None, []])
        self.send(f"SF.PUT {A} 1", "15")
        self.assert_breaks(Promise.ABOVE_TIMES)

    def test_a_write_after_its_deadline(self):
        self.send(f"SF.TXN DEADLINE 20 PUT {A} 1", ["20"])
        self.assert_holds(Promise.DEADLINE)
        self.send(f"SF.TXN DEADLINE 20 PUT {A} 2", ["21"])
        self.assert_breaks(Promise.DEADLINE)

    def test_a_write_that_expires_before_its_deadline(self):
        self.send(f"SF.TXN DEADLINE 20 PUT {A} 1", error="EXPIRED")
        self.send("SF.NOW", "19")
        self.assert_breaks(Promise.DEADLINE)

    def test_an_expired_write_that_stands(self):
        self.send(f"SF.TXN DEADLINE 20 PUT {A} 1", error="EXPIRED")
        self.changes((A, 10, "1"))
        self.assert_breaks(Promise.REFUSED)

    def test_an_acknowledged_write_without_a_trace(self):
        self.send(f"SET {A} 1", "OK")
        self.changes()
        self.assert_breaks(Promise.SAVED)

    def test_a_put_applied_twice(self):
        self.send(f"SF.PUT {A} 1", "20")
        self.changes((A, 10, "1"), (A, 20, "1"))
        self.assert_breaks(Promise.WRITTEN_ONCE)

    def test_a_delete_applied_twice(self):
        self.send(f"SF.DEL {A}", error="UNKNOWN")
        self.changes((A, 10, None), (A, 20, None))
        self.assert_breaks(Promise.WRITTEN_ONCE)

    def test_an_increment_applied_twice(self):
        self.send(f"INCRBY {A} 7", 14)
        self.changes((A, 10, "7"), (A, 20, "14"))
        self.assert_breaks(Promise.WRITTEN_ONCE)

    def test_an_increment_with_the_wrong_answer(self):
        self.send(f"SF.TXN INCRBY {A} 7", ["10", 7])
        self.send(f"SF.TXN INCRBY {A} 3", ["20", 3])
        self.assert_breaks(Promise.INCREMENT)

    def test_a_value_that_nobody_wrote(self):
        self.send(f"SF.GET {A}", ["1", "10"])
        self.assert_breaks(Promise.WRITTEN_ONCE)

    def test_two_writes_of_a_key_at_one_timestamp(self):
        self.send(f"SF.PUT {A} 1", "10", end=99)
        self.send(f"SF.PUT {A} 2", "10")
        self.assert_breaks(Promise.WRITTEN_ONCE)

    def test_a_refused_write_that_took_effect(self):
        self.send(f"SF.PUT {A} 1", error="UNAVAILABLE no leader")
        self.send(f"SF.GET {A}", ["1", "10"])
        self.assert_breaks(Promise.REFUSED)

    def test_a_failed_condition_that_wrote(self):
        self.send(f"SF.PUT {A} 1 IFVERSION 0", None)
        self.changes((A, 10, "1"))
        self.assert_breaks(Promise.REFUSED)

    def test_an_increment_of_a_word_is_refused_even_without_a_fault(self):
        self.fault("kill", 0, 1)
        self.send(f"SF.TXN PUT {GROUP_A} 1 INCRBY {GROUP_B} 1", error="ERR not an integer", must_fail=True)
        self.assert_holds(Promise.FAILED_STEP)

    def test_an_increment_of_a_word_that_is_accepted(self):
        self.send(f"SF.TXN PUT {GROUP_A} 1 INCRBY {GROUP_B} 1", ["10", 1], must_fail=True)
        self.assert_breaks(Promise.FAILED_STEP)

    def test_a_failed_increment_that_leaves_the_put_beside_it(self):
        self.send(f"SF.TXN PUT {GROUP_A} 1 INCRBY {GROUP_B} 1", error="UNKNOWN", must_fail=True)
        self.changes((GROUP_A, 10, "1"))
        self.assert_breaks(Promise.FAILED_STEP)

    def test_a_watched_key_that_was_set_and_deleted_meanwhile(self):
        self._set_delete_and_exec(watched_at=5)
        self.assert_breaks(Promise.WATCH)

    def test_a_watched_key_that_was_deleted_meanwhile(self):
        self._set_delete_and_exec(watched_at=15)
        self.assert_breaks(Promise.WATCH)

    def test_a_watched_key_that_was_set_and_deleted_before(self):
        self._set_delete_and_exec(watched_at=25)
        self.assert_holds(Promise.WATCH)

    def test_a_transaction_that_fails_since_its_key_was_set_and_deleted(self):
        self._set_delete_and_exec(watched_at=5, runs=False)
        self.assert_holds(Promise.WATCH)

    def test_a_transaction_that_fails_though_its_key_is_unchanged(self):
        self._set_delete_and_exec(watched_at=25, runs=False)
        self.assert_breaks(Promise.WATCH)

    def test_the_watch_of_an_absent_key_ends_with_the_retention(self):
        self.add("retention", seconds=5)
        self._set_delete_and_exec(watched_at=25, runs=False)
        self.assert_holds(Promise.WATCH)

    def _set_delete_and_exec(self, watched_at, runs=True):
        self.send(f"SF.PUT {GROUP_A} 1", "10")
        self.send(f"SF.DEL {GROUP_A}", "20")
        self.send(["EXEC", ["SET", GROUP_B, "2"]], ["OK"] if runs else None, connection=1)
        self.send(f"WATCH {GROUP_A}", "OK", connection=1, start=watched_at, end=watched_at + 1)
        self.changes((GROUP_A, 10, "1"), (GROUP_A, 20, None), *[(GROUP_B, 30, "2")] * runs)

    def test_a_write_that_returns_its_own_value_as_the_old_one(self):
        self.send(["EXEC", ["SET", GROUP_A, "1", "GET"]], [None])
        self.send(["EXEC", ["SET", GROUP_A, "2", "GET"]], ["2"])
        self.changes((GROUP_A, 10, "1"), (GROUP_A, 20, "2"))
        self.assert_breaks(Promise.REPLACED)

    def test_two_winners_of_one_condition(self):
        self.send(f"SF.PUT {A} 1 IFVERSION 0", "10")
        self.send(f"SF.PUT {A} 2 IFVERSION 0", "20")
        self.assert_breaks(Promise.CONDITION)

    def test_a_transaction_over_a_watched_key_that_changed(self):
        self.send(f"SF.PUT {GROUP_A} 1", "10")
        self.send(["EXEC", ["SET", GROUP_B, "2"]], ["OK"], watched=[GROUP_A, None])
        self.changes((GROUP_A, 10, "1"), (GROUP_B, 20, "2"))
        self.assert_breaks(Promise.CONDITION)

    def test_a_condition_that_held_but_failed(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SET {A} 2 IFEQ 1", None)
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_group_write_at_two_timestamps(self):
        self.send(f"MSET {GROUP_A} 1 {GROUP_B} 1", "OK")
        self.changes((GROUP_A, 10, "1"), (GROUP_B, 20, "1"))
        self.assert_breaks(Promise.ATOMIC)

    def test_half_a_group_write(self):
        self.send(f"MSET {GROUP_A} 1 {GROUP_B} 1", error="UNKNOWN")
        self.changes((GROUP_A, 10, "1"))
        self.assert_breaks(Promise.INCREMENTAL_BACKUP)

    def test_a_write_below_an_earlier_one(self):
        self.send(f"SF.PUT {A} 1", "20")
        self.send(f"SF.PUT {A} 2", "10")
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_pipelined_writes_out_of_order(self):
        self.send(f"SF.PUT {A} 1", "20", connection=1, start=1)
        self.send(f"SF.PUT {A} 2", "10", connection=1, start=1)
        self.assert_breaks(Promise.PIPELINE)

    def test_a_pipelined_read_that_sees_the_write_behind_it(self):
        self.send(f"GET {A}", "1", connection=1, start=1)
        self.send(f"SF.PUT {A} 1", "10", connection=1, start=1)
        self.assert_breaks(Promise.PIPELINE)

    def test_pipelined_writes_of_different_keys_have_any_order(self):
        self.send(f"SF.PUT {A} 1", "20", connection=1, start=1)
        self.send(f"SF.PUT {B} 2", "10", connection=1, start=1)
        self.assert_allowed()

    def test_a_write_below_one_that_another_client_had_finished(self):
        self.send(f"SF.PUT {A} 1", "20")
        self.send(f"SF.PUT {B} 2", "10")
        self.assert_breaks(Promise.CAUSE)

    def test_a_write_below_one_that_only_a_read_had_revealed(self):
        self.send(f"SF.PUT {A} 1", "20", end=99)
        self.send(f"GET {A}", "1")
        self.send(f"SF.PUT {B} 2", "10")
        self.assert_breaks(Promise.CAUSE)

    def test_writes_that_overlap_may_be_stamped_in_either_order(self):
        self.send(f"SF.PUT {A} 1", "20", end=99)
        self.send(f"SF.PUT {B} 2", "10")
        self.assert_holds(Promise.CAUSE)

    def test_a_write_below_what_its_connection_read(self):
        self.send(f"SF.PUT {A} 1", "20")
        self.send(f"SF.GET {A}", ["1", "20"], connection=1)
        self.send(f"SF.PUT {B} 2", "10", connection=1)
        self.assert_breaks(Promise.RISING)
