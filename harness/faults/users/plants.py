"""Plants errors in a sound record, which the judge must catch."""

import copy
from collections.abc import Callable

from harness.faults.users.judge import FORBIDDEN, SERVED, Record, Request, violations


def _serve_after_revocation(record: Record, confirmed: bool) -> None:
    change = next(change for change in record.changes
                  if change.action == "RevokeUser" and bool(change.unconfirmed) != confirmed)
    served = next(request for request in record.requests if request.user == change.user and request.outcome == SERVED)
    node, time = served.node if confirmed else change.unconfirmed[0], change.end
    record.requests.append(Request(change.user, node, False, served.key, time + 0.01, time + 0.02, SERVED))


def _turn(record: Record, outcome: str, into: str) -> None:
    for request in record.requests:
        if request.outcome == outcome:
            request.outcome = into


def _key_of_write(record: Record, outcome: str) -> str:
    return next(request.key for request in record.requests if request.writes and request.outcome == outcome)


def _drop_lines(record: Record, field: str, value: str) -> None:
    record.audit = [line for line in record.audit if line[field] != value]


def _log_failures(record: Record) -> None:
    record.audit += [line | {"outcome": "failed"} for line in record.audit if line["outcome"] == "ok"]


PLANTS: list[tuple[str, Callable[[Record], None]]] = [
    ("served without the right", lambda record: _serve_after_revocation(record, confirmed=True)),
    ("served without the right", lambda record: _serve_after_revocation(record, confirmed=False)),
    ("refused despite the right", lambda record: _turn(record, SERVED, FORBIDDEN)),
    ("served nobody", lambda record: _turn(record, SERVED, "UNKNOWN")),
    ("lost write", lambda record: record.stored.remove(_key_of_write(record, SERVED))),
    ("refused write stands", lambda record: record.stored.add(_key_of_write(record, FORBIDDEN))),
    ("command not logged", lambda record: _drop_lines(record, "action", "RevokeUser")),
    ("logged as failed", _log_failures),
    ("refusals not logged", lambda record: _drop_lines(record, "outcome", "refused")),
]


def uncaught(record: Record) -> list[str]:
    missed = []
    for expected, plant in PLANTS:
        doctored = copy.deepcopy(record)
        plant(doctored)
        if not any(found.startswith(expected) for found in violations(doctored)):
            missed.append(expected)
    return missed
