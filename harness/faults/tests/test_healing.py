from harness.faults.checker.findings import Promise
from harness.faults.tests.history import HistoryTest


class HealingTest(HistoryTest):
    def lose_a_node(self, whole_at):
        self.setting("replication.dead-after", 15)
        self.fault("lose-node", 0, 100)
        self.scrape(1, nodes=4, live_nodes=4, under_replicated=0)  # It has not been missed yet.
        self.scrape(5, nodes=4, live_nodes=3, under_replicated=9)
        self.scrape(whole_at, nodes=4, live_nodes=3, under_replicated=0)

    def test_replicas_are_rebuilt(self):
        self.lose_a_node(whole_at=30)
        self.assert_holds(Promise.REBUILT)

    def test_replicas_that_are_rebuilt_too_soon(self):
        self.lose_a_node(whole_at=10)
        self.assert_breaks(Promise.REBUILT)

    def test_replicas_that_are_not_rebuilt_in_time(self):
        self.lose_a_node(whole_at=101)
        self.assert_breaks(Promise.REBUILT)

    def test_timestamps_that_follow_a_wrong_clock(self):
        self.add("clock", wall_offset=1000)
        self.send("SF.NOW", str(1010 * 10**9))
        self.assert_holds(Promise.TRUE_TIME)
        self.send("SF.NOW", str(4620 * 10**9))
        self.assert_breaks(Promise.TRUE_TIME)
