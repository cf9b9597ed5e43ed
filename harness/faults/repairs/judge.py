"""Checks the record of a run. No view of the keys may lack more than the repairs had reported by then."""

import dataclasses
import enum
from collections.abc import Iterator
from typing import Any

from harness.faults.majorities.clients import Write
from harness.faults.majorities.judge import Judge, State, decoded


class Promise(enum.Enum):
    WRITES = "a missing write lies in a window, or belongs to a listed transaction"
    IMPORTS = "an import that lacks rows is listed"
    FEEDS = "a feed's copy equals the cluster"
    BACKUPS = "backups have every write that is not reported, and equal the cluster after the repair"


@dataclasses.dataclass
class Round:
    """What was seen around one repair. `state` is the cluster's at the time `at`, after the repair."""

    report: dict[str, Any]
    imported: State
    import_is_on_record: bool
    at: int
    state: State
    # Of each feed: its copy, and a scan as of the same time.
    copies: list[tuple[State, State]]
    # What the backups restore at some moments. One of them is `at`.
    saved: dict[int, State]


def check(writes: list[Write], rounds: list[Round]) -> Iterator[tuple[Promise, str]]:
    for count, last in enumerate(rounds, start=1):
        reports = [past.report for past in rounds[:count]]
        yield from ((Promise.WRITES, fault) for fault in judged(reports, writes, last.at, last.state).violations)
        yield from ((Promise.IMPORTS, fault) for fault in _unlisted_rows(last))
        for copy, scanned in last.copies:
            yield from ((Promise.FEEDS, fault) for fault in _differences(copy, scanned))
        for moment, saved in last.saved.items():
            yield from ((Promise.BACKUPS, fault) for fault in judged(reports, writes, moment, saved).violations)
        yield from ((Promise.BACKUPS, fault) for fault in _differences(last.saved[last.at], last.state))


def judged(reports: list[dict[str, Any]], writes: list[Write], at: int, state: State) -> Judge:
    judge = Judge(reports)
    judge.check([write for write in writes if (write.timestamp or 0) <= at], state)
    return judge


def _unlisted_rows(seen: Round) -> list[str]:
    """Only a job that is no longer on record may go unlisted. Its rows must then lie in a window, like any write."""
    listed = [(decoded(cut["start"]), decoded(cut["end"])) for cut in seen.report["restores"]]
    judge = Judge([seen.report])
    return [f"{key} is missing, and the report does not say so" for key, row in seen.imported.items()
            if seen.state.get(key) != row and not any(start <= key and (not end or key < end) for start, end in listed)
            and (seen.import_is_on_record or not judge.may_be_lost(key, row[1]))]


def _differences(found: State, expected: State) -> list[str]:
    return [f"{key} is {found.get(key)}, but {expected.get(key)} in the cluster"
            for key in sorted(found.keys() | expected.keys()) if found.get(key) != expected.get(key)]
