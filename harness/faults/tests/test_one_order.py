import itertools
import random

from harness.faults.checker.findings import Promise
from harness.faults.tests.history import GROUP_A, GROUP_B, A, B, HistoryTest


class OneOrderTest(HistoryTest):
    """A write of A at 10 is slow. Whatever shows anything later puts it in the past."""

    def setUp(self):
        super().setUp()
        self.send(f"SF.PUT {A} 1", "10", end=999)

    def assert_too_late_to_miss_it(self, **fields):
        self.assert_allowed()
        self.send(f"GET {A}", None, **fields)
        self.assert_breaks(Promise.ONE_ORDER)

    def test_a_get_may_miss_it_after_an_earlier_write(self):
        self.send(f"SF.PUT {B} 2", "5")
        self.send(f"GET {A}", None)
        self.assert_holds(Promise.ONE_ORDER)

    def test_after_an_acknowledged_write(self):
        self.send(f"SF.PUT {B} 2", "20")
        self.assert_too_late_to_miss_it()

    def test_after_a_get(self):
        self.send(f"SF.PUT {B} 2", "20", end=999)
        self.send(f"GET {B}", "2")
        self.assert_too_late_to_miss_it()

    def test_after_a_get_of_an_absent_key(self):
        self.send(f"SF.PUT {B} 2", "5")
        self.send(f"SF.DEL {B}", "20", end=999)
        self.send(f"GET {B}", None)
        self.assert_too_late_to_miss_it()

    def test_after_a_failed_condition(self):
        self.send(f"SF.PUT {B} 2", "20", end=999)
        self.send(f"SET {B} 3 NX", None)
        self.assert_too_late_to_miss_it()

    def test_after_a_read_of_the_past(self):
        self.send(f"SF.PUT {B} 2", "20", end=999)
        self.send(f"SF.GET {B} ASOF 25", ["2", "20"])
        self.assert_too_late_to_miss_it()

    def test_after_a_scan_that_shows_a_delete(self):
        self.send(f"SF.PUT {B} 2", "5")
        self.send(f"SF.DEL {B}", "20", end=999)
        self.send(f"SF.SCAN {B} ft0", ["25", None, []])
        self.assert_too_late_to_miss_it()

    def test_after_a_transaction_that_failed(self):
        self.send(f"WATCH {GROUP_A}", "OK", connection=1)
        self.send(f"SF.PUT {GROUP_A} 2", "20", end=999)
        self.send(["EXEC", ["SET", GROUP_B, "3"]], None, connection=1)
        self.assert_too_late_to_miss_it()

    def test_after_a_watch_whose_transaction_ran(self):
        self.send(f"SF.PUT {GROUP_A} 2", "20", end=999)
        self.send(f"WATCH {GROUP_A}", "OK", connection=1)
        self.send(["EXEC", ["SET", GROUP_B, "3"]], ["OK"], connection=1, end=999)
        self.changes((A, 10, "1"), (GROUP_A, 20, "2"), (GROUP_B, 30, "3"))
        self.assert_too_late_to_miss_it()

    def test_a_scan_that_misses_it(self):
        self.send(f"SF.PUT {B} 2", "20")
        self.send(f"SF.SCAN {A} {B}", ["5", None, []])
        self.assert_breaks(Promise.ONE_ORDER)

    def test_a_condition_that_misses_it(self):
        self.send(f"SF.PUT {A} 0", "5", start=1, end=2)
        self.send(f"SF.PUT {B} 2", "20")
        self.send(f"SET {A} 3 IFEQ 1", None)
        self.assert_breaks(Promise.ONE_ORDER)

    def test_now_before_a_write_that_was_only_read(self):
        self.send(f"GET {A}", "1")
        self.send("SF.NOW", "9")
        self.assert_breaks(Promise.NOW)


class AgainstASearchTest(HistoryTest):
    def test_it_accepts_exactly_the_histories_for_which_a_search_finds_an_order(self):
        draw, verdicts = random.Random(1), []
        for _ in range(1500):
            self.setUp()
            self._send_at_random(draw)
            verdicts.append(any(map(_is_an_order, itertools.permutations(self.events))))
            self.assertEqual(not self._broken(), verdicts[-1], self.events)
        self.assertGreater(min(verdicts.count(True), verdicts.count(False)), 200)

    def _send_at_random(self, draw):
        def period():
            start = draw.uniform(0, 10)
            return {"start": start, "end": start + draw.uniform(0, 10)}

        values = {A: [None], B: [None]}
        for timestamp in "123":
            key = draw.choice([A, B])
            if draw.random() < 0.3:
                self.send(f"SF.DEL {key}", timestamp, **period())
            else:
                self.send(f"SF.PUT {key} {timestamp}", timestamp, **period())
                values[key].append(timestamp)
        for _ in range(2):
            keys = draw.sample([A, B], draw.randint(1, 2))
            self.send(["MGET", *keys], [draw.choice(values[key]) for key in keys], **period())


def _is_an_order(requests):
    if any(later["end"] < earlier["start"] for earlier, later in itertools.combinations(requests, 2)):
        return False
    state, newest = {}, "0"
    for request in requests:
        name, *words = request["command"]
        if name == "MGET":
            if request["reply"] != [state.get(key) for key in words]:
                return False
        elif request["reply"] < newest:
            return False
        else:
            state[words[0]], newest = words[1] if name == "SF.PUT" else None, request["reply"]
    return True
