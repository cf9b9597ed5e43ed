"""Traffic from `stillframe workload`, and its reports."""

import argparse
import contextlib
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.bench.common.report import Figures
from harness.command_line import CommandLine

KEY_BYTES = 24
VALUE_BYTES = 256
UNIFORM = ["--distribution", "uniform"]
# Larkspur's load on three nodes, and its clients.
LARKSPUR_RATE = 57_600
CONNECTIONS = 170


def data_of(options: argparse.Namespace) -> list[object]:
    return ["--keys", options.keys, "--key-bytes", KEY_BYTES, "--value-bytes", _value_bytes(options)]


def bytes_of(options: argparse.Namespace) -> int:
    """Of the keys and values."""
    return options.keys * (KEY_BYTES + _value_bytes(options))


def _value_bytes(options: argparse.Namespace) -> int:
    return getattr(options, "value_bytes", VALUE_BYTES)


def lasting(warm_up: int, seconds: int) -> list[str]:
    return ["--warm-up", f"{warm_up}s", "--duration", f"{seconds}s"]


class Traffic:
    def __init__(self, stop_file: Path, answer: Callable[[], Figures]) -> None:
        self._stop_file, self._answer = stop_file, answer

    def stop(self) -> None:
        self._stop_file.touch()

    def report(self) -> Figures:
        """Stops it. A wrong answer is a failure."""
        self.stop()
        return self._answer()


@contextlib.contextmanager
def traffic_until_stopped(cli: CommandLine, *shape: object, seconds_max: int = 3600) -> Iterator[Traffic]:
    with tempfile.TemporaryDirectory(prefix="stillframe-traffic-") as folder:
        stop_file = Path(folder, "stop")
        with cli.started("workload", "run", *shape, "--duration", f"{seconds_max}s", "--until-file", stop_file) as run:
            yield Traffic(stop_file, run.answer)


def worst_of(report: Figures) -> Figures:
    return {name: figure for name, figure in report.items() if name.startswith(("worst_window", "errors"))}


def start_of(window: Figures) -> float:
    return int(window["start_millis"]) / 1000


def end_of(window: Figures) -> float:
    return start_of(window) + window["millis"] / 1000


def ending_between(windows: list[Figures], start: float, end: float) -> list[Figures]:
    return [window for window in windows if start < end_of(window) <= end]


def answered_in(window: Figures) -> int:
    return window["reads"]["count"] + window["writes"]["count"] - window["errors"]


def answers_per_second(windows: list[Figures]) -> int:
    return round(1000 * sum(map(answered_in, windows)) / sum(window["millis"] for window in windows))


def longest_ms(window: Figures) -> float:
    return max(window["reads"]["max_ms"], window["writes"]["max_ms"])


def write_p99s(windows: list[Figures]) -> list[float]:
    return [window["writes"]["p99_ms"] for window in windows]
