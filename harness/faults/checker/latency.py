"""The promises about time. They are judged only if the record says that nodes and clients had cores of their own."""

import collections
import math

from harness.faults.checker.exports import scanned_so_far
from harness.faults.checker.findings import Promise
from harness.faults.checker.periods import overlaps
from harness.faults.record import AFTER_RESTART_SECONDS, JAVA_CLIENT, WARM_UP_SECONDS

WINDOW_SECONDS = 5
WRITE_P99_MS_MAX = 50
SPLIT_SECONDS_MAX = 2
FAILOVER_SECONDS_MAX = 2
RESTART_MS_MAX = 100
FAILOVERS = {"kill", "kill-coordinator", "freeze", "power-cut", "cut", "cut-one-way", "cut-zone", "lose-node"}


def check(operations, impacts, events, findings):
    scanned = scanned_so_far(events["metrics"])
    for window in [*events["window"], *_java_windows(operations)]:
        start, end = window["start"], window["end"]
        if scanned(end) > scanned(start) and not overlaps(start, end, events["fault"]):
            findings.expect_at_most(Promise.WRITE_P99, window["write_p99_ms"], WRITE_P99_MS_MAX, lambda: f"{window}")
    for split in events["reshape"]:
        if split["action"] == "split" and not overlaps(split["start"], split["end"], events["fault"]):
            seconds = math.inf if split["error"] else split["end"] - split["start"]
            queued = overlaps(split["start"], split["end"], events["export_queue"])
            findings.expect_at_most(Promise.QUEUED_SPLIT if queued else Promise.SPLIT, seconds, SPLIT_SECONDS_MAX,
                                    lambda: f"{split}")
    for impact in impacts:
        if impact.kind in FAILOVERS:
            findings.expect_at_most(Promise.FAILOVER, impact.stall_seconds, FAILOVER_SECONDS_MAX, impact.__str__)
    for fault in events["fault"]:
        if fault["kind"] == "restart":
            _check_restart(fault, operations, events["fault"], findings)


def _check_restart(restart, operations, faults, findings):
    others = [fault for fault in faults if fault is not restart]
    writes = [item for item in operations
              if item.changes and item.node not in restart["nodes"]
              and restart["start"] <= item.end and item.start <= restart["end"] + AFTER_RESTART_SECONDS
              and not overlaps(item.start, item.end, others)]
    if slowest := max(writes, key=lambda write: write.end - write.start, default=None):
        findings.expect_at_most(Promise.RESTART, 1000 * (slowest.end - slowest.start), RESTART_MS_MAX,
                                lambda: f"{slowest} in {restart}")


def _java_windows(operations):
    """The load generator reports its own windows. These are from single requests, so they need no trust in it."""
    writes = [item for item in operations if item.node == JAVA_CLIENT and item.changes]
    windows = collections.defaultdict(list)
    for write in writes:
        if write.start >= writes[0].start + WARM_UP_SECONDS:
            windows[write.end // WINDOW_SECONDS].append(1000 * (write.end - write.start))
    for number, times_ms in windows.items():
        yield {"client": JAVA_CLIENT, "start": number * WINDOW_SECONDS, "end": (number + 1) * WINDOW_SECONDS,
               "write_p99_ms": sorted(times_ms)[math.ceil(0.99 * len(times_ms)) - 1]}
