"""Builds records by hand."""

import itertools
import unittest

from harness.faults.checker.verdict import Verdict

A, B = "ft/a", "ft/b"
GROUP_A, GROUP_B = "{ft}a", "{ft}b"


class HistoryTest(unittest.TestCase):
    """Unless told otherwise, each request has its own connection, and begins after the last one ended."""

    def setUp(self):
        self.events = []
        self._clock = itertools.count(10, 10)

    def send(self, command, reply=None, error=None, **fields):
        start = next(self._clock)
        outcome = {"error": error} if error else {"reply": reply}
        self.events.append({"type": "request", "connection": start, "node": "n1", "start": start, "end": start + 1,
                            "command": command.split() if isinstance(command, str) else command, **outcome, **fields})

    def add(self, event_type, **fields):
        self.events.append({"type": event_type, **fields})

    def fault(self, kind, start, end, nodes=(), tolerated=True):
        self.add("fault", kind=kind, nodes=list(nodes), start=start, end=end, tolerated=tolerated)

    def setting(self, name, value, at=-10):
        self.add("setting", name=name, value=value, start=at, end=at + 1)

    def scrape(self, at, **fields):
        usual = {"node": "n1", "process": 1, "scanned_bytes": 0, "resident_bytes": 2**30, "heap_bytes": 2**30}
        self.add("metrics", start=at, end=at, **usual | fields)

    def backup(self, kind, after, as_of, *versions, latest=False):
        self.events.append({"type": "backup", "start": next(self._clock), "id": "b", "kind": kind, "after": after,
                            "as_of": as_of, "latest": latest, "versions": versions})

    def changes(self, *versions):
        """An incremental backup of the whole history."""
        self.backup("incremental", 0, 1000, *versions)

    def assert_allowed(self):
        self.assertEqual(self._broken(), {})

    def assert_holds(self, promise):
        """It was put to the test, and nothing is broken."""
        self.assert_allowed()
        self.assertTrue(self._findings().checked[promise])

    def assert_breaks(self, promise):
        self.assertIn(promise, self._broken())

    def _broken(self):
        return dict(self._findings().broken)

    def _findings(self):
        # Most of these histories have errors only to leave an outcome open.
        outage = {"type": "fault", "kind": "kill-all", "nodes": [], "start": 0, "end": 1000, "tolerated": False}
        has_fault = any(event["type"] == "fault" for event in self.events)
        verdict = Verdict(self.events if has_fault else [*self.events, outage])
        verdict.report()
        return verdict.findings
