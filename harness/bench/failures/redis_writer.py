"""A Redis client that sends one request at a time."""

import contextlib
import itertools
import time
from collections.abc import Iterable
from typing import NamedTuple

from harness import resp
from harness.waits import Failed


class Outcome(NamedTuple):
    sent_at: float
    answer: str
    seconds: float


def send_until(end: float, address: str, requests: Iterable[bytes], pause: float) -> list[Outcome]:
    """Times are those of time.monotonic(). An answer is the first word of a reply."""
    outcomes, endless = [], itertools.cycle(requests)
    try:
        with contextlib.closing(resp.Connection(address)) as connection:
            while (sent_at := time.monotonic()) < end:
                connection.send_encoded(next(endless))
                outcomes.append(Outcome(sent_at, connection.receive().split()[0], time.monotonic() - sent_at))
                time.sleep(pause)
    except OSError as failure:
        raise Failed(f"{address}: {failure}") from None
    return outcomes
