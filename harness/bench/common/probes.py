"""Looks at running nodes from outside, and makes their files cold. Linux only."""

import collections
import contextlib
import os
import re
import urllib.request
from collections.abc import Iterable
from pathlib import Path

METRICS_SECONDS_MAX = 10


def cpu_seconds(*ids: int | str) -> float:
    """Of processes together. A thread's id is PID/task/TID."""
    ticks = (Path(f"/proc/{each}/stat").read_text().rpartition(")")[2].split()[11:13] for each in ids)
    return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")


def io_counts(*pids: int) -> collections.Counter[str]:
    """Of processes together."""
    counts: collections.Counter[str] = collections.Counter()
    for pid in pids:
        for name, count in re.findall(r"(\w+): (\d+)", Path(f"/proc/{pid}/io").read_text()):
            counts[name] += int(count)
    return counts


def metrics_page(address: str) -> str:
    """A node serves HTTP two ports above its own."""
    host, port = address.rsplit(":", 1)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{host}:{int(port) + 2}/metrics", timeout=METRICS_SECONDS_MAX) as page:
        return page.read().decode()


def drop_stores_from_page_cache(folder: Path, sync: bool = False) -> None:
    """Of all nodes under the folder. Without `sync`, pages that are not written yet stay."""
    drop_from_page_cache((Path(parent, name) for parent, _, names in os.walk(folder) if "/data/store" in parent
                          for name in names), sync)


def drop_from_page_cache(paths: Iterable[Path], sync: bool) -> None:
    for path in paths:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "rb") as file:
            if sync:
                os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
