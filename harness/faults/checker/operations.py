"""What a recorded request means."""

import enum
import math
from dataclasses import dataclass, field
from typing import NamedTuple

# After any other error, a write may have happened.
WROTE_NOTHING = ("UNAVAILABLE", "OVERLOADED", "ERR", "CROSSGROUP", "TOOLARGE", "NOPERM", "EXECABORT", "EXPIRED")
# For how long a write can land after its connection has ended.
LANDING_SECONDS = 20


class Outcome(enum.Enum):
    DONE = enum.auto()
    UNMET = enum.auto()
    REFUSED = enum.auto()
    UNKNOWN = enum.auto()


class Change(NamedTuple):
    """A put of a value, an increment by an amount, or a delete."""

    key: str
    value: str | None = None
    amount: int | None = None

    def is_delete(self):
        return self.value is None and self.amount is None


class Claim(NamedTuple):
    """What an answer or a condition says of a key's version. If it says nothing else, the key is absent."""

    key: str
    value: str | None = None
    timestamp: int | None = None
    negated: bool = False
    at_least: int | None = None

    def fits(self, version):
        if self.at_least is not None:
            fits = int(version.value or 0) >= self.at_least
        elif self.value is None and self.timestamp is None:
            fits = version.value is None
        else:
            fits = (version.value is not None and self.value in (None, version.value)
                    and self.timestamp in (None, version.timestamp))
        return fits != self.negated


@dataclass(slots=True, eq=False)
class Operation:
    command: list
    reply: object
    error: str | None
    connection: int
    node: str
    start: float
    end: float
    outcome: Outcome
    changes: tuple = ()
    lifetimes: dict[str, int] = field(default_factory=dict)  # Of the keys that it puts with PX, in nanoseconds.
    condition: Claim | None = None
    watch: "Operation | None" = None  # The WATCH that a transaction depends on.
    replaced: tuple = ()  # The claims that its `SET ... GET`s answered.
    must_fail: bool = False
    deadline: int | None = None
    sums: tuple = ()  # What its increments answered.
    claims: tuple = ()  # What it read.
    span: tuple | None = None  # Of a scan: where the keys that it did not return have no value.
    as_of: int | None = None  # The timestamp that it read at, if that is known.
    is_latest: bool = True  # Whether it asked for the newest state.
    timestamp: int | None = None  # The timestamp that a write, or SF.NOW, answered.

    def settled(self) -> float:
        """From when its outcome stands, so that a read must show it."""
        if self.outcome is not Outcome.UNKNOWN:
            return self.end
        # Deletes look alike, so it is only a guess which of the unanswered ones happened.
        if all(change.is_delete() for change in self.changes):
            return math.inf
        return self.end if self.error.startswith("UNKNOWN") else self.end + LANDING_SECONDS

    def __str__(self):
        return (f"{self.command} -> {self.error or self.reply!r:.300} "
                f"(connection {self.connection} to {self.node}, {self.start:.4f} to {self.end:.4f})")


def parse(event):
    error = event.get("error")
    outcome = Outcome.DONE if not error else Outcome.REFUSED if error.startswith(WROTE_NOTHING) else Outcome.UNKNOWN
    operation = Operation(event["command"], event.get("reply"), error, event["connection"], event["node"],
                          event["start"], event["end"], outcome)
    name, *arguments = operation.command
    if "watched" in event:
        operation.condition = Claim(*event["watched"])
    if name in _WRITES:
        _WRITES[name](operation, *_take_lifetimes(operation, arguments))
        if event.get("must_fail"):
            operation.must_fail = True
            operation.changes = tuple(change for change in operation.changes if change.amount is None)
        elif outcome is Outcome.DONE:
            _read_write_reply(operation, name)
    elif outcome is Outcome.DONE:
        _READS[name](operation, *arguments)
    return operation


def link_watches(operations: list[Operation]) -> None:
    """Takes them in the order sent. The recorder's clients watch one key at a time."""
    watches = {}
    for operation in operations:
        name = operation.command[0]
        if name == "WATCH" and operation.outcome is Outcome.DONE:
            watches[operation.connection] = operation
        elif name == "UNWATCH":
            watches.pop(operation.connection, None)
        elif name == "EXEC":
            operation.watch = watches.pop(operation.connection, None)


def _take_lifetimes(operation: Operation, words: list) -> list:
    """Notes each PX option, and returns the other words."""
    while "PX" in words:
        at = words.index("PX")
        key = words[0] if operation.command[0] == "SET" else words[at - 2]
        operation.lifetimes[key] = int(words[at + 1]) * 10**6
        words = words[:at] + words[at + 2:]
    return words


def _read_write_reply(operation, name):
    reply = operation.reply
    if reply is None:
        operation.outcome = Outcome.UNMET
        # A watched key may have changed and changed back, so a failed EXEC says nothing of its value.
        if name != "EXEC" and operation.condition:
            operation.claims = (operation.condition._replace(negated=True),)
    elif name in ("SF.PUT", "SF.DEL"):
        operation.timestamp = int(reply)
    elif name == "SF.TXN":
        operation.timestamp, operation.sums = int(reply[0]), tuple(map(int, reply[1:]))
    elif name == "INCRBY":
        operation.sums = (reply,)
    elif name == "EXEC":
        operation.sums = tuple(item for item in reply if isinstance(item, int))
        operation.replaced = tuple(Claim(step[1], item) for step, item in zip(operation.command[1:], reply, strict=True)
                                   if step[-1] == "GET")


def _put(operation, key, value, option=None, operand=None):
    operation.changes = (Change(key, value),)
    if option == "IFVERSION":
        operation.condition = Claim(key, timestamp=int(operand) or None)
    elif option:
        operation.condition = Claim(key, operand)  # IFEQ, or NX, which has no operand.


def _delete(operation, key):
    operation.changes = (Change(key),)


def _increment(operation, key, amount):
    operation.changes = (Change(key, amount=int(amount)),)


def _multi_set(operation, *words):
    operation.changes = tuple(map(Change, words[::2], words[1::2]))


def _steps(operation, *words):
    if words[0] == "DEADLINE":
        operation.deadline, words = int(words[1]), words[2:]
    if words[0] == "IFVERSION":
        operation.condition = Claim(words[1], timestamp=int(words[2]) or None)
    elif words[0] == "IFATLEAST":
        operation.condition = Claim(words[1], at_least=int(words[2]))
    words = iter(words[3:] if operation.condition else words)
    operation.changes = tuple(_step(name, next(words), None if name == "DEL" else next(words)) for name in words)


def _transaction(operation, *commands):
    operation.changes = tuple(_step(*command) for command in commands)


def _step(name, key, operand, *_options):
    return Change(key, amount=int(operand)) if name == "INCRBY" else Change(key, operand)


def _get(operation, key):
    operation.claims = (Claim(key, operation.reply),)


def _multi_get(operation, *keys):
    operation.claims = tuple(Claim(key, value) for key, value in zip(keys, operation.reply, strict=True))


def _get_version(operation, key, *options):
    reply = operation.reply
    operation.claims = (Claim(key, reply[0], int(reply[1])) if reply else Claim(key),)
    _note_as_of(operation, options)


def _scan(operation, start, end, *options):
    timestamp, resume, rows = operation.reply
    operation.claims = tuple(Claim(key, value, int(written_at)) for key, value, written_at, *_ in rows)
    operation.span = (start, resume or end)
    operation.as_of = int(timestamp)
    _note_as_of(operation, options)


def _note_as_of(operation, options):
    if "ASOF" in options:
        operation.as_of, operation.is_latest = int(options[options.index("ASOF") + 1]), False


def _now(operation):
    operation.timestamp = int(operation.reply)


def _nothing(operation, *arguments):
    pass


_WRITES = {"SF.PUT": _put, "SET": _put, "SF.DEL": _delete, "INCRBY": _increment, "MSET": _multi_set,
           "SF.TXN": _steps, "EXEC": _transaction}
_READS = {"GET": _get, "MGET": _multi_get, "SF.GET": _get_version, "SF.SCAN": _scan, "SF.NOW": _now,
          "WATCH": _nothing, "UNWATCH": _nothing}
