"""Measures variants at real size. Each has a cluster of its own. They are prepared at once, and then measured in turn.

A cluster that waits for its turn is frozen. So it takes nothing from the others, and the work that its load left behind
is still to be done when its first full starts.
"""

import argparse
import contextlib
import itertools
import os
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from harness.bench.common.load import bytes_of
from harness.bench.common.options import allowed_cores, cores_in
from harness.bench.common.report import Figures, note
from harness.bench.common.timing import sleep_until
from harness.bench.main_job.host import HostProbes
from harness.bench.main_job.real_size import NODES, RealSize
from harness.waits import Failed

# Longer than leases and elections take, so that the first in turn wakes to the same as the others.
FROZEN_SECONDS_MIN = 10
# Half of each value compresses away.
STORED_SHARE = 0.52
# A node's log and ballast.
FIXED_BYTES = 1.5e9


def measure_in_turns(options: argparse.Namespace, scratch: Path) -> list[Figures]:
    deadline = time.time() + options.within
    home = Path(options.keep or scratch).resolve()
    home.mkdir(parents=True, exist_ok=True)
    watched = cores_in(options.cores) if options.cores else set(allowed_cores())
    watched |= cores_in(options.client_cores) if options.client_cores else set()
    probes = None if options.addr else HostProbes(scratch, home, watched, options.command_cores)
    clusters = [RealSize(options, index, home, scratch, probes) for index in range(len(options.variant))]
    if not options.addr:
        require_disk(options, home, sum(not cluster.is_kept() for cluster in clusters))
    # What a build has left in the page cache would otherwise flood the disk in some window, minutes from now.
    os.sync()
    rows: list[Figures] = []
    with contextlib.ExitStack() as running:
        for cluster in clusters:
            running.callback(cluster.close)
        for state in options.states:
            if "prepare" in options.steps:
                prepare_at_once(options, clusters, state)
            if "measure" in options.steps:
                rows += measure_rounds(options, clusters, state, deadline)
            if "finish" in options.steps and state in ("restored", options.save_after):
                for cluster in clusters:
                    with turn_of(cluster, clusters):
                        cluster.finish(state)
    return rows


def require_disk(options: argparse.Namespace, home: Path, loads: int) -> None:
    needed = loads * NODES * (bytes_of(options) * STORED_SHARE + FIXED_BYTES)
    if needed > (free := shutil.disk_usage(home).free):
        raise Failed(f"{loads} clusters need at least {needed / 1e9:.0f} GB, and {home} has {free / 1e9:.0f} GB free")


def prepare_at_once(options: argparse.Namespace, clusters: list[RealSize], state: str) -> None:
    if len(clusters) == 1:
        clusters[0].prepare(state)
        return
    spread(options, clusters)

    def prepare(cluster: RealSize) -> None:
        cluster.thaw()
        cluster.prepare(state)
        cluster.freeze()

    threads = ThreadPoolExecutor(len(clusters))
    try:
        for prepared in as_completed([threads.submit(prepare, cluster) for cluster in clusters]):
            prepared.result()
    finally:
        threads.shutdown(wait=False)  # After a failure, the others end when their nodes do.


def spread(options: argparse.Namespace, clusters: list[RealSize]) -> None:
    """A node gets as many cores as in its turn, since it sizes itself by them. If there are too few, nodes share."""
    cores = allowed_cores()
    sizes = [len(cores_in(own)) for own in options.cores.split("/")]
    spare = cores[sum(sizes) * len(clusters):]
    unused = itertools.cycle(cores)
    for cluster in clusters:
        nodes = [",".join(itertools.islice(unused, size)) for size in sizes]
        cluster.place(nodes, ",".join(spare if len(spare) >= 2 * len(clusters) else cores))


def measure_rounds(options: argparse.Namespace, clusters: list[RealSize], state: str, deadline: float) -> list[Figures]:
    rows: list[Figures] = []
    for number in range(1, options.rounds + 1):
        if number > 1 and time.time() + sum(cluster.turn_seconds() for cluster in clusters) > deadline:
            note(f"Stopped after {number - 1} of {options.rounds} rounds, to end within {options.within:.0f} s")
            break
        for cluster in clusters:
            with turn_of(cluster, clusters):
                rows += cluster.measure_each_choice(state)
    return rows


@contextlib.contextmanager
def turn_of(cluster: RealSize, clusters: list[RealSize]) -> Iterator[None]:
    if len(clusters) == 1:
        yield
        return
    cluster.place(cluster.options.cores.split("/"), cluster.options.client_cores)
    sleep_until(cluster.frozen_at + FROZEN_SECONDS_MIN)
    cluster.thaw()
    yield
    cluster.freeze()
