"""The machine's own stalls in each window: how long a bare sync took, how late a sleeper woke, and steal time."""

import contextlib
import math
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness.bench.common.native import compiled
from harness.command_line import pinned
from harness.waits import Failed

# The columns of /proc/stat up to this one add up to all of a core's time.
STEAL_COLUMN = 8


class HostProbes:
    """Watches `cores`, and the disk of `folder`. The syncs are made from `own_cores`."""

    def __init__(self, scratch: Path, folder: Path, cores: set[str], own_cores: str | None) -> None:
        self.cores = cores
        program = compiled(Path(__file__).with_name("host-probes.c"), scratch, "-pthread")
        self.command = pinned(own_cores, program, folder / "probe", *cores)
        self.samples: list[list[float]] = []
        self.ticks: dict[int, tuple[int, int]] = {}

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with tempfile.TemporaryFile("w+") as output:
            with subprocess.Popen(self.command, stdout=output) as process:
                try:
                    yield
                finally:
                    process.kill()
            output.seek(0)
            self.samples = [list(map(float, line.split())) for line in output]

    def mark(self, moment: int) -> None:
        """To be called at each edge of a window."""
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        own = [list(map(int, row[1:STEAL_COLUMN + 1])) for row in rows if row[0].removeprefix("cpu") in self.cores]
        self.ticks[moment] = sum(row[-1] for row in own), sum(map(sum, own))

    def between(self, start: int, end: int) -> dict[str, float]:
        """A sync counts in every window that it overlaps."""
        own = [sample for sample in self.samples if sample[0] >= start and sample[0] - sample[1] / 1000 < end]
        if not own:
            raise Failed("the probes of the host have stopped")
        syncs = sorted(sync for _, sync, _ in own)
        stolen, whole = (after - before for before, after in zip(self.ticks[start], self.ticks[end]))
        return {
            "sync_p50_ms": syncs[len(syncs) // 2],
            "sync_p99_ms": syncs[math.ceil(0.99 * len(syncs)) - 1],
            "sync_max_ms": syncs[-1],
            "late_max_ms": max(late for _, _, late in own),
            "steal_percent": round(100 * stolen / max(whole, 1), 1),
        }
