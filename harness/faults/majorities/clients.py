"""Redis clients whose every write can be found afterwards."""

import contextlib
import dataclasses
import itertools
import random
import threading
import time

from harness.resp import Connection, Error

PAUSE_SECONDS = 0.01
RECONNECT_SECONDS = 0.2


@dataclasses.dataclass
class Write:
    """Under each of its stems it adds a key of its own, and 1 to the stem's count."""

    number: int
    stems: list[str]
    address: str
    sent: float
    ended: float = 0
    timestamp: int | None = None
    refused: bool = False

    def key(self, stem: str) -> str:
        return f"{stem}/write/{self.number}"


class Clients:
    """One client for each stem, so that a lost range holds up no other, and a few that write to several at once."""

    def __init__(self, addresses: list[str], stems: list[str], across: int = 4) -> None:
        self.writes: list[Write] = []
        self._addresses = addresses
        self._numbers = itertools.count()
        self._stopped = threading.Event()
        shares = [[stem] for stem in stems] + [stems] * across
        self._threads = [threading.Thread(target=self._run, args=[share], daemon=True) for share in shares]

    def __enter__(self) -> "Clients":
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def served_since(self, moment: float) -> set[str]:
        """The stems that have acknowledged a write which was sent after the moment."""
        return {stem for write in self.writes[:] if write.sent > moment and write.timestamp for stem in write.stems}

    def _run(self, stems: list[str]) -> None:
        while not self._stopped.wait(RECONNECT_SECONDS):
            address = random.choice(self._addresses)
            with contextlib.suppress(OSError), contextlib.closing(Connection(address)) as connection:
                while not self._stopped.wait(PAUSE_SECONDS):
                    chosen = random.sample(stems, min(len(stems), 2))
                    self._send(connection, Write(next(self._numbers), chosen, address, time.monotonic()))

    def _send(self, connection: Connection, write: Write) -> None:
        self.writes.append(write)
        steps = [["PUT", write.key(stem), "x", "INCRBY", f"{stem}/count", "1"] for stem in write.stems]
        connection.send([["SF.TXN", *itertools.chain(*steps)]])
        reply = connection.receive()
        write.ended = time.monotonic()
        if isinstance(reply, Error):
            write.refused = not reply.startswith("UNKNOWN")
        else:
            write.timestamp = int(reply[0])
