"""Checks that the order of timestamps agrees with the order in which clients saw things happen.

Operations are taken in the order in which they began. Each key has a floor: its newest version that any finished
operation wrote or saw. A write must land above the floor, and a read must see the floor or a later version. A read
that fits several versions, such as one that found nothing, is given the earliest, which binds later ones least. So
this accepts exactly the histories that are linearizable in the ledger's order, with no search.

All keys also share one floor, for writes alone: the newest version of any key that a finished operation wrote or saw.
"""

import collections
import heapq
import itertools
import math

from faults.checker.findings import Promise
from faults.checker.operations import Claim, Outcome


def check(operations, ledger, findings):
    floors = collections.defaultdict(int)
    shown = _first_shown(operations)
    revealed = 0
    running = []
    pipeline, pipeline_floors = None, {}
    for number, operation in enumerate(operations):
        while running and running[0][0] < operation.start:
            for key, timestamp in heapq.heappop(running)[2].items():
                floors[key] = max(floors[key], timestamp)
                revealed = max(revealed, timestamp)
        if pipeline != (operation.connection, operation.start):
            pipeline, pipeline_floors = (operation.connection, operation.start), {}

        if operation in ledger.placed:
            findings.expect(Promise.CAUSE, ledger.placed[operation] > revealed,
                            lambda: f"{operation} is at {ledger.placed[operation]}, after a write at {revealed}")
        reached = _check_operation(operation, ledger, floors, shown, findings)
        if reached and pipeline_floors.keys() & reached.keys():
            bounds = {key: max(floors[key], pipeline_floors.get(key, 0)) for key in reached}
            reached = _reach(operation, ledger, bounds, shown)
            findings.expect(Promise.PIPELINE, reached is not None, lambda: f"{operation} came before {bounds}")
        # A write with an unknown outcome may take effect at any later time, so it holds nobody back.
        if reached and operation.outcome is not Outcome.UNKNOWN:
            pipeline_floors.update(reached)
            heapq.heappush(running, (operation.end, number, reached))


def _first_shown(operations):
    """When the first read that returned each key's value ended."""
    shown = {}
    for operation in operations:
        if operation.outcome is Outcome.DONE and operation.as_of is None:
            for claim in operation.claims:
                if claim.value is not None and not claim.negated:
                    shown[claim.key, claim.value] = min(operation.end, shown.get((claim.key, claim.value), math.inf))
    return shown


def _check_operation(operation, ledger, floors, shown, findings):
    """Returns, for each of the operation's keys, the timestamp of the version that it wrote or saw."""
    is_read = operation.claims or operation.span
    if not is_read and operation not in ledger.placed:
        return None
    if operation.as_of is not None:
        wrong = _differences(operation, ledger)
        promise = Promise.SNAPSHOT if operation.is_latest else Promise.AS_OF
        if not findings.expect(promise, not wrong, lambda: f"{operation}: {wrong[:3]}") or not operation.is_latest:
            return None
    reached = _reach(operation, ledger, floors, shown)
    if len(operation.claims) > 1 and operation.as_of is None:
        # If each key's answer is possible alone, they are not from one moment.
        torn = reached is None and all(_earliest([claim], operation, ledger, floors) for claim in operation.claims)
        if not findings.expect(Promise.SNAPSHOT, not torn, lambda: f"{operation} fits no one moment"):
            return None
    findings.expect(Promise.LINEARIZABLE, reached is not None, lambda: _describe(operation, ledger, floors))
    return reached


def _reach(operation, ledger, floors, shown):
    if operation.claims and operation.as_of is None:
        # In this order, since a shared timestamp can take "nothing" for a later delete that the read never saw.
        return (_at_one_instant(operation, ledger, floors, shown)
                or _earliest(operation.claims, operation, ledger, floors))
    if operation.span:
        seen = {key: ledger.at(key, operation.as_of).timestamp for key in ledger.keys(*operation.span)}
        return seen if all(timestamp >= floors[key] for key, timestamp in seen.items()) else None
    timestamp = ledger.placed[operation]
    keys = [change.key for change in operation.changes]
    return dict.fromkeys(keys, timestamp) if all(timestamp > floors[key] for key in keys) else None


def _earliest(claims, operation, ledger, floors):
    """Finds the first timestamp, not below the floors, at which all the claims hold."""
    moment = max(floors[claim.key] for claim in claims)
    while True:
        seen = {}
        for claim in claims:
            version = next(filter(claim.fits, ledger.since(claim.key, moment)), None)
            if version is None or (version.write and version.write.start > operation.end):
                return None
            seen[claim.key] = version.timestamp
        if max(seen.values()) <= moment:
            return seen
        moment = max(seen.values())


def _at_one_instant(operation, ledger, floors, shown):
    """Ranges stamp their own writes, so versions that were all the newest at one instant may share no timestamp.

    Those of one group always do. Across groups, no version may have been overwritten before another's write began.
    """
    seen = {}
    for _, claims in itertools.groupby(sorted(operation.claims, key=_group), key=_group):
        in_group = _earliest(list(claims), operation, ledger, floors)
        if in_group is None:
            return None
        seen |= in_group
    begun = max(ledger.at(key, timestamp).write.start if timestamp else -math.inf for key, timestamp in seen.items())
    overwritten = any(_was_overwritten(key, timestamp, begun, ledger, shown) for key, timestamp in seen.items())
    return None if overwritten else seen


def _was_overwritten(key, timestamp, before, ledger, shown):
    """Whether a later version had been acknowledged or read by then."""
    for version in itertools.islice(ledger.since(key, timestamp), 1, None):
        write = version.write
        if write.start >= before:
            return False  # All that was known by then has a lower timestamp, which is a promise of its own.
        acknowledged = write.outcome is Outcome.DONE and write.end < before
        if acknowledged or write.start < shown.get((key, version.value), math.inf) < before:
            return True
    return False


def _group(claim):
    return claim.key.partition("}")[0]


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


def _describe(operation, ledger, floors):
    keys = [item.key for item in operation.claims or operation.changes]
    known = {key: ledger.at(key, floors[key])[:2] for key in keys}
    return f"{operation}, although before it began clients had seen {known}"
