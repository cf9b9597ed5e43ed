"""Keeps a continuous backup, and records which moments it claims to hold."""

import contextlib
import random
import threading
import time

from harness import resp
from harness.command_line import CommandLine
from harness.faults.record import Writer
from harness.faults.recorder.backups import collection
from harness.faults.recorder.jobs import PATIENCE_SECONDS
from harness.resp import redis_address
from harness.waits import Failed, persist

# Often, so that rounds and restores meet fulls.
FULL_CRON = "*/2 * * * *"
LISTING_SECONDS = 4


class Continuous:
    def __init__(self, cli: CommandLine, backup_uri: str, record: Writer):
        self.uri = collection(backup_uri, "continuous")
        self._cli = cli
        self._record = record

    def run(self, stop: threading.Event) -> None:
        while not stop.wait(1) and not self._has_schedule():
            with contextlib.suppress(Failed):  # During an outage.
                self._cli("schedule", "create", self.uri, "--full", FULL_CRON, "--continuous")
        while not stop.wait(LISTING_SECONDS):
            with contextlib.suppress(Failed):
                self._record_periods()
        if not self.periods():
            raise Failed("the continuous backup holds nothing")
        persist(self._require_one_period, PATIENCE_SECONDS)
        self._cli.offline("backup", "verify", self.uri)

    def periods(self) -> list[tuple[int, int]]:
        return _periods(self._list())

    def cluster_id(self) -> str:
        return self._list()["backups"][-1]["cluster_id"]

    def _list(self) -> dict:
        return self._cli.offline("backup", "list", self.uri)

    def _has_schedule(self) -> bool:
        with contextlib.suppress(Failed):
            return bool(self._cli("schedule", "list")["schedules"])
        return False

    def _require_one_period(self) -> None:
        if len(periods := self._record_periods()) != 1:
            raise Failed(f"the rounds have not reached the last full: {periods}")

    def _record_periods(self) -> list[tuple[int, int]]:
        start, node = time.monotonic(), redis_address(random.choice(self._cli.addresses))
        [now] = resp.ask(node, resp.tls_context(self._cli.certs), [("SF.NOW",)])
        listed = self._list()
        if periods := _periods(listed):
            self._record.add("restorable", start=start, end=time.monotonic(), now=int(now), periods=periods,
                             backups=[int(backup["as_of"]) for backup in listed["backups"]])
        return periods


def _periods(listed: dict) -> list[tuple[int, int]]:
    return [(int(period["from"]), int(period["to"])) for period in listed["restorable"]]
