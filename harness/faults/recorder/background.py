"""Load from `stillframe workload`, on keys of its own, so that faults meet a busy cluster and backups take a while."""

import dataclasses
import time

from harness.faults.record import WARM_UP_SECONDS
from harness.faults.recorder.jobs import PATIENCE_SECONDS
from harness.waits import Failed, persist

# The command cannot be ended early, so a run that does not know its length repeats it.
TURN_SECONDS = 60


class Background:
    def __init__(self, cli, options, record):
        self._cli = cli
        self._options = options
        self._record = record
        self._first_cli = dataclasses.replace(cli)  # An upgrade leaves the applications as they are.

    def load(self):
        keys, ranges = self._options.background_keys, self._options.background_ranges
        self._cli("workload", "load", "--keys", keys, "--ranges", ranges, timeout=600)
        self._record.add("loaded", keys=keys)

    def run(self, stop):
        """It uses the Java client and checks its own answers, so a wrong one is a failure too."""
        if not self._options.each_once:
            self._run_for(self._options.seconds)
        while self._options.each_once and not stop.is_set():
            started = len(self._puts())
            try:
                self._run_for(TURN_SECONDS)
            except Failed:
                if len(self._puts()) > started:
                    raise
                stop.wait(1)

    def await_start(self):
        """The command refuses to start during an outage. It makes its file once it has connected."""
        def require_file():
            if not self._puts():
                raise Failed("workload run did not start")

        persist(require_file, 60)

    def check(self, backup_uri):
        """Each key in the newest backup must hold its last acknowledged put."""
        self._cli.offline("workload", "check", backup_uri, *(f"--record={path}" for path in self._puts()))

    def _run_for(self, seconds):
        chosen = self._options
        options = ["--keys", chosen.background_keys, "--rate", chosen.background_rate, "--mix", chosen.background_mix,
                   "--duration", f"{seconds}s", "--warm-up", "0s",
                   "--record", chosen.dir / f"background-{len(self._puts())}.rec"]
        self._record_report(self._first_cli("workload", "run", *options, timeout=seconds + PATIENCE_SECONDS))

    def _puts(self):
        return list(self._options.dir.glob("background-*.rec"))

    def _record_report(self, report):
        self._record.add("note", what="background operations", count=report["operations"])
        for code, count in report["errors_by_code"].items():
            self._record.add("note", what=f"background {code}", count=count)
        wall_offset = time.time() - time.monotonic()
        for window in report["windows"]:
            if window["start_millis"] >= report["windows"][0]["start_millis"] + 1000 * WARM_UP_SECONDS:
                start = window["start_millis"] / 1000 - wall_offset
                self._record.add("window", client="load generator", start=start, end=start + window["millis"] / 1000,
                                 write_p99_ms=window["writes"]["p99_ms"], errors=window["errors"])
