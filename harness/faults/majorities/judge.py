"""Compares the clients' record with the keys that are left, and with what the repairs reported."""

import base64
import collections
import itertools
from typing import Any

from harness.faults.majorities.clients import Write

# A key's value and timestamp.
State = dict[str, tuple[str, int]]


def decoded(key: str) -> str:
    return base64.b64decode(key).decode("latin-1")


def _window_end(span: dict[str, Any]) -> int:
    """The clocks are right here, so a window without an end excuses no write from after the repair."""
    return min(int(span["lost_until"]), int(span.get("opened_at", span["lost_until"])))


def _holes(periods: list[tuple[int, int]]) -> list[tuple[int, int]]:
    starts, ends = zip(*sorted(periods))
    return [(end, start) for end, start in zip(itertools.accumulate(ends, max), starts[1:]) if start > end]


class Judge:
    def __init__(self, reports: list[dict[str, Any]]) -> None:
        self.violations: list[str] = []
        self.lost = 0
        self._spans = [(decoded(span["start"]), decoded(span["end"]), int(span["exact_through"]),
                        _window_end(span)) for report in reports for span in report["spans"]]
        self._named = {decoded(key) for report in reports for cut in report["transactions"] for key in cut["keys"]}
        self._named_times = {int(cut["timestamp"]) for report in reports for cut in report["transactions"]}

    def is_repaired(self, key: str) -> bool:
        return bool(self._windows(key))

    def may_be_lost(self, key: str, timestamp: int) -> bool:
        return any(after < timestamp <= until for after, until in self._windows(key))

    def was_held(self, stem: str) -> bool:
        """Whether a transaction that waited for a lost range had some of its keys."""
        return any(key.startswith(stem) for key in self._named)

    def gaps(self, listing: dict[str, Any]) -> list[tuple[int, int]]:
        """Of a `backup list`. Its chain must be whole, and it may withhold only the moments inside a window."""
        chain = [(int(backup["from"]), int(backup["as_of"])) for backup in listing["backups"]]
        # Each period has its first moment, while a window or a backup begins after its first.
        offered = [(int(period["from"]) - 1, int(period["to"])) for period in listing["restorable"]]
        first, last = min(end for _, end in chain), max(end for _, end in chain)
        return _holes(chain) + _holes([(0, first), *offered, *(span[2:] for span in self._spans), (last, last)])

    def check(self, writes: list[Write], state: State) -> None:
        present: collections.Counter[str] = collections.Counter()
        for write in writes:
            self._check_write(write, state)
            for stem in write.stems:
                if write.key(stem) in state:
                    present[stem] += 1
        for stem, expected in present.items():
            count = int(state.get(f"{stem}/count", ("0", 0))[0])
            if count != expected:
                self.violations.append(f"{stem} has {expected} writes, and a count of {count}")

    def _check_write(self, write: Write, state: State) -> None:
        keys = [write.key(stem) for stem in write.stems]
        found = [state[key][1] for key in keys if key in state]
        if write.refused and found:
            self.violations.append(f"{write} was refused, and stands")
        due = write.timestamp or max(found, default=None)
        missing = [key for key in keys if due and (key not in state or state[key][1] != due)]
        self.lost += bool(missing and write.timestamp)
        if due and not (due in self._named_times or self._named.intersection(keys)):
            self.violations += [f"{key} of {write} is missing, and no report says so" for key in missing
                                if not self.may_be_lost(key, due)]

    def _windows(self, key: str) -> list[tuple[int, int]]:
        return [(after, until) for start, end, after, until in self._spans if start <= key and (not end or key < end)]
