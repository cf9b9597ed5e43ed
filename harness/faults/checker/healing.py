"""Replicas of a node that stays dead."""

from harness.faults.checker.findings import Promise
from harness.faults.checker.periods import highest_setting


def check_rebuilds(events, findings):
    """The cluster says when it is whole. That clients then ride out the loss of another node shows it to be true."""
    for fault in events["fault"]:
        if fault["kind"] == "lose-node":
            dead_after = highest_setting(events["setting"], "replication.dead-after", fault["start"], fault["start"])
            whole = [sample["end"] - fault["start"] for sample in events["metrics"]
                     if fault["start"] <= sample["start"] <= fault["end"] and sample.get("under_replicated") == 0
                     and sample["live_nodes"] < sample["nodes"]]
            if findings.expect(Promise.REBUILT, whole and min(whole) >= dead_after,
                               lambda: f"{fault} with {dead_after} s: whole after {min(whole, default='no')} s"):
                findings.note_figure(Promise.REBUILT, min(whole) - dead_after)
