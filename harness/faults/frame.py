"""How a run for one feature begins and ends: its folder, its clients' threads, and its verdict."""

import contextlib
import copy
import shutil
import signal
import sys
import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

Record = TypeVar("Record")

VIOLATIONS_SHOWN = 10


def begin(name: str) -> Path:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    folder = Path(tempfile.mkdtemp(prefix=f"stillframe-{name}-"))
    print(f"The nodes' logs are in {folder}, which is kept if the run fails.", flush=True)
    return folder


@contextlib.contextmanager
def running(threads: Sequence[threading.Thread], stop: threading.Event) -> Iterator[None]:
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def conclude(folder: Path, record: Record, violations: Callable[[Record], list[str]],
             plants: dict[str, Callable[[Record], object]]) -> None:
    """The record must be sound, and each error that is planted in a copy of it must be caught."""

    def is_caught(plant: Callable[[Record], object]) -> bool:
        spoilt = copy.deepcopy(record)
        plant(spoilt)
        return bool(violations(spoilt))

    found = violations(record) or [f"planted error not caught: {name}" for name, plant in plants.items()
                                   if not is_caught(plant)]
    if found:
        (folder / "violations.txt").write_text("\n".join(found))
        print(f"{len(found)} violations:", *found[:VIOLATIONS_SHOWN], sep="\n")
        sys.exit("FAILED")
    print(f"No violation, and all {len(plants)} planted errors were caught.")
    shutil.rmtree(folder)
