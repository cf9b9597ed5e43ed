"""Starts nodes on this machine: a formed cluster through `stillframe local`, or one process at a time."""

import contextlib
import dataclasses
import os
import signal
import socket
import subprocess
from pathlib import Path
from typing import Any

from harness.command_line import STOP_SECONDS, CommandLine, pinned
from harness.resp import redis_address
from harness.waits import Failed, persist

PORTS_PER_NODE = 10
START_SECONDS = 120


class LocalCluster:
    """A cluster that `stillframe local start` runs, with these options. A `with` block starts and stops it."""

    def __init__(self, cli: CommandLine, folder: Path, *options: object) -> None:
        self.cli = dataclasses.replace(cli, certs=folder / "certs" if "--tls" in options else None)
        self.folder = folder
        self.nodes: list[dict[str, Any]] = []
        self._options = options

    def start(self) -> "LocalCluster":
        """Starts the nodes that are not running."""
        self.nodes = self.cli.offline("local", "start", "--dir", self.folder, *self._options)["nodes"]
        self.cli.addresses = [node["addr"] for node in self.nodes]
        return self

    @property
    def redis_addresses(self) -> list[str]:
        return [node["resp"] for node in self.nodes]

    @staticmethod
    def kill(node: dict[str, Any], number: int = signal.SIGKILL) -> None:
        os.kill(node["pid"], number)

    def bytes_in(self, part: str) -> int:
        """The size of the files of all nodes' `log` or `store`."""
        total = 0
        for path in self.folder.glob(f"*/data/{part}/**/*"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    def close(self) -> None:
        self.cli.offline("local", "stop", "--dir", self.folder)

    def __enter__(self) -> "LocalCluster":
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.close)
            self.start()
            on_failure.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


@dataclasses.dataclass(eq=False)
class Node:
    """One `stillframe node start`, for what `stillframe local` cannot do. Changes to its fields count from a start."""

    program: str | Path
    folder: Path
    address: str
    options: list[object] = dataclasses.field(default_factory=list)
    cores: str | None = None
    # What the command is handed to, such as nsenter. It must exec it.
    launcher: list[object] = dataclasses.field(default_factory=list)
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    # By default it is beside the folder.
    log: Path | None = None
    process: subprocess.Popen | None = None

    @property
    def redis_address(self) -> str:
        return redis_address(self.address)

    def start(self, *more_options: object) -> None:
        words = ["node", "start", "--dir", self.folder, "--listen", self.address, *self.options, *more_options]
        command = [*map(str, self.launcher), *pinned(self.cores, self.program, *words)]
        self.log = self.log or self.folder.with_suffix(".log")
        self.log.parent.mkdir(parents=True, exist_ok=True)
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                            env=os.environ | self.environment)

    def await_listening(self, seconds: float = START_SECONDS) -> None:
        def connect() -> None:
            try:
                socket.create_connection(self.address.split(":"), timeout=1).close()
            except OSError as failure:
                raise Failed(f"{self.address}: {failure}") from None

        persist(connect, seconds)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, number: int) -> None:
        self.process.send_signal(number)

    def stop(self, number: int = signal.SIGKILL) -> None:
        if self.is_running():
            self.send_signal(number)
            self.process.wait(STOP_SECONDS)

    def __enter__(self) -> "Node":
        """Starts it, and returns once it listens."""
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.stop)
            self.start()
            self.await_listening()
            on_failure.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()


def loopback_addresses(base_port: int, count: int) -> list[str]:
    return [f"127.0.0.1:{base_port + PORTS_PER_NODE * index}" for index in range(count)]
