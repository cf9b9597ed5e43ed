from harness.faults.checker.findings import Promise
from harness.faults.checker.verdict import Verdict
from harness.faults.tests.history import A, HistoryTest


class AvailabilityTest(HistoryTest):
    def setUp(self):
        super().setUp()
        self.events.append({"type": "fault", "kind": "kill", "nodes": ["n2"], "start": 0, "end": 50, "tolerated": True})
        self.events.append({"type": "retention", "seconds": 60})

    def blame_a_full_disk(self, **fields):
        job = {"kind": "full", "state": "failed", "error": "the disk was nearly full", "from": "0", "as_of": "5",
               "started_at": "5", "elapsed_seconds": 61, **fields}
        self.events.append({"type": "failure", "time": 10, "what": "backup", "detail": str(job), "job": job})

    def test_the_faulty_node_may_give_errors(self):
        self.send(f"GET {A}", error="UNAVAILABLE", node="n2")
        self.assert_allowed()

    def test_an_error_from_a_healthy_node(self):
        self.send(f"GET {A}", error="UNAVAILABLE")
        self.assert_breaks(Promise.NO_ERRORS)

    def test_an_error_after_the_fault(self):
        self.send(f"GET {A}", error="UNAVAILABLE", node="n2", start=60, end=61)
        self.assert_breaks(Promise.NO_ERRORS)

    def test_the_stall_is_the_longest_write_on_a_healthy_node(self):
        self.send(f"SF.PUT {A} 1", "10", start=1, end=4)
        self.send(f"SF.PUT {A} 2", "20", start=1, end=40, node="n2")
        self.assertEqual(Verdict(self.events).impacts[-1].stall_seconds, 3)

    def test_a_job_that_failed(self):
        self.events.append({"type": "failure", "time": 10, "what": "backup", "detail": "stuck"})
        self.assert_breaks(Promise.RECOVERY)

    def test_a_job_may_blame_a_full_disk_only_while_there_is_one(self):
        self.blame_a_full_disk()
        self.assert_breaks(Promise.RECOVERY)
        self.events[0]["kind"] = "full-disk"
        self.assert_allowed()

    def test_a_failure_that_is_seen_late_counts_from_the_jobs_end(self):
        self.events[0].update(kind="full-disk", end=9)
        self.blame_a_full_disk()
        self.events.append({"type": "clock", "wall_offset": 51.5})
        self.assert_breaks(Promise.RECOVERY)
        self.events[-1]["wall_offset"] = 53
        self.assert_allowed()

    def test_a_backup_that_blames_a_full_disk_but_holds_no_extra_history(self):
        self.events[0]["kind"] = "full-disk"
        self.blame_a_full_disk(elapsed_seconds=59)
        self.assert_breaks(Promise.RECOVERY)

    def test_a_restore_that_blames_a_full_disk(self):
        self.events[0]["kind"] = "full-disk"
        self.blame_a_full_disk(kind="restore")
        self.assert_breaks(Promise.RECOVERY)

    def test_only_a_moment_beyond_the_retention_may_be_too_old(self):
        self.send(f"SF.GET {A} ASOF {10**9}", error="TOOOLD")
        self.send("SF.NOW", str(61 * 10**9))
        self.assert_allowed()
        self.send(f"SF.GET {A} ASOF {3 * 10**9}", error="TOOOLD")
        self.send("SF.NOW", str(62 * 10**9))
        self.assert_breaks(Promise.AS_OF)

    def test_a_record_that_tests_nothing_does_not_pass(self):
        self.assertFalse(Verdict(self.events).passed())
