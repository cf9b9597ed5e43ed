"""Checks the timestamps that the cluster hands out against what clients had been told before."""

import bisect
import collections
import itertools

from harness.faults.checker.findings import Promise
from harness.faults.checker.operations import Outcome
from harness.faults.record import JAVA_CLIENT

CLOCK_ERROR_SECONDS_MAX = 60


class Highest:
    """The highest of some timestamps that was known before a given time."""

    def __init__(self, times_and_timestamps):
        ordered = sorted(times_and_timestamps)
        self._times = [time for time, _ in ordered]
        self._highest = [0, *itertools.accumulate((timestamp for _, timestamp in ordered), max)]

    def before(self, time):
        return self._highest[bisect.bisect_left(self._times, time)]


def check(operations, backups, ledger, shown, findings):
    _check_connections(operations, ledger, findings)
    _check_times(operations, ledger, findings)
    known = Highest(shown)
    moments = [(backup["start"], backup["as_of"], f"backup {backup['id']}") for backup in backups if backup["latest"]]
    moments += [(now.start, now.timestamp, now) for now in operations if now.timestamp and not now.changes]
    for start, timestamp, source in moments:
        last = known.before(start)
        findings.expect(Promise.NOW, timestamp >= last, lambda: f"{source} is at {timestamp}, before a write at {last}")


def check_expiry(operations, retention_seconds, findings):
    """Only a moment older than the retention may be refused. A later SF.NOW shows how old it was at most."""
    nows = [now for now in operations if now.timestamp and not now.changes]
    for read in operations:
        if "ASOF" in read.command and (read.error or "").startswith("TOOOLD"):
            later = bisect.bisect_right(nows, read.end, key=lambda now: now.start)
            if later < len(nows):
                age_seconds = (nows[later].timestamp - int(read.command[read.command.index("ASOF") + 1])) / 1e9
                findings.expect(Promise.AS_OF, age_seconds >= retention_seconds,
                                lambda: f"{read}, though that was at most {age_seconds:.1f} s ago")


def check_deadlines(operations, ledger, findings):
    """A later SF.NOW shows how far cluster time had come at most."""
    nows = [now for now in operations if now.timestamp and not now.changes]
    for write in operations:
        if write.deadline and write in ledger.placed:
            findings.expect(Promise.DEADLINE, ledger.placed[write] <= write.deadline,
                            lambda: f"{write} took effect at {ledger.placed[write]}")
        elif (write.error or "").startswith("EXPIRED"):
            later = bisect.bisect_right(nows, write.end, key=lambda now: now.start)
            holds = write.deadline and (later == len(nows) or nows[later].timestamp >= write.deadline)
            findings.expect(Promise.DEADLINE, holds, write.__str__)


def check_async_order(operations, ledger, findings):
    """A write with an unknown outcome holds no later one back."""
    last = {}
    for write in operations:
        if write.node == JAVA_CLIENT and write in ledger.placed and len(write.changes) == 1:
            key = write.changes[0].key
            earlier = last.get(key)
            if earlier and earlier.end >= write.start:
                findings.expect(Promise.ASYNC_ORDER, ledger.placed[earlier] < ledger.placed[write],
                                lambda: f"{write} overtook {earlier}")
            if write.outcome is Outcome.DONE:
                last[key] = write


def check_true_time(operations, clocks, findings):
    for clock in clocks:
        for now in operations:
            if now.timestamp and not now.changes:
                told = now.timestamp / 1e9 - clock["wall_offset"]
                findings.expect_at_most(Promise.TRUE_TIME, max(0, now.start - told, told - now.end),
                                        CLOCK_ERROR_SECONDS_MAX, now.__str__)


def _check_times(operations, ledger, findings):
    told = Highest((item.end, item.as_of or item.timestamp) for item in operations
                   if item.is_latest and not item.changes and (item.as_of or item.timestamp))
    for write, timestamp in ledger.placed.items():
        highest = told.before(write.start)
        findings.expect(Promise.ABOVE_TIMES, timestamp > highest, lambda: f"{write} is at {timestamp}, after {highest}")


def _check_connections(operations, ledger, findings):
    connections = collections.defaultdict(list)
    for operation in operations:
        connections[operation.connection].append(operation)
    for sent in connections.values():
        seen = Highest((operation.end, _highest_seen(operation, ledger)) for operation in sent)
        for write in filter(ledger.placed.__contains__, sent):
            timestamp, highest = ledger.placed[write], seen.before(write.start)
            findings.expect(Promise.RISING, timestamp > highest, lambda: f"{write} is at {timestamp}, after {highest}")


def _highest_seen(operation, ledger):
    if operation.outcome is not Outcome.DONE:
        return 0
    told = [ledger.placed.get(operation), operation.timestamp, operation.as_of if operation.is_latest else None]
    return max(filter(None, [*told, *(claim.timestamp for claim in operation.claims)]), default=0)
