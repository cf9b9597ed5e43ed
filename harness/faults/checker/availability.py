"""What each fault cost the clients of the other nodes. Errors break a promise; `latency` judges the delays."""

from typing import NamedTuple

from harness.faults.checker.findings import Promise
from harness.faults.checker.periods import overlaps


class Impact(NamedTuple):
    kind: str
    start: float
    stall_seconds: float  # The longest that a write took.
    errors: int


def check(operations, faults, findings):
    """Returns the impact of each fault, after that of the times without one."""
    impacts, disturbed, excused = [], set(), set()
    for fault in faults:
        during = [item for item in operations if item.start <= fault["end"] and item.end >= fault["start"]]
        disturbed.update(during)
        excused.update(item for item in during if item.node in fault["nodes"] or not fault["tolerated"])
        impacts.append(_impact(fault["kind"], fault["start"], [item for item in during if item not in excused]))
    for operation in operations:
        if operation not in excused:
            findings.expect(Promise.NO_ERRORS, not is_error(operation), operation.__str__)
    return [_impact("no fault", 0, [item for item in operations if item not in disturbed]), *impacts]


def check_load_generator(windows, faults, findings):
    """Its requests are counted by the five seconds in which they ended."""
    outages = [fault for fault in faults if not fault["tolerated"]]
    for window in windows:
        if not overlaps(window["start"], window["end"], outages):
            findings.expect(Promise.NO_ERRORS, not window["errors"], lambda: f"{window}")


def check_failures(failures, faults, clocks, retention_seconds, findings):
    """A backup may fail, saying so, if it holds history past the retention while a disk is full. Nothing else may."""
    def is_due(failure):
        job = failure.get("job")
        return (job and job["kind"] in ("full", "incremental") and job["state"] == "failed"
                and "was nearly full" in job["error"] and _held_seconds(job) >= retention_seconds
                and any(fault["kind"] == "full-disk" and fault["start"] <= time <= fault["end"]
                        for fault in faults for time in _times_of(failure, clocks)))

    wrong = [f"{failure['what']}: {failure['detail']}" for failure in failures if not is_due(failure)]
    findings.expect(Promise.RECOVERY, not wrong, lambda: "\n    ".join(wrong))


def _times_of(failure: dict, clocks: list[dict]) -> list[float]:
    """When the recorder saw it and, since that can be seconds later, when the job itself says that it ended."""
    ended = int(failure["job"]["started_at"]) / 1e9 + failure["job"]["elapsed_seconds"]
    return [failure["time"]] + [ended - clock["wall_offset"] for clock in clocks]


def _held_seconds(job):
    """The age of the oldest history that a job needed at its end. Before it has a window, it needs all there is."""
    oldest = int(job["from"]) or int(job["as_of"])
    return (int(job["started_at"]) - oldest) / 1e9 + job["elapsed_seconds"]


def _impact(kind, start, operations):
    stall_seconds = max((item.end - item.start for item in operations if item.changes), default=0)
    return Impact(kind, start, stall_seconds, sum(map(is_error, operations)))


def is_error(operation):
    if operation.must_fail and (operation.error or "").startswith("ERR"):
        return False
    if operation.deadline and (operation.error or "").startswith("EXPIRED"):
        return False
    # Clients ask on purpose for moments that GC may have passed.
    return bool(operation.error) and not ("ASOF" in operation.command and operation.error.startswith("TOOOLD"))
