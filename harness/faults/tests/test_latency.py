from harness.faults.checker.findings import Promise
from harness.faults.record import JAVA_CLIENT
from harness.faults.tests.history import A, HistoryTest


class LatencyTest(HistoryTest):
    def setUp(self):
        super().setUp()
        self.add("timed")
        self.fault("kill", 100, 110, nodes=["n2"])
        for at in range(0, 200, 2):
            self.scrape(at, scanned_bytes=at)

    def window(self, start, write_p99_ms):
        self.add("window", client="load generator", start=start, end=start + 5, write_p99_ms=write_p99_ms, errors=0)

    def split(self, start, end, error=None):
        self.add("reshape", action="split", key=A, start=start, end=end, error=error)

    def test_a_slow_window_during_a_backup(self):
        self.window(20, 49)
        self.window(98, 900)  # It meets the fault.
        self.assert_holds(Promise.WRITE_P99)
        self.window(30, 51)
        self.assert_breaks(Promise.WRITE_P99)

    def test_times_are_not_judged_on_shared_cores(self):
        self.events.remove({"type": "timed"})
        self.window(30, 51)
        self.assert_allowed()

    def test_slow_writes_of_the_java_client(self):
        self.send(f"SF.PUT {A} 1", "10", node=JAVA_CLIENT, start=1, end=2)  # It is warming up.
        self.send(f"SF.PUT {A} 2", "20", node=JAVA_CLIENT, start=21, end=21.04)
        self.assert_holds(Promise.WRITE_P99)
        self.send(f"SF.PUT {A} 3", "30", node=JAVA_CLIENT, start=31, end=31.06)
        self.assert_breaks(Promise.WRITE_P99)

    def test_a_slow_split(self):
        self.split(10, 11.9)
        self.split(99, 105)  # It meets the fault.
        self.assert_holds(Promise.SPLIT)
        self.split(20, 22.1)
        self.assert_breaks(Promise.SPLIT)

    def test_a_split_that_fails_quickly(self):
        self.split(10, 10.1, "refused")
        self.assert_breaks(Promise.SPLIT)

    def test_a_slow_split_with_exports_queued(self):
        self.add("export_queue", start=0, end=20)
        self.split(5, 7.1)
        self.assert_breaks(Promise.QUEUED_SPLIT)

    def test_a_slow_failover(self):
        self.send(f"SF.PUT {A} 1", "10", start=100, end=101.9)
        self.assert_holds(Promise.FAILOVER)
        self.send(f"SF.PUT {A} 2", "20", start=102, end=104.1)
        self.assert_breaks(Promise.FAILOVER)

    def test_a_restart_that_stalls_writes(self):
        self.fault("restart", 120, 130, nodes=["n2"])
        self.send(f"SF.PUT {A} 1", "10", start=121, end=121.09)
        self.assert_holds(Promise.RESTART)
        self.send(f"SF.PUT {A} 2", "20", start=122, end=122.11)
        self.assert_breaks(Promise.RESTART)

    def test_a_stall_as_leases_return_to_a_restarted_node(self):
        self.fault("restart", 120, 130, nodes=["n2"])
        self.send(f"SF.PUT {A} 1", "10", start=140, end=140.11)
        self.assert_breaks(Promise.RESTART)
