"""Load from `stillframe workload`, on keys of its own, so that faults meet a busy cluster and backups take a while."""

import time

from faults.record import WARM_UP_SECONDS
from faults.recorder.jobs import PATIENCE_SECONDS
from harness.waits import Failed, persist


class Background:
    def __init__(self, cli, options, record):
        self._cli = cli
        self._options = options
        self._record = record
        self._puts = options.dir / "background.rec"

    def load(self):
        keys, ranges = self._options.background_keys, self._options.background_ranges
        self._cli("workload", "load", "--keys", keys, "--ranges", ranges, timeout=600)
        self._record.add("loaded", keys=keys)

    def run(self):
        """It uses the Java client and checks its own answers, so a wrong one is a failure too."""
        chosen = self._options
        options = ["--keys", chosen.background_keys, "--rate", chosen.background_rate, "--mix", chosen.background_mix,
                   "--duration", f"{chosen.seconds}s", "--warm-up", "0s", "--record", self._puts]
        self._record_report(self._cli("workload", "run", *options, timeout=chosen.seconds + PATIENCE_SECONDS))

    def await_start(self):
        """The command refuses to start during an outage. It makes its file once it has connected."""
        def require_file():
            if not self._puts.exists():
                raise Failed("workload run did not start")

        persist(require_file, 60)

    def check(self, backup_uri):
        """Each key in the newest backup must hold its last acknowledged put."""
        self._cli.offline("workload", "check", backup_uri, "--record", self._puts)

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
