"""Finds the timestamp of each write that took effect.

An answer with a timestamp is taken at its word. For any other write, reads and backups show whether and when it
happened. They can only place a write that a client sent: a version that fits none is a violation.
"""

import collections

from harness.faults.checker.findings import Promise
from harness.faults.checker.operations import Change, Outcome


def place_writes(operations, backups, findings):
    """Returns {write: timestamp}."""
    writes = [operation for operation in operations if operation.changes]
    placed = {write: write.timestamp for write in writes if write.timestamp}
    authors = {change: write for write in writes for change in write.changes if not change.is_delete()}
    counters = {change.key for change in authors if change.amount is not None}
    deletes = []
    for key, versions in _sightings(operations, backups).items():
        total = 0
        for timestamp, value in sorted(versions, key=lambda version: version[0]):
            if value is None:
                deletes.append((timestamp, key))
                continue
            change = Change(key, value)
            if key in counters:
                change, total = Change(key, amount=int(value) - total), int(value)
            _place(authors.get(change), change, timestamp, placed, findings)
    _place_deletes(sorted(deletes), writes, placed, findings)
    for write in writes:
        if write.must_fail:
            findings.expect(Promise.FAILED_STEP, write.outcome is not Outcome.DONE and write not in placed,
                            lambda: f"{write} did not fail as a whole")
        elif write.outcome is Outcome.DONE and not write.timestamp:
            findings.expect(Promise.SAVED, write in placed, lambda: f"no trace of {write}")
        elif write.outcome in (Outcome.REFUSED, Outcome.UNMET):
            findings.expect(Promise.REFUSED, write not in placed, lambda: f"{write} took effect at {placed[write]}")
    return placed


def _sightings(operations, backups):
    seen = collections.defaultdict(set)
    for operation in operations:
        for claim in operation.claims:
            if claim.timestamp and claim.value is not None:
                seen[claim.key].add((claim.timestamp, claim.value))
    for backup in backups:
        for key, timestamp, value in backup["versions"]:
            seen[key].add((timestamp, value))
    return seen


def _place(write, change, timestamp, placed, findings):
    if findings.expect(Promise.WRITTEN_ONCE, write is not None, lambda: f"nobody wrote {change} at {timestamp}"):
        first = placed.setdefault(write, timestamp)
        promise = Promise.ATOMIC if len(write.changes) > 1 else Promise.WRITTEN_ONCE
        findings.expect(promise, first == timestamp, lambda: f"{write} took effect at {first} and at {timestamp}")


def _place_deletes(deletes, writes, placed, findings):
    """Deletes look alike. The earliest open one is the kindest choice, as it may have happened at any later time."""
    known = {(at, change.key) for write, at in placed.items() for change in write.changes if change.is_delete()}
    undecided = collections.defaultdict(collections.deque)
    for write in writes:
        key = write.changes[0].key
        if write.outcome is Outcome.UNKNOWN and write.changes == (Change(key),):
            undecided[key].append(write)
    for timestamp, key in deletes:
        if (timestamp, key) not in known:
            _place(undecided[key].popleft() if undecided[key] else None, Change(key), timestamp, placed, findings)
