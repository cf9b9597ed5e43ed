"""One cluster on loopback, for the runs that have several, or that form one from a backup."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import resp
from harness.cluster import Node, loopback_addresses
from harness.command_line import CommandLine
from harness.waits import Failed, wait_until

NODES = 3
COMMAND_SECONDS = 300
KEYS_PER_READ = 500


class Site:
    """Its nodes are not started yet."""

    def __init__(self, program: str, folder: Path, port: int, certs: Path | None = None, count: int = NODES) -> None:
        self.cli = CommandLine(program, loopback_addresses(port, count), certs, seconds_max=COMMAND_SECONDS)
        options = ["--join", ",".join(self.cli.addresses), "--memory", "256MiB", *(["--certs", certs] if certs else [])]
        self.nodes = [Node(program, folder / str(number), address, options)
                      for number, address in enumerate(self.cli.addresses)]

    def leader(self) -> Node:
        status = self.cli("status")
        [address] = [node["addr"] for node in status["nodes"] if node["id"] == status["meta_leader"]]
        return self.nodes[self.cli.addresses.index(address)]

    def standby_job(self) -> dict[str, Any]:
        """Empty if there is none."""
        jobs = self.cli("job", "list")["jobs"]
        return next((job for job in jobs if job["kind"] == "restore" and job["state"] == "running"), {})

    def schedule(self) -> dict[str, Any]:
        return self.cli("schedule", "list")["schedules"][0]

    def is_whole(self, and_available: bool = False) -> bool:
        with contextlib.suppress(Failed):
            status = self.cli("status")
            live = sum(node["live"] for node in status["nodes"])
            return live == len(self.nodes) and not (and_available and status["unavailable_ranges"])
        return False

    def read(self, keys: list[str]) -> dict[str, str]:
        """The values of those that exist."""
        found, tls = {}, resp.tls_context(self.cli.certs)
        for first in range(0, len(keys), KEYS_PER_READ):
            some = keys[first:first + KEYS_PER_READ]
            [values] = resp.ask(self.nodes[0].redis_address, tls, [["MGET", *some]])
            found |= {key: value for key, value in zip(some, values) if value is not None}
        return found

    def await_backup(self, moment: int | str, seconds: float) -> None:
        wait_until("a backup of the last write", lambda: int(self.schedule()["last_success"]) >= int(moment), seconds)

    def saved_fingerprint(self, collection: list[object], moment: str, seconds: float) -> str:
        """Waits until the schedule has saved that moment."""
        self.await_backup(moment, seconds)
        return self.cli.offline("fingerprint", *collection, "--as-of", moment)["fingerprint"]


def freeze(process: Node | subprocess.Popen, seconds: float) -> None:
    process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    process.send_signal(signal.SIGCONT)


def kill_and_start(nodes: Sequence[Node], seconds: float) -> None:
    for node in nodes:
        node.stop()
    time.sleep(seconds)
    for node in nodes:
        node.start()
