"""The limits on exports, and what a fault costs a job."""

import bisect
import collections
import itertools
import math

from harness.faults.checker.findings import Promise
from harness.faults.checker.periods import highest_setting

RATE_WINDOW_SECONDS = 5
RATE_TOLERANCE = 1.1
REDONE_SECONDS_MAX = 10


def check_limits(events, findings):
    settings = events["setting"]
    for samples in _by_process(events["metrics"]):
        for sample in samples:
            if sample.get("running"):
                slots = highest_setting(settings, "export.slots", sample["start"], sample["end"])
                findings.expect_at_most(Promise.SLOTS, sample["running"], slots, lambda: f"{sample}")
        _check_rate(samples, settings, findings)


def check_queue(operations, events, findings):
    """While exports stand still, whatever waited for one would end only after they go on."""
    for stall in events["export_queue"]:
        halfway = (stall["start"] + stall["end"]) / 2
        asked = [(item.start, item.end, item) for item in operations]
        asked += [(item["start"], item["end"], item) for item in events["reshape"] if item["action"] != "merge"]
        for start, end, item in asked:
            if stall["start"] <= start <= halfway:
                findings.note_figure(Promise.NO_WAIT, end - start)
                findings.expect(Promise.NO_WAIT, end < stall["end"], lambda: f"{item} outlasted {stall}")


def check_checkpoints(events, findings):
    done_bytes = {}
    for listing in events["jobs"]:
        for job in listing["changed"]:
            if job["job"] in done_bytes and job["state"] in ("running", "paused", "complete"):
                findings.expect(Promise.CHECKPOINTS, job["done_bytes"] >= done_bytes[job["job"]],
                                lambda: f"{job} at {listing['end']:.1f} had done {done_bytes[job['job']]} before")
            done_bytes[job["job"]] = job["done_bytes"]


def check_redone_work(events, findings):
    """What nodes have scanned and jobs have not checkpointed is in progress or was lost, and only the first shrinks.

    So its lowest point after a fault, less its lowest point just before, is what the fault lost.
    """
    unsaved = list(_unsaved_bytes(events))
    nodes = len({sample["node"] for sample in events["metrics"]})
    calm_since = -math.inf
    for fault in sorted(events["fault"], key=lambda fault: fault["start"]):
        earlier = [point for point in unsaved if point.time < fault["start"]]
        before = [point.bytes for point in earlier if point.time >= calm_since] or [p.bytes for p in earlier[-1:]]
        after = [point.bytes for point in unsaved if point.time > fault["end"]]
        rate = highest_setting(events["setting"], "export.rate", fault["start"], fault["end"])
        if before and after and earlier[-1].exporting and rate < math.inf:
            findings.expect_at_most(Promise.REDONE, (min(after) - min(before)) / (nodes * rate), REDONE_SECONDS_MAX,
                                    lambda: f"{fault}")
        calm_since = fault["end"]


def scanned_so_far(metrics):
    """Returns a function that gives the bytes that all nodes had been seen to scan by a time."""
    steps = sorted((sample["end"], sample["scanned_bytes"] - last["scanned_bytes"])
                   for samples in _by_process(metrics)
                   for last, sample in itertools.pairwise([{"scanned_bytes": 0}, *samples]))
    totals = [0, *itertools.accumulate(added for _, added in steps)]
    return lambda time: totals[bisect.bisect_right(steps, (time, math.inf))]


_Unsaved = collections.namedtuple("_Unsaved", "time bytes exporting")


def _unsaved_bytes(events):
    scanned, jobs = scanned_so_far(events["metrics"]), {}
    for listing in events["jobs"]:
        jobs.update((job["job"], job) for job in listing["changed"] if job["kind"] != "restore")
        yield _Unsaved(listing["end"], scanned(listing["end"]) - sum(job["scanned_bytes"] for job in jobs.values()),
                       any(job["state"] == "running" for job in jobs.values()))


def _check_rate(samples, settings, findings):
    starts = [sample["start"] for sample in samples]
    for first in samples:
        later = bisect.bisect_left(starts, first["start"] + RATE_WINDOW_SECONDS)
        if later == len(samples):
            return
        start, end = first["start"], samples[later]["end"]
        rate = highest_setting(settings, "export.rate", start, end)
        scanned = samples[later]["scanned_bytes"] - first["scanned_bytes"]
        if scanned > 0 and rate < math.inf:
            # A page is counted as it ends, so one that began before the window may be in it.
            scanned -= highest_setting(settings, "export.page-size", start, end)
            findings.expect_at_most(Promise.RATE, scanned / (rate * (end - start)), RATE_TOLERANCE,
                                    lambda: f"{first['node']} from {start:.1f} to {end:.1f}")


def _by_process(metrics):
    """A counter starts again with its process, and also when a running node gives up its data."""
    runs, current = [], {}
    for sample in sorted(metrics, key=lambda sample: sample["start"]):
        run = current.get(sample["node"])
        if not run or run[-1]["process"] != sample["process"] or run[-1]["scanned_bytes"] > sample["scanned_bytes"]:
            run = current[sample["node"]] = []
            runs.append(run)
        run.append(sample)
    return runs
