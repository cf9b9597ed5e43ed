from harness.faults.checker.findings import Promise
from harness.faults.record import JAVA_CLIENT
from harness.faults.tests.history import A, HistoryTest


class JavaClientTest(HistoryTest):
    def put(self, value, reply=None, error=None):
        """All are in flight together."""
        self.send(f"SF.PUT {A} {value}", reply, error, node=JAVA_CLIENT, connection=0, start=value, end=9)

    def test_writes_in_the_order_made(self):
        self.put(1, "10")
        self.put(2, error="OVERLOADED")
        self.put(3, "20")
        self.assert_holds(Promise.ASYNC_ORDER)

    def test_a_write_that_overtakes_an_earlier_one(self):
        self.put(1, "20")
        self.put(2, "10")
        self.assert_breaks(Promise.ASYNC_ORDER)

    def test_an_unanswered_write_that_overtakes_an_earlier_one(self):
        self.put(1, "20")
        self.put(2, error="UNKNOWN")
        self.changes((A, 10, "2"), (A, 20, "1"))
        self.assert_breaks(Promise.ASYNC_ORDER)
