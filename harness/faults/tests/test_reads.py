from harness.faults.checker.findings import Promise
from harness.faults.tests.history import GROUP_A, GROUP_B, A, B, HistoryTest


class ReadTest(HistoryTest):
    def test_reads_during_a_write_see_the_old_value_and_then_the_new(self):
        self.send(f"SF.PUT {A} 1", "10", end=99)
        self.send(f"GET {A}", None)
        self.send(f"GET {A}", "1")
        self.assert_allowed()

    def test_the_old_value_after_the_new(self):
        self.send(f"SF.PUT {A} 1", "10", end=99)
        self.send(f"GET {A}", "1")
        self.send(f"GET {A}", None)
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_stale_read(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SF.PUT {A} 2", "20")
        self.send(f"SF.GET {A}", ["1", "10"])
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_lost_write_that_a_later_delete_would_hide(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"GET {A}", None)
        self.send(f"SF.DEL {A}", "20")
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_multi_get_of_two_moments(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SF.PUT {B} 2", "20")
        self.send(f"MGET {A} {B}", [None, "2"], start=1)
        self.assert_breaks(Promise.SNAPSHOT)

    def test_a_multi_get_that_lacks_a_write_below_one_that_it_shows(self):
        self.send(f"SF.PUT {A} 1", "10", end=99)
        self.send(f"SF.PUT {B} 2", "20")
        self.send(f"MGET {A} {B}", [None, "2"])
        self.assert_breaks(Promise.SNAPSHOT)

    def test_a_multi_get_that_finds_nothing_has_seen_a_pending_delete(self):
        self.send(f"SF.PUT {A} 1", "10", end=99)
        self.send(f"SF.DEL {A}", "15", end=99)
        self.send(f"SF.PUT {B} 2", "20")
        self.send(f"MGET {A} {B}", [None, "2"])
        self.send(f"GET {A}", "1")
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_multi_get_that_brings_back_a_deleted_key(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SF.PUT {B} 2", "20")
        self.send(f"SF.DEL {A}", "30")
        self.send(f"MGET {B} {A}", ["2", "1"])
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_delete_that_a_multi_get_must_have_seen_binds_later_reads(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SF.DEL {A}", "15", end=99)
        self.send(f"SF.PUT {B} 2", "20")
        self.send(f"MGET {A} {B}", [None, "2"])
        self.send(f"GET {A}", "1")
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_put_that_was_only_read_also_shows_that_a_multi_get_saw_the_delete(self):
        self.send(f"SF.PUT {A} 1", "10", end=999)
        self.send(f"SF.DEL {A}", "15", end=999)
        self.send(f"MGET {A} {B}", [None, "2"], end=55)
        self.send(f"GET {A}", "1")
        self.send(f"SF.PUT {B} 2", "20")
        self.send(f"GET {A}", "1")
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_multi_get_of_half_a_group_write(self):
        self.send(f"SF.TXN PUT {GROUP_A} 1 PUT {GROUP_B} 1", ["10"], end=99)
        self.send(f"MGET {GROUP_A} {GROUP_B}", ["1", None])
        self.assert_breaks(Promise.SNAPSHOT)

    def test_a_scan_is_judged_up_to_its_resume_key(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SF.PUT {B} 2", "20")
        self.send("SF.SCAN ft/ ft0 LIMIT 1", ["30", B, [[A, "1", "10"]]])
        self.assert_allowed()

    def test_a_scan_that_skips_a_key(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SF.PUT {B} 2", "20")
        self.send("SF.SCAN ft/ ft0", ["30", None, [[B, "2", "20"]]])
        self.assert_breaks(Promise.SNAPSHOT)

    def test_a_scan_of_an_old_snapshot(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send("SF.SCAN ft/ ft0", ["5", None, []])
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_read_of_the_past(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send(f"SF.PUT {A} 2", "20")
        self.send(f"SF.GET {A} ASOF 19", ["1", "10"])
        self.assert_allowed()

    def test_a_write_at_a_timestamp_that_was_already_read(self):
        self.send(f"SF.GET {A} ASOF 10", None)
        self.send(f"SF.PUT {A} 1", "10")
        self.assert_breaks(Promise.AS_OF)

    def test_now_before_an_acknowledged_write(self):
        self.send(f"SF.PUT {A} 1", "10")
        self.send("SF.NOW", "9")
        self.assert_breaks(Promise.NOW)
