"""Stands in for a host with other tenants: takes each core away in random bursts. It needs root or CAP_SYS_NICE."""

import contextlib
import multiprocessing
import os
import random
import time
from collections.abc import Iterable, Iterator

from harness.waits import Failed

BURST_SECONDS = (0.001, 0.020)


@contextlib.contextmanager
def stolen(cores: Iterable[str], share: float) -> Iterator[None]:
    """Every use has the same bursts. Unlike a real host, this lets the kernel move a thread to another core."""
    with contextlib.ExitStack() as thieves:
        for seed, core in enumerate(sorted(map(int, cores))):
            thief = multiprocessing.Process(target=_steal, args=(seed, share, os.getpid()))
            thief.start()
            thieves.callback(thief.join)
            thieves.callback(thief.kill)
            os.sched_setaffinity(thief.pid, {core})
            try:
                os.sched_setscheduler(thief.pid, os.SCHED_FIFO, os.sched_param(1))
            except PermissionError:
                raise Failed("stealing cores needs root or CAP_SYS_NICE; leave 'stolen' out of --rows") from None
        yield


def _steal(seed: int, share: float, parent: int) -> None:
    draw, moment = random.Random(seed), time.monotonic()
    mean_pause = sum(BURST_SECONDS) / 2 * (1 / share - 1)
    while os.path.exists(f"/proc/{parent}"):
        moment += draw.expovariate(1 / mean_pause)
        time.sleep(max(0.0, moment - time.monotonic()))
        moment += draw.uniform(*BURST_SECONDS)
        while time.monotonic() < moment:
            pass
