from harness.faults.checker.findings import Promise
from harness.faults.tests.history import A, HistoryTest

LEASE = "fx/1"
DEADLINE = 100 + 10**6


class ExpiryTest(HistoryTest):
    def setUp(self):
        super().setUp()
        self.send(f"SF.TXN PUT {LEASE} 1 PX 1", ["100"])

    def test_a_key_lasts_until_its_deadline(self):
        self.send(f"SF.GET {LEASE} ASOF {DEADLINE - 1}", ["1", "100"])
        self.send(f"GET {LEASE}", "1")
        self.send(f"GET {LEASE}", None)
        self.send(f"SF.TXN IFVERSION {LEASE} 0 PUT {LEASE} 2", [str(DEADLINE + 1)])
        self.backup("full", 0, DEADLINE)
        self.backup("incremental", 0, DEADLINE, (LEASE, 100, "1"))
        self.assert_allowed()

    def test_a_later_put_cancels_the_deadline(self):
        self.send(f"SF.TXN IFVERSION {LEASE} 100 PUT {LEASE} 2", ["200"])
        self.send(f"GET {LEASE}", None)
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_key_that_vanishes_early_is_caught(self):
        self.send(f"SF.GET {LEASE} ASOF {DEADLINE - 1}", None)
        self.assert_breaks(Promise.AS_OF)

    def test_a_key_that_comes_back_is_caught(self):
        self.send(f"GET {LEASE}", None)
        self.send(f"GET {LEASE}", "1")
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_a_key_that_outlasts_a_later_write_is_caught(self):
        self.send(f"SF.PUT {A} 2", str(DEADLINE + 1))
        self.send(f"GET {LEASE}", "1")
        self.assert_breaks(Promise.ONE_ORDER)

    def test_a_condition_that_sees_an_expired_key_is_caught(self):
        self.send(f"SF.TXN IFVERSION {LEASE} 100 PUT {A} 2", [str(DEADLINE)])
        self.assert_breaks(Promise.CONDITION)

    def test_a_full_with_an_expired_key_is_caught(self):
        self.backup("full", 0, DEADLINE, (LEASE, 100, "1"))
        self.assert_breaks(Promise.FULL_BACKUP)
