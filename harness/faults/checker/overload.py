"""What a flood of writes is answered, what it does to memory, and how soon it is forgotten."""

from harness.faults.checker.availability import is_error
from harness.faults.checker.findings import Promise

# A client retries a node's refusals for 2 s.
REFUSAL_SECONDS_MAX = 3
AFTERMATH_SECONDS = 5
AFTERMATH_REQUEST_SECONDS_MAX = 1
# Beside the heap: a quarter as much for connections, 0.3 GiB for Java, and the test's small --memory.
RESIDENT_PER_HEAP, RESIDENT_EXTRA_BYTES = 1.25, 2**29


def check(operations, events, timed, findings):
    for sample in events["metrics"]:
        bound = RESIDENT_PER_HEAP * sample["heap_bytes"] + RESIDENT_EXTRA_BYTES
        findings.expect_at_most(Promise.MEMORY, sample["resident_bytes"] / 2**30, bound / 2**30, lambda: f"{sample}")
    for flood in events["flood"]:
        for outcome, answers in flood["answers"].items():
            if outcome != "answered":
                findings.expect(Promise.OVERLOAD, outcome == "OVERLOADED", lambda: f"{flood}")
            if outcome == "OVERLOADED" and timed:
                findings.expect_at_most(Promise.QUICK_REFUSAL, answers["longest"], REFUSAL_SECONDS_MAX,
                                        lambda: f"{flood}")
    for fault in events["fault"]:
        if fault["kind"] == "overload":
            _check_bystanders(operations, fault, timed, findings)
            _check_survival(events["metrics"], fault, findings)


def _check_bystanders(operations, fault, timed, findings):
    for item in operations:
        if item.start <= fault["end"] and item.end >= fault["start"] and is_error(item):
            findings.expect(Promise.OVERLOAD, item.error.startswith("OVERLOADED"), item.__str__)
        elif timed and fault["end"] < item.start <= fault["end"] + AFTERMATH_SECONDS:
            findings.expect_at_most(Promise.QUICK_RECOVERY, item.end - item.start, AFTERMATH_REQUEST_SECONDS_MAX,
                                    item.__str__)


def _check_survival(metrics, fault, findings):
    """A node that ran out of memory would have stopped, and may have been started again."""
    before = {item["node"]: item["process"] for item in metrics if 0 <= fault["start"] - item["start"] <= 5}
    after = {item["node"]: item["process"] for item in metrics if 0 <= item["start"] - fault["end"] <= 5}
    findings.expect(Promise.MEMORY, before.items() <= after.items(), lambda: f"processes {before} became {after}")
