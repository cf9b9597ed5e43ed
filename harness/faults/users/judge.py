"""Judges a record of what named users were told, of the changes to their rights, and of the audit logs."""

import collections
import dataclasses
import math
from collections.abc import Iterator
from typing import Any

# The manual's bound for a node that has not confirmed a change.
LEASE_SECONDS = 15
SERVED = "served"
FORBIDDEN = "NOPERM"


@dataclasses.dataclass
class Request:
    user: str
    node: str
    writes: bool
    key: str
    start: float
    end: float
    # SERVED, or the first word of an error.
    outcome: str


@dataclasses.dataclass
class Change:
    """One that succeeded. Its `action` is as in the audit log, and empty if it is no command."""

    user: str
    action: str
    read: list[str]
    write: list[str]
    start: float
    end: float
    unconfirmed: list[str]

    def allows(self, request: Request) -> bool:
        return request.key.startswith(tuple(self.write if request.writes else self.read + self.write))


@dataclasses.dataclass
class Record:
    requests: list[Request] = dataclasses.field(default_factory=list)
    changes: list[Change] = dataclasses.field(default_factory=list)
    # A node, and a period in which it must serve a named user.
    duties: list[tuple[str, float, float]] = dataclasses.field(default_factory=list)
    # The users in whose time no node was killed, so that no line about them can be lost.
    undisturbed: list[str] = dataclasses.field(default_factory=list)
    stored: set[str] = dataclasses.field(default_factory=set)
    audit: list[dict[str, Any]] = dataclasses.field(default_factory=list)


def violations(record: Record) -> list[str]:
    return [*_of_rights(record), *_of_writes(record), *_of_duties(record), *_of_commands(record), *_of_refusals(record)]


def _of_rights(record: Record) -> Iterator[str]:
    for request in record.requests:
        changes = [Change(request.user, "", [], [], -math.inf, -math.inf, []),
                   *(change for change in record.changes if change.user == request.user)]
        ends = [change.end for change in changes[1:]] + [math.inf]
        possible = {change.allows(request) for change, end in zip(changes, ends)
                    if change.start <= request.end and request.start <= end}
        if request.outcome == SERVED and True not in possible:
            yield f"served without the right: {request}"
        if request.outcome == FORBIDDEN and False not in possible:
            yield f"refused despite the right: {request}"


def _of_writes(record: Record) -> Iterator[str]:
    for request in record.requests:
        if request.writes and request.outcome == SERVED and request.key not in record.stored:
            yield f"lost write: {request}"
        if request.writes and request.outcome in (FORBIDDEN, "UNAVAILABLE") and request.key in record.stored:
            yield f"refused write stands: {request}"


def _of_duties(record: Record) -> Iterator[str]:
    for node, start, end in record.duties:
        if not any(request.node == node and request.outcome == SERVED and start <= request.start <= request.end <= end
                   for request in record.requests):
            yield f"served nobody: {node}, from {start} to {end}"


def _of_commands(record: Record) -> Iterator[str]:
    for change in record.changes:
        outcomes = {line["outcome"] for line in record.audit
                    if (line["who"], line["action"]) == ("role:admin", change.action)
                    and line["details"]["name"] == change.user
                    and line["details"].get("read", []) == change.read
                    and line["details"].get("write", []) == change.write}
        if change.action and not {"started", "ok"} <= outcomes:
            yield f"command not logged: {change}"
        if "failed" in outcomes:
            yield f"logged as failed: {change}"


def _of_refusals(record: Record) -> Iterator[str]:
    logged: collections.Counter[str] = collections.Counter()
    for line in record.audit:
        if line["outcome"] in ("refused", "omitted"):
            logged[line["who"]] += line.get("details", {}).get("events", 1)
    for user in record.undisturbed:
        seen = sum(request.user == user and request.outcome == FORBIDDEN for request in record.requests)
        if logged[f"user:{user}"] < seen:
            yield f"refusals not logged: {user} got {seen}, and the logs have {logged[f'user:{user}']}"
