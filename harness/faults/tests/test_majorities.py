import base64
import unittest

from harness.faults.majorities.clients import Write
from harness.faults.majorities.judge import Judge, State


def encoded(key: str) -> str:
    return base64.b64encode(key.encode()).decode()


class JudgeTest(unittest.TestCase):
    """The keys from b to c were repaired, and may have lost the writes from 11 to 20."""

    def violations(self, stems: str, timestamp: int | None, state: State, named: str = "",
                   refused: bool = False) -> int:
        span = {"start": encoded("b"), "end": encoded("c"), "exact_through": "10", "lost_until": "20"}
        judge = Judge([{"spans": [span], "transactions": [{"timestamp": "0", "keys": [encoded(named)]}]}])
        judge.check([Write(1, list(stems), "", 1, 1, timestamp, refused)], state)
        return len(judge.violations)

    def test_a_write_may_be_lost_only_inside_the_window(self) -> None:
        self.assertEqual([self.violations("b", time, {}) for time in (10, 11, 20, 21)], [1, 0, 0, 1])

    def test_a_healthy_range_loses_nothing(self) -> None:
        self.assertEqual(self.violations("a", 15, {}), 1)

    def test_a_transaction_that_is_rolled_back_in_a_healthy_range_is_named(self) -> None:
        self.assertEqual(self.violations("ab", 15, {}), 1)
        self.assertEqual(self.violations("ab", 15, {}, named="a/write/1"), 0)

    def test_a_write_is_counted_once(self) -> None:
        self.assertEqual(self.violations("b", 25, {"b/write/1": ("x", 25), "b/count": ("1", 25)}), 0)
        self.assertEqual(self.violations("b", 25, {"b/write/1": ("x", 25), "b/count": ("2", 25)}), 1)

    def test_a_refused_write_does_not_stand(self) -> None:
        self.assertEqual(self.violations("b", None, {"b/write/1": ("x", 5), "b/count": ("1", 5)}, refused=True), 1)

    def test_backups_withhold_only_the_moments_of_a_window(self) -> None:
        span = {"start": encoded("b"), "end": encoded("c"), "exact_through": "10", "lost_until": "20"}

        def gaps(until: int, again_from: int, incremental_from: int = 5) -> list[tuple[int, int]]:
            return Judge([{"spans": [span], "transactions": []}]).gaps({
                "backups": [{"from": 0, "as_of": 5}, {"from": incremental_from, "as_of": 30}],
                "restorable": [{"from": 5, "to": until}, {"from": again_from, "to": 30}]})

        self.assertEqual([gaps(10, 21), gaps(9, 21), gaps(10, 22), gaps(10, 21, incremental_from=12)],
                         [[], [(9, 10)], [(20, 21)], [(5, 12)]])

    def test_backups_offer_the_moments_before_the_first_window_and_after_the_last(self) -> None:
        span = {"start": encoded("b"), "end": encoded("c"), "exact_through": "10", "lost_until": "20"}
        listing = {"backups": [{"from": 0, "as_of": 5}, {"from": 5, "as_of": 30}], "restorable": []}

        self.assertEqual(Judge([{"spans": [span], "transactions": []}]).gaps(listing), [(5, 10), (20, 30)])
