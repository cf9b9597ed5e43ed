"""What each kind of thread of some processes has used, from Linux's scheduler statistics."""

import collections
import contextlib
import re
import time
from collections.abc import Iterable
from pathlib import Path

SHOWN_PERCENT_MIN = 3


def _thread_times(pids: Iterable[int]) -> dict[str, tuple[str, int, int]]:
    """By thread id: its kind, and the nanoseconds for which it has run and waited."""
    times = {}
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):  # It has just ended.
            kind = re.sub(r"[-#\d]+$| CompilerThre", "", (task / "comm").read_text().strip())
            ran, waited = map(int, (task / "schedstat").read_text().split()[:2])
            times[task.name] = (kind, ran, waited)
    return times


class Usage:
    """What the threads of some processes have done since this was made."""

    def __init__(self, pids: list[int]) -> None:
        self.pids, self.before, self.since = pids, _thread_times(pids), time.monotonic()

    def cores(self) -> tuple[collections.Counter, collections.Counter]:
        """By kind of thread, in all of the processes: the cores that it ran on, and those that it waited for."""
        nanos = 1e9 * (time.monotonic() - self.since)
        running, waiting = collections.Counter(), collections.Counter()
        for thread, (kind, ran, waited) in _thread_times(self.pids).items():
            _, ran_before, waited_before = self.before.get(thread, (kind, 0, 0))
            running[kind] += (ran - ran_before) / nanos
            waiting[kind] += (waited - waited_before) / nanos
        return running, waiting

    def text(self) -> str:
        """In percent of a core, for the mean process."""
        running, waiting = self.cores()
        percent = 100 / len(self.pids)
        shown = [kind for kind, cores in running.most_common() if cores * percent >= SHOWN_PERCENT_MIN]
        return " ".join(f"{kind} {running[kind] * percent:.0f}/{waiting[kind] * percent:.0f}" for kind in shown)
