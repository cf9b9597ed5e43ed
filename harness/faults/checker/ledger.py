"""What each key held at each timestamp, by replaying the writes that took effect."""

import bisect
import collections
from typing import NamedTuple

from harness.faults.checker.findings import Promise
from harness.faults.checker.operations import Operation


class Version(NamedTuple):
    timestamp: int
    value: str | None
    write: Operation | None
    is_expiry: bool = False  # It reads as a delete, but is no version, and no backup has it.


NEVER_WRITTEN = Version(0, None, None)


class Ledger:
    def __init__(self, placed, findings):
        self.placed = placed
        self._versions = collections.defaultdict(lambda: [NEVER_WRITTEN])
        for write, timestamp in sorted(placed.items(), key=lambda item: item[1]):
            self._replay(write, timestamp, findings)
        self._keys = sorted(self._versions)

    def keys(self, start="", end=""):
        """The keys in [start, end) that were ever written. An empty end is open."""
        return self._keys[bisect.bisect_left(self._keys, start):bisect.bisect_left(self._keys, end) if end else None]

    def at(self, key, timestamp):
        return self._versions[key][self._index(key, timestamp)]

    def since(self, key, timestamp):
        """Yields the key's version at the timestamp, and then all later ones."""
        versions = self._versions[key]
        return (versions[index] for index in range(self._index(key, timestamp), len(versions)))

    def between(self, key, after, as_of):
        return self._versions[key][self._index(key, after) + 1:self._index(key, as_of) + 1]

    def _index(self, key, timestamp):
        return bisect.bisect_right(self._versions[key], timestamp, key=lambda version: version.timestamp) - 1

    def _newest(self, key: str, timestamp: int) -> Version:
        """During the replay, in which an expiry may still be ahead."""
        versions = self._versions[key]
        return versions[-2] if versions[-1].is_expiry and versions[-1].timestamp > timestamp else versions[-1]

    def _replay(self, write, timestamp, findings):
        if write.condition:
            found = self._newest(write.condition.key, timestamp)
            findings.expect(Promise.CONDITION, write.condition.fits(found), lambda: f"{write} came after {found.write}")
        for claim in write.replaced:
            found = self._newest(claim.key, timestamp)
            findings.expect(Promise.REPLACED, claim.fits(found), lambda: f"{write} came after {found.write}")
        sums = []
        for key, value, amount in write.changes:
            if self._versions[key][-1].is_expiry and self._versions[key][-1].timestamp >= timestamp:
                self._versions[key].pop()
            last = self._versions[key][-1]
            findings.expect(Promise.WRITTEN_ONCE, last.timestamp < timestamp,
                            lambda: f"{write} and {last.write} share the timestamp {timestamp}")
            if amount is not None:
                sums.append(int(last.value or 0) + amount)
                value = str(sums[-1])
            self._versions[key].append(Version(timestamp, value, write))
            if key in write.lifetimes:
                self._versions[key].append(Version(timestamp + write.lifetimes[key], None, write, is_expiry=True))
        if write.sums:
            findings.expect(Promise.INCREMENT, tuple(sums) == write.sums, lambda: f"{write} should have given {sums}")
