"""Runs every check on a record, and reports."""

import collections
import math
import statistics

from harness.faults.checker import (attribution, availability, backups, exports, healing, latency, money, operations,
                                    overload, probes, real_time, recovery, timestamps)
from harness.faults.checker.findings import ALWAYS_TESTED, ONLY_WITH_CONTINUOUS, Findings, Promise
from harness.faults.checker.ledger import Ledger

EXAMPLES_SHOWN = 5


class Verdict:
    def __init__(self, events, required=ALWAYS_TESTED):
        by_type = collections.defaultdict(list)
        for event in events:
            by_type[event["type"]].append(operations.parse(event) if event["type"] == "request" else event)
        self._required = set(required) - ({Promise.REDONE} if by_type["restorable"] else ONLY_WITH_CONTINUOUS)
        # The sort is stable, so a pipeline stays together and in order.
        self._requests = sorted(by_type["request"], key=lambda request: (request.start, request.connection))
        operations.link_watches(self._requests)
        self._notes = by_type["note"] + [{"what": item["action"]} for item in by_type["reshape"] if not item["error"]]
        self._most_queued = max((sample.get("queued", 0) for sample in by_type["metrics"]), default=0)
        self._restores_during_faults = sum(
            any(fault["start"] <= restore["end"] and restore["start"] <= fault["end"] for fault in by_type["fault"])
            for restore in by_type["restore"] if restore["state"] != "running")
        self.findings = findings = Findings()

        self._ledger = ledger = Ledger(attribution.place_writes(self._requests, by_type["backup"], findings), findings)
        retention_seconds = min((event["seconds"] for event in by_type["retention"]), default=math.inf)
        shown = real_time.check(self._requests, ledger, retention_seconds, findings)
        timestamps.check(self._requests, by_type["backup"], ledger, shown, findings)
        for backup in by_type["backup"]:
            backups.check_backup(backup, ledger, findings)
            for loaded in by_type["loaded"]:
                backups.check_background_keys(backup, loaded["keys"], findings)
        for restore in by_type["restore"]:
            backups.check_restore(restore, ledger, findings)
        money.check(self._requests, by_type, findings)
        self.impacts = availability.check(self._requests, by_type["fault"], findings)
        availability.check_failures(by_type["failure"], by_type["fault"], by_type["clock"], retention_seconds,
                                    findings)
        timestamps.check_expiry(self._requests, retention_seconds, findings)
        timestamps.check_deadlines(self._requests, ledger, findings)
        timestamps.check_async_order(self._requests, ledger, findings)
        timestamps.check_true_time(self._requests, by_type["clock"], findings)
        for restore in by_type["restore_of_a_restore"]:
            backups.check_restore_of_a_restore(restore, ledger, findings)
        for restoring in by_type["restoring"]:
            backups.check_backups_during(restoring, by_type["backup"], ledger, findings)
        recovery.check(by_type, ledger, findings)
        self._check_operation(by_type)

    def _check_operation(self, events):
        findings, timed = self.findings, bool(events["timed"])
        availability.check_load_generator(events["window"], events["fault"], findings)
        probes.check(events["probe"], events["fault"], findings)
        exports.check_limits(events, findings)
        exports.check_queue(self._requests, events, findings)
        exports.check_checkpoints(events, findings)
        if not events["restorable"]:  # Rounds scan too, and are in no job.
            exports.check_redone_work(events, findings)
        healing.check_rebuilds(events, findings)
        overload.check(self._requests, events, timed, findings)
        if timed:
            latency.check(self._requests, self.impacts, events, findings)
            recovery.check_lag(events, findings)

    def passed(self):
        """A promise that the record never put to the test is not shown to hold."""
        return not self.findings.broken and all(self.findings.checked[promise] for promise in self._required)

    def report(self):
        return "\n".join([*self._activity(), "", *self._stalls(), "", *self._promises(), "",
                          "PASSED" if self.passed() else "FAILED"])

    def _activity(self):
        unknown = [item for item in self._requests if item.changes and item.outcome is operations.Outcome.UNKNOWN]
        placed = self._ledger.placed
        yield (f"{len(self._requests):,} requests; {len(placed):,} writes took effect; of {len(unknown):,} "
               f"with an unknown outcome, {sum(write in placed for write in unknown):,} did")
        yield "Errors: " + _counts(collections.Counter(item.error.split()[0] for item in self._requests if item.error))
        done = collections.Counter({"restores during faults": self._restores_during_faults})
        for note in self._notes:
            done[note["what"]] += note.get("count", 1)
        yield "Also: " + _counts(done)
        yield f"Most exports queued on a node: {self._most_queued:.0f}"

    def _stalls(self):
        yield f"{'Longest write on the other nodes':<36}{'times':>6}{'median ms':>11}{'worst ms':>10}{'errors':>8}"
        for kind in dict.fromkeys(impact.kind for impact in self.impacts):
            impacts = [impact for impact in self.impacts if impact.kind == kind]
            stalls_ms = [1000 * impact.stall_seconds for impact in impacts]
            yield (f"{kind:<36}{len(impacts):>6}{statistics.median(stalls_ms):>11.0f}{max(stalls_ms):>10.0f}"
                   f"{sum(impact.errors for impact in impacts):>8}")

    def _promises(self):
        for promise in Promise:
            broken, checked = self.findings.broken.get(promise, []), self.findings.checked[promise]
            state = f"BROKEN {len(broken):,} of {checked:,} times" if broken else f"held {checked:,} times"
            if not checked:
                state = "UNTESTED" if promise in self._required else "not attempted"
            if figures := self.findings.figures[promise]:
                state += f"; median {statistics.median(figures):.4g}, worst {max(figures):.4g}"
            yield f"{promise.value}: {state}"
            yield from (f"    {example}" for example in broken[:EXAMPLES_SHOWN])


def _counts(counter):
    return ", ".join(f"{name} {count:,}" for name, count in sorted(counter.items())) or "none"
