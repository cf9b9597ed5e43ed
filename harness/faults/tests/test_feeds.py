import unittest

from harness.faults.feeds.judge import Promise, by_type, check


class RefusedImportTest(unittest.TestCase):
    """A fault lasts from 10 to 20."""

    def is_blamed(self, start: float, end: float, tolerated: bool = False) -> bool:
        events = by_type([
            {"type": "page", "feed": "everything", "versions": [], "resolved": 1},
            {"type": "glimpse", "prefix": "i/000/", "at": 1, "count": 0},
            {"type": "fault", "start": 10, "end": 20, "tolerated": tolerated},
            {"type": "import", "prefix": "i/000/", "rows": {}, "state": "refused", "start": start, "end": end}])
        return bool(check(events).broken[Promise.HEALS])

    def test_an_outage_excuses_it(self):
        self.assertFalse(self.is_blamed(12, 13))

    def test_an_earlier_or_later_outage_does_not(self):
        self.assertTrue(self.is_blamed(21, 22))
        self.assertTrue(self.is_blamed(8, 9))

    def test_the_fault_of_a_minority_does_not(self):
        self.assertTrue(self.is_blamed(12, 13, tolerated=True))
