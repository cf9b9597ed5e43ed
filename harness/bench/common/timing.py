"""Limits, clocks, and the windows in which the load generator reports."""

import math
import os
import time
from collections.abc import Callable

# The limit on a wait for anything that may take long, such as a load, a build or a run of traffic.
STEP_SECONDS_MAX = int(os.environ.get("BENCH_STEP_SECONDS_MAX", 3600))
WINDOW_SECONDS = 5


def seconds_of(action: Callable[..., object], *arguments: object) -> float:
    start = time.monotonic()
    action(*arguments)
    return time.monotonic() - start


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def whole_windows(seconds: float) -> int:
    """Rounds up. Windows start at the Unix times that this gives."""
    return math.ceil(seconds / WINDOW_SECONDS) * WINDOW_SECONDS
