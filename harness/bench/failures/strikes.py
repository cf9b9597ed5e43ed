"""Faults that last for a `with` block."""

import contextlib
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

from harness.bench.common.options import cores_in
from harness.bench.common.timing import STEP_SECONDS_MAX
from harness.cluster import Node
from harness.command_line import pinned


@contextlib.contextmanager
def repeating(step: Callable[[], None]) -> Iterator[None]:
    over = threading.Event()

    def repeat() -> None:
        while not over.is_set():
            step()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join(STEP_SECONDS_MAX)


def absences(set_away: Callable[[bool], None], away: float, back: float) -> contextlib.AbstractContextManager:
    def step() -> None:
        set_away(True)
        time.sleep(away)
        set_away(False)
        time.sleep(back)

    return repeating(step)


def set_stopped(node: Node, stopped: bool) -> None:
    node.send_signal(signal.SIGSTOP if stopped else signal.SIGCONT)


@contextlib.contextmanager
def frozen(*nodes: Node) -> Iterator[None]:
    with contextlib.ExitStack() as thawing:
        for node in nodes:
            set_stopped(node, True)
            thawing.callback(set_stopped, node, False)
        yield


@contextlib.contextmanager
def killed(*nodes: Node) -> Iterator[None]:
    for node in nodes:
        node.stop()
    yield
    for node in nodes:
        node.start()


def pausing(node: Node, away: float, back: float) -> contextlib.AbstractContextManager:
    return absences(lambda stopped: set_stopped(node, stopped), away, back)


def starved(node: Node) -> contextlib.AbstractContextManager:
    """It runs for 20 ms in every 200."""
    return pausing(node, 0.18, 0.02)


@contextlib.contextmanager
def crowded(node: Node) -> Iterator[None]:
    """Two busy processes share each of its cores."""
    with contextlib.ExitStack() as rivals:
        for core in 2 * list(cores_in(node.cores)):
            rival = rivals.enter_context(subprocess.Popen(pinned(core, "sh", "-c", "while :; do :; done")))
            rivals.callback(rival.kill)
        yield
