"""Waits that end."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


class Failed(Exception):
    """Something that was asked for was not done."""


def persist(attempt: Callable[[], Result], seconds: float, pause: float = 0.5) -> Result:
    """Returns the result of the first attempt that does not fail."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return attempt()
        except Failed:
            if time.monotonic() > deadline:
                raise
            time.sleep(pause)


def wait_until(what: str, holds: Callable[[], object], seconds: float = 600, pause: float = 1.0) -> None:
    """The default pause suits a condition that takes a command to test. A failure of that is not tried again."""
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise Failed(f"waited {seconds} s for this: {what}")
        time.sleep(pause)


def require(holds: object, message: str) -> None:
    if not holds:
        raise Failed(message)
