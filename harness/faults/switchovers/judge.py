"""No timestamp survives a switchover, so the record is judged by values."""

import dataclasses
from collections.abc import Callable

APPLIED = "applied"
UNKNOWN = "UNKNOWN"
# How often a write with this outcome may have been applied.
TIMES = {APPLIED: [1], UNKNOWN: [0, 1]}


@dataclasses.dataclass
class Write:
    mark: str
    # APPLIED, or an error's code.
    outcome: str
    follows: bool


@dataclasses.dataclass
class Record:
    writes: list[Write] = dataclasses.field(default_factory=list)
    # Each Java client's, in the order of asking. Each is what an increment of one key returned.
    counts: list[list[int]] = dataclasses.field(default_factory=list)
    # The writes that ended during the switchovers without a fault.
    calm: slice = dataclasses.field(default_factory=lambda: slice(0))
    # Of that key, at either cluster: the highest count that had been acknowledged before, and what was read.
    reads: list[tuple[int, int]] = dataclasses.field(default_factory=list)
    stored: dict[str, int] = dataclasses.field(default_factory=dict)
    # The marks in the files of `--rejoin`.
    dropped: dict[str, int] = dataclasses.field(default_factory=dict)
    balance: int = 0
    # The cluster's and its collection's, as of the same time.
    fingerprints: list[tuple[str, str]] = dataclasses.field(default_factory=list)


def violations(record: Record) -> list[str]:
    found = [f"{write.mark} was stored or listed as dropped {times} times, and its client was told {write.outcome}"
             for write in record.writes
             if (times := record.stored.get(write.mark, 0) + record.dropped.get(write.mark, 0))
             not in TIMES.get(write.outcome, [0])]
    found += [f"{write.mark} failed with {write.outcome} without a fault"
              for write in record.writes[record.calm] if write.follows and write.outcome != APPLIED]
    if any(counts != sorted(set(counts)) for counts in record.counts):
        found.append("one client's increments took effect out of order")
    found += [f"a count of {least} had been acknowledged, and a later read gave {read}"
              for least, read in record.reads if read < least]
    if record.balance != 0:
        found.append(f"the accounts add up to {record.balance}")
    found += [f"the cluster had {live}, and its backup {saved}" for live, saved in record.fingerprints if live != saved]
    return found


def _first(record: Record, applied: bool, follows: bool) -> Write:
    return next(write for write in record.writes
                if write.follows == follows and write.mark not in record.dropped
                and write.outcome != UNKNOWN and (write.outcome == APPLIED) == applied)


def _fail_in_calm(record: Record) -> None:
    next(write for write in record.writes[record.calm] if write.follows).outcome = UNKNOWN


PLANTS: dict[str, Callable[[Record], object]] = {
    "a lost write": lambda record: record.stored.pop(_first(record, applied=True, follows=False).mark),
    "a doubled write": lambda record: record.stored.update({_first(record, applied=True, follows=True).mark: 2}),
    "a refused write": lambda record: record.stored.update({_first(record, applied=False, follows=False).mark: 1}),
    "a failure without a fault": _fail_in_calm,
    "a read from the former source": lambda record: record.reads.append((max(record.reads)[0], min(record.reads)[1])),
    "a wrong order": lambda record: record.counts[0].reverse(),
    "a dropped write that is not listed": lambda record: record.dropped.clear(),
    "a dropped write that came back": lambda record: record.stored.update(record.dropped),
    "a wrong backup": lambda record: record.fingerprints.append(("live", "saved")),
}
