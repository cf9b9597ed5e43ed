"""Runs the `stillframe` command."""

import contextlib
import dataclasses
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

from harness.waits import Failed

ROOT = Path(__file__).resolve().parents[1]
LAUNCHER = ROOT / "bin" / "stillframe"
OUTPUT_SECONDS_MAX = 600
STOP_SECONDS = 60
ERROR_CHARACTERS = 1000


def pinned(cores: str | None, *command: object) -> list[str]:
    return [*(["taskset", "--cpu-list", cores] if cores else []), *map(str, command)]


@dataclasses.dataclass
class Running:
    """A command that runs beside its caller."""

    process: subprocess.Popen
    output: IO[bytes]
    seconds_max: float

    def answer(self, timeout: float | None = None) -> Any:
        timeout = timeout or self.seconds_max
        try:
            status = self.process.wait(timeout)
        except subprocess.TimeoutExpired:
            raise _failure(self.process.args, f"no answer in {timeout} s") from None
        if status != 0:
            raise _failure(self.process.args, f"exit status {status}")
        self.output.seek(0)
        return json.load(self.output)


@dataclasses.dataclass
class CommandLine:
    """The command, and the cluster that it talks to. A command that fails or passes its limit raises `Failed`."""

    program: str | Path = LAUNCHER
    addresses: list[str] = dataclasses.field(default_factory=list)
    certs: str | Path | None = None
    cores: str | None = None
    seconds_max: float = 60
    offline_seconds_max: float = 300
    # Standard error then goes to the terminal, and is not part of a failure's message.
    shows_progress: bool = False

    def __call__(self, *words: object, timeout: float | None = None) -> Any:
        """Runs a command against the cluster, and returns its answer."""
        return self.offline(*words, *self.cluster_options(), timeout=timeout or self.seconds_max)

    def offline(self, *words: object, timeout: float | None = None) -> Any:
        """Runs a command that needs no cluster, and returns its answer."""
        errors = None if self.shows_progress else subprocess.PIPE
        return json.loads(self._run([*words, "--json"], subprocess.PIPE, errors, timeout=timeout))

    def discard(self, *words: object, status: int = 0) -> None:
        """Runs a command only for the time that it takes. It must end with this exit status."""
        self._run(words, subprocess.DEVNULL, subprocess.PIPE, status=status)

    def lines(self, *words: object) -> Iterator[str]:
        """Yields the lines of an output that may not fit in memory."""
        with tempfile.TemporaryFile("w+") as errors:
            # It must not delay the clients that are being timed.
            command = ["timeout", "--verbose", str(OUTPUT_SECONDS_MAX), "nice", *self._command(*words)]
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True, **_apart()) as process:
                yield from process.stdout
            if process.returncode != 0:
                errors.seek(0)
                raise _failure(words, errors.read())

    @contextlib.contextmanager
    def started(self, *words: object) -> Iterator[Running]:
        """Runs a command against the cluster, until it ends or the `with` block does."""
        command = self._command(*words, *self.cluster_options(), "--json")
        # A file, because a pipe that nobody reads yet would fill up and stop the command.
        with tempfile.TemporaryFile() as output:
            process = subprocess.Popen(command, stdout=output, **_apart())
            try:
                yield Running(process, output, self.seconds_max)
            finally:
                process.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(STOP_SECONDS)
                process.kill()
                process.wait(STOP_SECONDS)

    def on(self, cores: str | None) -> "CommandLine":
        """The same, with its commands pinned to these cores."""
        return dataclasses.replace(self, cores=cores)

    def set(self, name: str, value: object) -> None:
        self("config", "set", name, value)

    def live_nodes(self) -> list[dict[str, Any]]:
        return [node for node in self("status")["nodes"] if node["live"]]

    def cluster_options(self) -> list[str]:
        return ["--addr", ",".join(self.addresses), *(["--certs", str(self.certs)] if self.certs else [])]

    def _command(self, *words: object) -> list[str]:
        return pinned(self.cores, self.program, *words)

    def _run(self, words: Any, output: int, errors: int | None, timeout: float | None = None, status: int = 0) -> str:
        timeout = timeout or self.offline_seconds_max
        try:
            done = subprocess.run(self._command(*words), stdout=output, stderr=errors, text=True, timeout=timeout,
                                  **_apart())
        except subprocess.TimeoutExpired:
            raise _failure(words, f"no answer in {timeout} s") from None
        if done.returncode != status:
            raise _failure(words, done.stderr or f"exit status {done.returncode}")
        return done.stdout


def _apart() -> dict[str, Any]:
    """A caller who is meant to have no certificate must not inherit one."""
    environment = {name: value for name, value in os.environ.items() if name != "STILLFRAME_CERTS"}
    return {"stdin": subprocess.DEVNULL, "env": environment}


def _failure(words: Any, reason: str) -> Failed:
    return Failed(f"{' '.join(map(str, words))}: {reason.strip()[-ERROR_CHARACTERS:]}")
