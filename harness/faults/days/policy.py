"""A schedule's further options: tiers, a pin, a second copy and drills."""

import threading
from pathlib import Path

from harness.command_line import CommandLine
from harness.faults.days import s3
from harness.faults.days.collection import Collection
from harness.faults.recorder.jobs import PATIENCE_SECONDS
from harness.waits import persist, require, wait_until

# Tiers go by the calendar, so here they keep no more than --keep does. SchedulePolicyTest lives through their years.
TIERS = {"daily": 7, "monthly": 13, "yearly": 7}
DRILL_CRON = "40 * * * * *"
COPY_OUTAGE_SECONDS = 20
POLL_SECONDS = 5


class Policy:
    def __init__(self, cli: CommandLine, proxy: s3.Proxy, first: Collection, copy: Collection, audit_log: Path) -> None:
        self.copy = copy
        self._cli = cli
        self._proxy = proxy
        self._first = first
        self._audit_log = audit_log
        self._pinned: str | None = None
        self._drills: dict[str, dict] = {}

    def words(self, keep: str) -> list[object]:
        tiers = [f"--{of}keep-{tier}={count}" for of in ("", "copy-") for tier, count in TIERS.items()]
        return [*tiers, "--copy-to", s3.collection_at(self._proxy.port, prefix=s3.COPY_PREFIX), "--copy-keep", keep,
                "--drill", DRILL_CRON]

    def watch(self, stop: threading.Event) -> None:
        while not stop.wait(POLL_SECONDS):
            self._note_drill()
            self._pinned = self._pinned or self._pin_first_incremental()

    def cut_copy(self) -> None:
        self._proxy.cut(COPY_OUTAGE_SECONDS)

    def await_copy_and_drill(self, moment: int) -> None:
        """A drill starts anew with each leader and each worker, so the days need not see one end."""
        persist(lambda: require(int(self.copy.list()[-1]["as_of"]) >= moment, "the copy has stopped"), PATIENCE_SECONDS)
        wait_until("a drill", lambda: self._note_drill() or self._drills, PATIENCE_SECONDS)

    def check(self) -> None:
        failed = [report["error"] for report in self._drills.values() if report["error"]]
        print(f"{len(self._drills)} drills, of which {len(failed)} failed", flush=True)
        require(not failed, f"a drill failed: {failed}")
        require(all(report["proved_share"] == 1 for report in self._drills.values()), "a drill proved only a part")
        for place in (self._first, self.copy):
            self._require_pruned_around_pin(place)
        self._cli.offline("backup", "verify", *self.copy.words)

    def _require_pruned_around_pin(self, place: Collection) -> None:
        backups = place.list()
        require([item["id"] for item in backups if item["pinned"]] == [self._pinned], f"{place.words[0]} lacks the pin")
        oldest_merged = min(int(item["as_of"]) for item in backups if item["merged"])
        older = [item["kind"] for item in backups if int(item["as_of"]) <= oldest_merged and not item["merged"]]
        require(older == ["full", "incremental"], f"beside its pin, {place.words[0]} keeps too much: {older}")

    def _note_drill(self) -> None:
        [schedule] = persist(lambda: self._cli("schedule", "list"), PATIENCE_SECONDS)["schedules"]
        if schedule["drill"]["last"]:
            self._drills[schedule["drill"]["ended_at"]] = schedule["drill"]["last"]

    def _pin_first_incremental(self) -> str | None:
        for item in self._first.list():
            if item["kind"] == "incremental" and "-round" not in item["id"]:
                self._cli.offline("backup", "pin", *self._first.words, "--id", item["id"],
                                  "--audit-log", self._audit_log)
                return item["id"]
        return None
