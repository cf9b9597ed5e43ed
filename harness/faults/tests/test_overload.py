from harness.faults.checker.findings import Promise
from harness.faults.tests.history import A, HistoryTest


class OverloadTest(HistoryTest):
    def setUp(self):
        super().setUp()
        self.add("timed")
        self.fault("overload", 0, 15, tolerated=False)

    def flood(self, outcome, longest):
        self.add("flood", client="Java", answers={outcome: {"count": 5, "longest": longest}})

    def test_a_flood_that_times_out(self):
        self.flood("OVERLOADED", 2)
        self.assert_holds(Promise.OVERLOAD)
        self.flood("UNKNOWN", 2)
        self.assert_breaks(Promise.OVERLOAD)

    def test_a_bystander_that_gets_another_error(self):
        self.send(f"GET {A}", error="OVERLOADED", start=1, end=2)
        self.assert_allowed()
        self.send(f"GET {A}", error="UNAVAILABLE", start=1, end=2)
        self.assert_breaks(Promise.OVERLOAD)

    def test_a_slow_refusal(self):
        self.flood("OVERLOADED", 3.1)
        self.assert_breaks(Promise.QUICK_REFUSAL)

    def test_a_refusal_after_the_flood(self):
        self.send(f"GET {A}", error="OVERLOADED", start=16, end=16.1)
        self.assert_breaks(Promise.NO_ERRORS)

    def test_errors_of_the_load_generator_after_the_flood(self):
        self.add("window", start=12, end=17, write_p99_ms=1, errors=9)
        self.assert_allowed()
        self.add("window", start=17, end=22, write_p99_ms=1, errors=1)
        self.assert_breaks(Promise.NO_ERRORS)

    def test_a_slow_request_after_the_flood(self):
        self.send(f"GET {A}", start=16, end=16.5)
        self.assert_holds(Promise.QUICK_RECOVERY)
        self.send(f"GET {A}", start=17, end=18.1)
        self.assert_breaks(Promise.QUICK_RECOVERY)

    def test_memory_beyond_the_bound(self):
        self.scrape(5, resident_bytes=1.7 * 2**30)
        self.assert_holds(Promise.MEMORY)
        self.scrape(6, resident_bytes=1.8 * 2**30)
        self.assert_breaks(Promise.MEMORY)

    def test_a_node_that_died_of_the_flood(self):
        self.scrape(-1)
        self.scrape(16, process=2)
        self.assert_breaks(Promise.MEMORY)
