"""Runs JavaClient.java, and copies its events into the record."""

import base64
import contextlib
import json
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from harness.command_line import CommandLine
from harness.faults.recorder import keyspace
from harness.faults.recorder.jobs import PATIENCE_SECONDS
from harness.waits import Failed, persist

LAUNCHER = Path(__file__).with_name("java-client")


def stream(cli, record, stop, connected):
    """Asynchronous writes and reads, of keys that the Redis clients use too. Its first answer sets `connected`."""
    def on_event(event):
        connected.set()
        record.copy(event)

    keys = ",".join(keyspace.HOT_REGISTERS[::4]), ",".join(keyspace.COUNTERS[::4])
    with JavaClient(cli, on_event, "stream", *keys):
        stop.wait()


@contextlib.contextmanager
def visiting_every_range(cli: CommandLine) -> Iterator[None]:
    """For the length of a `with` block, one client keeps reading from every range. Its reads are not recorded."""
    ranges = persist(lambda: cli("range", "list")["ranges"], PATIENCE_SECONDS)
    starts = {base64.b64decode(item["start"]) for item in ranges} | {key.encode() for key in keyspace.BOUNDARIES}
    answered = threading.Event()

    def on_round(event: dict) -> None:
        if event["answered"]:
            answered.set()

    with JavaClient(cli, on_round, "visit", ",".join((start + b"\0").hex() for start in starts)):
        if not answered.wait(PATIENCE_SECONDS):
            raise Failed("the Java client that visits every range got no answer")
        yield


def flood(cli, on_event, clients):
    """Each client is the size of its values, and the most bytes that it leaves unanswered."""
    sizes = (f"{value_bytes}:{outstanding_bytes}" for value_bytes, outstanding_bytes in clients)
    return JavaClient(cli, on_event, "flood", ",".join(keyspace.NEVER_WRITTEN), *sizes)


class JavaClient:
    """Runs until the end of a `with` block."""

    def __init__(self, cli, on_event, *arguments):
        self._command = [LAUNCHER, cli.program, ",".join(cli.addresses), cli.certs or "", *arguments]
        self._on_event = on_event

    def __enter__(self):
        self._process = subprocess.Popen(self._command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def __exit__(self, *_):
        self._process.stdin.close()
        self._reader.join(PATIENCE_SECONDS)
        if self._reader.is_alive():
            self._process.kill()
            raise Failed("the Java client never answered some requests")
        if self._process.wait(PATIENCE_SECONDS) != 0:
            raise Failed(f"the Java client ended with status {self._process.returncode}")

    def _read(self):
        for line in self._process.stdout:
            self._on_event(json.loads(line))
