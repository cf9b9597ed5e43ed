"""Plants errors in a sound record, one at a time. The judge must blame the right promise for each."""

import copy
from collections.abc import Callable

from harness.faults.majorities.clients import Write
from harness.faults.repairs.judge import Promise, Round, check

LOST_WRITE = {"lost": ("x", 1)}


def _close_windows(seen: Round) -> None:
    for span in seen.report["spans"]:
        span["lost_until"] = span["exact_through"]


def _drop_a_saved_write(seen: Round) -> None:
    saved = seen.saved[min(seen.saved)]
    del saved[next(key for key in saved if "/write/" in key)]


PLANTS: list[tuple[str, Promise, Callable[[Round], None]]] = [
    ("the windows end too early", Promise.WRITES, _close_windows),
    ("a cut import is not listed", Promise.IMPORTS, lambda seen: seen.report["restores"].clear()),
    ("a feed keeps a lost write", Promise.FEEDS, lambda seen: seen.copies[0][0].update(LOST_WRITE)),
    ("the backups keep a lost write", Promise.BACKUPS, lambda seen: seen.saved[seen.at].update(LOST_WRITE)),
    ("an earlier backup lacks a write", Promise.BACKUPS, _drop_a_saved_write),
]


def are_caught(writes: list[Write], rounds: list[Round]) -> bool:
    missed = 0
    for name, promise, change in PLANTS:
        doctored = copy.deepcopy(rounds)
        for seen in doctored:
            change(seen)
        caught = any(broken == promise for broken, _ in check(writes, doctored))
        print(f"Planted: {name}. {'Caught' if caught else 'MISSED'}.")
        missed += not caught
    return not missed
