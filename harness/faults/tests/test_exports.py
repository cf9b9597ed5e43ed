from harness.faults.checker.findings import Promise
from harness.faults.tests.history import A, HistoryTest


class ExportsTest(HistoryTest):
    def setUp(self):
        super().setUp()
        self.fault("kill", 100, 110)
        self.setting("export.slots", 2)
        self.setting("export.rate", 1000)
        self.setting("export.page-size", 10)

    def job(self, at, saved_bytes):
        job = {"job": 1, "kind": "full", "state": "running", "done_bytes": saved_bytes, "scanned_bytes": saved_bytes}
        self.add("jobs", start=at, end=at, changed=[job])

    def progress(self, at, scanned_bytes, saved_bytes):
        self.scrape(at, scanned_bytes=scanned_bytes)
        self.job(at, saved_bytes)

    def test_more_exports_than_slots(self):
        self.scrape(1, running=2)
        self.assert_holds(Promise.SLOTS)
        self.scrape(2, running=3)
        self.assert_breaks(Promise.SLOTS)

    def test_scanning_faster_than_the_rate(self):
        self.scrape(0)
        self.scrape(5, scanned_bytes=5500)
        self.assert_holds(Promise.RATE)
        self.scrape(10, scanned_bytes=5500 + 5600)
        self.assert_breaks(Promise.RATE)

    def test_a_lower_rate_binds_once_it_is_set(self):
        self.scrape(0)
        self.setting("export.rate", 100, at=2)
        self.scrape(5, scanned_bytes=3000)
        self.assert_holds(Promise.RATE)
        self.scrape(10, scanned_bytes=4000)
        self.assert_breaks(Promise.RATE)

    def test_a_write_that_waits_out_the_queue(self):
        self.add("export_queue", start=0, end=20)
        self.send(f"SF.PUT {A} 1", "10", start=1, end=2)
        self.assert_holds(Promise.NO_WAIT)
        self.send(f"SF.PUT {A} 2", "20", start=3, end=21)
        self.assert_breaks(Promise.NO_WAIT)

    def test_a_lease_move_that_waits_out_the_queue(self):
        self.add("export_queue", start=0, end=20)
        self.add("reshape", action="move-lease", key=A, start=3, end=21, error=None)
        self.assert_breaks(Promise.NO_WAIT)

    def test_a_job_that_loses_its_checkpoints(self):
        self.job(1, 500)
        self.job(2, 600)
        self.assert_holds(Promise.CHECKPOINTS)
        self.job(3, 100)
        self.assert_breaks(Promise.CHECKPOINTS)

    def test_a_fault_that_costs_five_seconds(self):
        self.progress(90, 30_000, 30_000)
        self.progress(99, 39_000, 34_000)
        self.progress(120, 49_000, 36_000)
        self.progress(130, 55_000, 50_000)
        self.assert_holds(Promise.REDONE)

    def test_a_job_that_reads_again_what_it_had_saved(self):
        self.progress(99, 30_000, 30_000)
        self.progress(150, 65_000, 35_000)
        self.assert_breaks(Promise.REDONE)

    def test_a_job_that_had_not_checkpointed_for_long(self):
        self.progress(70, 1000, 1000)
        self.progress(99, 30_000, 1000)
        self.scrape(111, process=2)
        self.scrape(120, process=2, scanned_bytes=5000)
        self.job(120, 6000)
        self.assert_breaks(Promise.REDONE)
