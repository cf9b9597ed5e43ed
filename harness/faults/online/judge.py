"""Every answer must be that of a cluster which had all of the backup's keys from the start."""

import dataclasses
from collections.abc import Callable

UNKNOWN = "UNKNOWN"
TRANSFER, DELETE, INSERT, READ, READ_LEASE = "transfer", "delete", "insert", "read", "read of a lease"
# How far the time that the backup's keys were given may be from this machine's.
CLOCK_SECONDS = 2


@dataclasses.dataclass
class Request:
    kind: str
    # A transfer's are its mark, and the accounts that lose and gain 1. No two deletes have the same.
    keys: list[str]
    sent: float
    ended: float = 0
    error: str | None = None
    reply: object = None


@dataclasses.dataclass
class Record:
    saved: dict[str, str] = dataclasses.field(default_factory=dict)
    # The times between which each lease expires.
    deadlines: dict[str, tuple[float, float]] = dataclasses.field(default_factory=dict)
    requests: list[Request] = dataclasses.field(default_factory=list)
    stored: dict[str, str] = dataclasses.field(default_factory=dict)
    fingerprints: dict[str, str] = dataclasses.field(default_factory=dict)
    warnings: list[str] = dataclasses.field(default_factory=list)


def _fault_of(request: Request, record: Record) -> str | None:
    key = request.keys[0]
    if request.kind in (TRANSFER, DELETE):
        applied = (key in record.stored) == (request.kind == TRANSFER)
        if request.error != UNKNOWN and applied != (request.error is None):
            return "took effect" if applied else "was lost or undone"
    if request.error:
        return None
    if request.kind == READ_LEASE:
        earliest, latest = record.deadlines[key]
        if request.reply is None:
            return "expired early" if request.ended < earliest - CLOCK_SECONDS else None
        return "expired late" if request.sent > latest + CLOCK_SECONDS else None
    found_absent = {READ: request.reply is None, DELETE: request.reply == 0, INSERT: request.reply is not None}
    return "found its key absent" if found_absent.get(request.kind) else None


def violations(record: Record) -> list[str]:
    found = [f"{request} {fault}" for request in record.requests if (fault := _fault_of(request, record))]
    balances = {key: int(value) for key, value in record.saved.items() if key.endswith("$")}
    for request in record.requests:
        if request.kind == TRANSFER and request.keys[0] in record.stored:
            balances[request.keys[1]] -= 1
            balances[request.keys[2]] += 1
    found += [f"{key} has {record.stored.get(key)}, not {balance}"
              for key, balance in balances.items() if record.stored.get(key) != str(balance)]
    if len(set(record.fingerprints.values())) != 1:
        found.append(f"the fingerprints differ: {record.fingerprints}")
    return found + [warning for warning in record.warnings if "differ" in warning]


def _answered(record: Record, kind: str) -> Request:
    return next(request for request in record.requests if request.kind == kind and not request.error)


def _read_lease_late(record: Record) -> None:
    key, (_, latest) = next(iter(record.deadlines.items()))
    record.requests.append(Request(READ_LEASE, [key], latest + 60, latest + 61, reply="1"))


PLANTS: dict[str, Callable[[Record], object]] = {
    "absent before it was loaded": lambda record: setattr(_answered(record, READ), "reply", None),
    "an insert over a saved key": lambda record: setattr(_answered(record, INSERT), "reply", "OK"),
    "a deleted key that came back": lambda record: record.stored.update({_answered(record, DELETE).keys[0]: "1"}),
    "a balance that the load overwrote": lambda record: record.stored.update(
        {key: value for key, value in record.saved.items() if key.endswith("$")}),
    "a refused transfer": lambda record: setattr(_answered(record, TRANSFER), "error", "UNAVAILABLE"),
    "a lease that lost its deadline": _read_lease_late,
}
