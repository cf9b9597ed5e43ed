"""A `backup worker` that is killed in the middle of every merge."""

import threading

from harness.command_line import CommandLine
from harness.faults.days.collection import Collection
from harness.faults.days.s3 import SeaweedFs
from harness.waits import Failed

# The cluster misses a worker after 15 s, so the nodes take over every second merge for a while.
SECONDS_AWAY = (22, 0)
POLL_SECONDS = 0.5


class KilledWorker:
    def __init__(self, cli: CommandLine, server: SeaweedFs, collection: Collection, uri: str) -> None:
        self.interrupted: set[str] = set()
        self._cli = cli
        self._server = server
        self._words = ("backup", "worker", uri, *collection.words[1:])

    def run(self, stop: threading.Event) -> None:
        while not stop.is_set():
            with self._cli.started(*self._words) as worker:
                while not (begun := self._merges_under_way() - self.interrupted):
                    if stop.wait(POLL_SECONDS):
                        return
                worker.process.kill()
            print(f"Killed the worker during {', '.join(begun)}.", flush=True)
            seconds_away = SECONDS_AWAY[len(self.interrupted) % len(SECONDS_AWAY)]
            self.interrupted |= begun
            stop.wait(seconds_away)

    def _merges_under_way(self) -> set[str]:
        """Those of which some slice is done. Their receipts go when they are complete."""
        try:
            names = self._server.sizes("data/") if self._server.sizes("merges/") else {}
        except Failed:  # There is no such folder yet, or one has just been deleted.
            return set()
        return {name.split("/")[1] for name in names if "/slice-" in name}
