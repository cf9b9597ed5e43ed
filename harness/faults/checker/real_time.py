"""Checks that one order, which agrees with real time, explains every request.

Backups hold beginnings of that order, so the writes can only be in the order of their timestamps. Requests are taken as
they began. The floor is the newest version, of any key, that a finished request wrote or saw. A write must land above
the floor, and a read must fit the state at the floor or a later one. A read that fits several, such as one that found
nothing, is given the earliest, which binds later requests least. So this needs no search.

A write with an unknown outcome that took effect has finished once it can no longer land.
"""

import collections
import heapq
from collections.abc import Iterable, Sequence

from harness.faults.checker.findings import Findings, Promise
from harness.faults.checker.ledger import Ledger
from harness.faults.checker.operations import Claim, Operation, Outcome

# For some keys, the timestamp of the version that a request wrote or saw.
Seen = dict[str, int]


def check(operations: Sequence[Operation], ledger: Ledger, retention_seconds: float,
          findings: Findings) -> list[tuple[float, int]]:
    """Returns when each request ended, and the newest version that it wrote or saw."""
    order = _Order(operations, ledger, retention_seconds, findings)
    for operation in operations:
        order.place(operation)
    return order.shown


class _Order:
    def __init__(self, operations: Sequence[Operation], ledger: Ledger, retention_seconds: float, findings: Findings):
        self.shown: list[tuple[float, int]] = []
        self._ledger = ledger
        self._retention_seconds = retention_seconds
        self._findings = findings
        self._transactions = {operation.watch: operation for operation in operations if operation.watch}
        self._watched_from: dict[Operation, int] = {}
        self._running: list[tuple[float, int, Seen, Operation]] = []
        self._floor = 0
        self._floor_setter: Operation | None = None
        self._key_floors: Seen = collections.defaultdict(int)
        self._pipeline: tuple[int, float] | None = None
        self._pipeline_floors: Seen = {}

    def place(self, operation: Operation) -> None:
        self._advance_to(operation)
        keys = self._keys_of(operation)
        if not keys or not self._fits_its_timestamp(operation):
            return
        floor = max(self._key_floors[key] for key in keys)
        seen = self._reach(operation, keys, floor)
        self._judge_by_own_keys(operation, keys, seen)
        if seen is not None and operation in self._ledger.placed:
            self._expect_above_floor(Promise.CAUSE, operation, self._ledger.placed[operation] > self._floor)
        elif seen is not None:
            floor = self._floor
            seen = self._reach(operation, keys, floor)
            self._expect_above_floor(Promise.ONE_ORDER, operation, seen is not None)
        if seen is not None and self._pipeline_floors.keys() & keys:
            floor = max(floor, *(self._pipeline_floors.get(key, 0) for key in keys))
            seen = self._reach(operation, keys, floor)
            self._findings.expect(Promise.PIPELINE, seen is not None, lambda: f"{operation} came before {floor}")
        if seen is not None:
            if operation.outcome is not Outcome.UNKNOWN:
                self._pipeline_floors.update(seen)
            self.shown.append((operation.settled(), max(seen.values())))
            heapq.heappush(self._running, (operation.settled(), len(self.shown), seen, operation))
            if operation in self._transactions:
                self._watched_from[operation] = seen[keys[0]]

    def _advance_to(self, operation: Operation) -> None:
        while self._running and self._running[0][0] < operation.start:
            *_, seen, ended = heapq.heappop(self._running)
            for key, timestamp in seen.items():
                self._key_floors[key] = max(self._key_floors[key], timestamp)
                if timestamp > self._floor:
                    self._floor, self._floor_setter = timestamp, ended
        if self._pipeline != (operation.connection, operation.start):
            self._pipeline, self._pipeline_floors = (operation.connection, operation.start), {}

    def _keys_of(self, operation: Operation) -> list[str]:
        """There are none if it tells nothing of the order."""
        if operation in self._ledger.placed:
            return [change.key for change in operation.changes]
        if operation in self._transactions:
            return [operation.command[1]]
        if operation.watch in self._watched_from and operation.outcome is Outcome.UNMET:
            return [operation.watch.command[1]]
        if operation.span:
            return self._ledger.keys(*operation.span) or [claim.key for claim in operation.claims]
        return [claim.key for claim in operation.claims]

    def _reach(self, operation: Operation, keys: list[str], floor: int) -> Seen | None:
        """What it wrote or saw at its earliest place that the floor allows, if it has one."""
        if operation in self._ledger.placed:
            timestamp = self._ledger.placed[operation]
            return dict.fromkeys(keys, timestamp) if timestamp > floor else None
        if operation.as_of is not None:
            seen = self._state(keys, operation.as_of)
            is_old = operation.is_latest and floor > operation.as_of and seen != self._state(keys, floor)
            return None if is_old else seen
        if operation in self._transactions:
            moment = max(floor, self._last_change_before(self._transactions[operation], keys[0]))
        elif operation.watch:
            moment = self._first_reason_to_fail(operation, keys[0], floor)
        else:
            moment = self._first_fit(operation.claims, floor)
        if moment is None:
            return None
        versions = [self._ledger.at(key, moment) for key in keys]
        if any(version.write and version.write.start > operation.end for version in versions):
            return None
        return {key: version.timestamp for key, version in zip(keys, versions)}

    def _state(self, keys: Iterable[str], moment: int) -> Seen:
        return {key: self._ledger.at(key, moment).timestamp for key in keys}

    def _first_fit(self, claims: Sequence[Claim], moment: int) -> int | None:
        """The first timestamp, from this one on, at which all the claims hold."""
        while True:
            fitting = [next(filter(claim.fits, self._ledger.since(claim.key, moment)), None) for claim in claims]
            if None in fitting:
                return None
            newest = max(version.timestamp for version in fitting)
            if newest <= moment:
                return moment
            moment = newest

    def _last_change_before(self, transaction: Operation, key: str) -> int:
        """A transaction that ran shows that its WATCH came after that. To delete an absent key changes nothing."""
        if transaction not in self._ledger.placed:
            return 0
        version = self._ledger.at(key, self._ledger.placed[transaction] - 1)
        while version.write and version.value is None:
            earlier = self._ledger.at(key, version.timestamp - 1)
            if earlier.value is not None:
                break
            version = earlier
        return version.timestamp

    def _first_reason_to_fail(self, transaction: Operation, key: str, floor: int) -> int | None:
        """As the manual says, the watch of a key without a value also ends with the retention."""
        versions = self._ledger.since(key, self._watched_from[transaction.watch])
        if next(versions).value is None and transaction.end - transaction.watch.start >= self._retention_seconds:
            return floor
        change = next(versions, None)
        return change and max(floor, change.timestamp)

    def _fits_its_timestamp(self, operation: Operation) -> bool:
        if operation.as_of is None:
            return True
        wrong = _differences(operation, self._ledger)
        promise = Promise.SNAPSHOT if operation.is_latest else Promise.AS_OF
        return self._findings.expect(promise, not wrong, lambda: f"{operation}: {wrong[:3]}")

    def _judge_by_own_keys(self, operation: Operation, keys: list[str], seen: Seen | None) -> None:
        """Names the narrowest promise that it breaks, if it has no place whatever happened to other keys."""
        if len(operation.claims) > 1 and operation.as_of is None:
            torn = seen is None and self._first_fit(operation.claims, 0) is None
            if not self._findings.expect(Promise.SNAPSHOT, not torn, lambda: f"{operation} fits no one moment"):
                return
        is_watch = operation in self._transactions or (operation.watch and operation.outcome is Outcome.UNMET)
        self._findings.expect(
            Promise.WATCH if is_watch else Promise.LINEARIZABLE, seen is not None,
            lambda: f"{operation}, although before it began clients had seen "
                    f"{ {key: self._ledger.at(key, self._key_floors[key])[:2] for key in keys[:10]} }")

    def _expect_above_floor(self, promise: Promise, operation: Operation, holds: bool) -> None:
        self._findings.expect(promise, holds, lambda: f"{operation} lies before {self._floor}, "
                                                      f"which had been shown by {self._floor_setter}")


def _differences(operation, ledger):
    """Compares a read with the ledger at its timestamp."""
    if not operation.span:
        [claim] = operation.claims
        version = ledger.at(claim.key, operation.as_of)
        return [] if claim.fits(version) else [f"it should be {version[:2]}"]
    versions = ((key, ledger.at(key, operation.as_of)) for key in ledger.keys(*operation.span))
    expected = tuple(Claim(key, found.value, found.timestamp) for key, found in versions if found.value is not None)
    if expected == operation.claims:
        return []
    return ([f"lacks {claim[:3]}" for claim in expected if claim not in operation.claims]
            + [f"has {claim[:3]}" for claim in operation.claims if claim not in expected]) or ["rows out of order"]
