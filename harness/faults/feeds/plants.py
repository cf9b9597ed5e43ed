"""Plants errors in a sound record, one at a time. The judge must blame the right promise for each."""

from collections.abc import Callable

from harness.faults.feeds.clients import WRITTEN
from harness.faults.feeds.judge import Events, Promise, check


def _has_puts(page: dict) -> bool:
    return page["feed"] == "everything" and any(key >= WRITTEN[0] and value for key, value, *_ in page["versions"][:1])


def _has_imports(event: dict) -> bool:
    return any(key < WRITTEN[0] for key, *_ in event["versions"][:1])


def _without_first(rows: list) -> list:
    return rows[1:]


# The error, the promise that it breaks, the type of event, which of those suit, the field, and its change.
PLANTS: list[tuple[str, Promise, str, Callable, str, Callable]] = [
    ("a feed skips a version", Promise.WHOLE, "page", _has_puts, "versions", _without_first),
    ("a feed repeats a page", Promise.ONCE, "page", _has_puts, "versions", lambda rows: rows * 2),
    ("resolved runs ahead", Promise.RESOLVED, "page", _has_puts, "resolved", lambda at: at + 60 * 10**9),
    ("a write has two timestamps", Promise.WHOLE, "page", _has_puts, "versions",
     lambda rows: [[*rows[0][:2], str(int(rows[0][2]) + 1), *rows[0][3:]], *rows[1:]]),
    ("an incremental lacks a version", Promise.AGREE, "incremental", lambda backup: backup["versions"], "versions",
     lambda rows: rows[:-1]),
    ("a reverse scan skips a key", Promise.REVERSE, "scans", lambda pair: pair["reverse"], "reverse", _without_first),
    ("a feed lacks an imported row", Promise.IMPORT, "page", _has_imports, "versions", _without_first),
    ("a scan sees a part of an import", Promise.ALL_OR_NONE, "glimpse", bool, "count", lambda count: 1),
    ("a merged full lacks an imported row", Promise.ALL_OR_NONE, "merged", _has_imports, "versions", _without_first),
    ("a merged full lacks a key", Promise.MERGED, "merged", bool, "versions", lambda rows: rows[:-1]),
    ("a revoked user is served", Promise.RIGHTS, "right", lambda asked: asked["revoked"], "error", lambda error: None),
]


def are_caught(events: Events) -> bool:
    missed = 0
    for name, promise, kind, suits, field, change in PLANTS:
        victim = next(filter(suits, events[kind]))
        doctored = [{**event, field: change(event[field])} if event is victim else event for event in events[kind]]
        caught = check(events | {kind: doctored}).broken[promise]
        print(f"Planted: {name}. {'Caught' if caught else 'MISSED'}.")
        missed += not caught
    return not missed
