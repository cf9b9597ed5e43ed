"""A named user's Redis connections. Each stays open for as long as its node lets it."""

import contextlib
import itertools
import ssl
import threading
import time

from harness import resp
from harness.faults.users.judge import SERVED, Record, Request

# Each has a range of its own, so that a range without a majority holds up only its own connections.
STEMS = [f"s{number}/" for number in range(8)]
FOLDERS = ["read/", "write/", "hidden/"]
PAUSE_SECONDS = 0.3


class Clients(contextlib.AbstractContextManager):
    def __init__(self, record: Record, user: str, tls: ssl.SSLContext, nodes: list[str]) -> None:
        self._record = record
        self._user = user
        self._tls = tls
        self._numbers = itertools.count()
        self._stopped = threading.Event()
        self._threads = [threading.Thread(target=self._run, args=pair) for pair in itertools.product(nodes, STEMS)]
        for thread in self._threads:
            thread.start()

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def _run(self, node: str, stem: str) -> None:
        while not self._stopped.wait(PAUSE_SECONDS):
            with (contextlib.suppress(OSError),
                  contextlib.closing(resp.Connection(resp.redis_address(node), self._tls)) as connection):
                kinds = itertools.cycle(itertools.product(FOLDERS, [False, True]))
                while not self._stopped.wait(PAUSE_SECONDS):
                    folder, writes = next(kinds)
                    self._ask(connection, node, writes, f"{stem}{folder}{self._user}/{next(self._numbers)}")

    def _ask(self, connection: resp.Connection, node: str, writes: bool, key: str) -> None:
        start = time.monotonic()
        connection.send([["SET", key, "x"] if writes else ["GET", key]])
        reply = connection.receive()
        outcome = reply.split()[0] if isinstance(reply, resp.Error) else SERVED
        self._record.requests.append(Request(self._user, node, writes, key, start, time.monotonic(), outcome))
