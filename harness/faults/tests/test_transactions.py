"""Writes across ranges, and the bank."""

from harness.faults.checker.findings import Promise
from harness.faults.tests.history import A, B, HistoryTest


class BankTest(HistoryTest):
    def setUp(self):
        super().setUp()
        self.send(f"SF.TXN INCRBY {A} 100", ["1", 100])
        self.add("bank", accounts=[A, B], total=100)

    def pay(self, amount, reply=None, **fields):
        self.send(f"SF.TXN IFATLEAST {A} {amount} INCRBY {A} -{amount} INCRBY {B} {amount}", reply, **fields)

    def test_a_read_of_half_a_transfer(self):
        self.pay(30, ["5", 70, 30])
        self.send(f"MGET {A} {B}", ["70", "30"])
        self.assert_holds(Promise.MONEY)
        self.send("SF.SCAN ft/ ft0", ["6", None, [[A, "70", "5"]]])
        self.assert_breaks(Promise.MONEY)

    def test_a_backup_of_half_a_transfer(self):
        self.pay(30, error="UNKNOWN")
        self.backup("full", 0, 9, (A, 5, "70"))
        self.assert_breaks(Promise.MONEY)

    def test_a_standby_with_half_a_transfer(self):
        self.pay(30, ["5", 70, 30])
        self.add("recovered", how="promote", as_of=9, at_least=0, prefixes=["ft/"], rows=[[A, "100"], [B, "30"]])
        self.assert_breaks(Promise.MONEY)

    def test_an_overdraft(self):
        self.pay(60, ["5", 40, 60])
        self.pay(40, ["6", 0, 100])
        self.assert_holds(Promise.CONDITION)
        self.pay(1, ["7", -1, 101])
        self.assert_breaks(Promise.CONDITION)

    def test_a_payment_is_turned_down_for_one_that_never_happened(self):
        self.pay(101)
        self.pay(60, error="UNAVAILABLE", end=500)
        self.assert_allowed()
        self.pay(50)
        self.assert_breaks(Promise.LINEARIZABLE)

    def test_halves_with_two_timestamps(self):
        self.pay(30, error="UNKNOWN")
        self.changes((A, 1, "100"), (A, 5, "70"), (B, 6, "30"))
        self.assert_breaks(Promise.ATOMIC)

    def test_no_fault_excuses_a_refusal_of_its_keys(self):
        self.fault("kill", 900, 901)
        self.pay(30, error="CROSSGROUP")
        self.assert_breaks(Promise.NO_ERRORS)
