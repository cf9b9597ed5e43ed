"""Consumers that keep a copy of a stem's keys from its change feed, as the manual describes."""

import contextlib
import random
import threading

from harness.faults.majorities.judge import State
from harness.resp import ask
from harness.waits import Failed

PAUSE_SECONDS = 0.1


def scan(address: str, stem: str, at: int | None = None) -> tuple[int, State]:
    state: State = {}
    start, time = f"{stem}/", str(at or "")
    while start:
        command = ["SF.SCAN", start, f"{stem}0", *(["ASOF", time] if time else []), "LIMIT", "1000"]
        time, start, rows = ask(address, None, [command])[0]
        state |= {key: (value, int(timestamp)) for key, value, timestamp, *_ in rows}
    return int(time), state


class Consumer(contextlib.AbstractContextManager):
    """It takes each version at once, and scans again only when it is told `TOOOLD`."""

    def __init__(self, addresses: list[str], stem: str) -> None:
        self.stem = stem
        self.resolved = 0
        self.scans = 0
        self._addresses = addresses
        self._position: list[str] = []
        self._versions: list[tuple[int, str, str | None]] = []
        self._lock = threading.Lock()
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()

    def copy(self) -> tuple[int, State]:
        """Its keys as of its resolved time."""
        with self._lock:
            newest = {key: (value, time) for time, key, value in sorted(self._versions, key=lambda version: version[0])
                      if time <= self.resolved}
            return self.resolved, {key: (value, time) for key, (value, time) in newest.items() if value is not None}

    def _run(self) -> None:
        while not self._stopped.wait(PAUSE_SECONDS):
            try:
                (self._follow if self._position else self._start)(random.choice(self._addresses))
            except Failed as failure:
                if "TOOOLD" in str(failure):
                    self._position = []

    def _start(self, address: str) -> None:
        at, state = scan(address, self.stem)
        with self._lock:
            self._versions = [(time, key, value) for key, (value, time) in state.items()]
            self.resolved, self._position, self.scans = at, ["FROM", str(at)], self.scans + 1

    def _follow(self, address: str) -> None:
        command = ["SF.CHANGES", f"{self.stem}/", f"{self.stem}0", *self._position, "LIMIT", "500", "BLOCK", "200"]
        cursor, resolved, versions = ask(address, None, [command])[0]
        with self._lock:
            self._versions += [(int(time), key, value) for key, value, time, *_ in versions]
            self.resolved, self._position = int(resolved), ["CURSOR", cursor]
