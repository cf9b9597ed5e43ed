"""Erases a prefix, restores it, and records what comes back."""

import contextlib
import random

from faults.command_line import Failed, persist
from faults.recorder.jobs import PATIENCE_SECONDS, await_job
from faults.recorder.keyspace import prefix_end
from faults.resp import ask

MOMENTS_TRIED = 30


class _DuringRestore(Exception):
    pass


class Restores:
    """Its own reads and deletes stay out of the record, so clients must be done with the prefix."""

    def __init__(self, cli, nodes, tls, uri, record):
        self._cli = cli
        self._nodes = nodes
        self._tls = tls
        self._uri = uri
        self._record = record
        self._busy_periods = []  # Timestamps from before and after each restore.

    def restore_some_moment(self, prefix, earliest, latest):
        """A moment at which an earlier restore was running is rightly refused, so it tries others."""
        for _ in range(MOMENTS_TRIED):
            as_of = random.randint(earliest, latest)
            try:
                return self.restore(prefix, as_of)
            except _DuringRestore as refusal:
                if not any(before <= as_of <= after for before, after in self._busy_periods):
                    raise Failed(f"no restore was running at {as_of}, but: {refusal}") from None
                self._record.add("note", what="moment refused as being during a restore")
        raise Failed("every moment was refused as being during a restore")

    def restore(self, prefix, as_of):
        def look(complete):
            rows = [(key, value) for key, value, _ in self._scan(prefix)]
            self._record.add("restore", prefix=prefix, as_of=as_of, complete=complete, rows=rows)

        def peek():
            with contextlib.suppress(Failed):
                look(complete=False)

        def start():
            self._erase(prefix)
            try:
                return self._cli("restore", self._uri, "--prefix", prefix, "--as-of", as_of, "--detach")["job"]
            except Failed as refusal:
                if "part of a restore" in str(refusal):
                    raise _DuringRestore(refusal) from None
                raise

        before = self._now()
        await_job(self._cli, persist(start, PATIENCE_SECONDS), peek)
        self._busy_periods.append((before, self._now()))
        persist(lambda: look(complete=True), PATIENCE_SECONDS)

    def _now(self):
        return int(persist(lambda: self._ask([("SF.NOW",)]), PATIENCE_SECONDS)[0])

    def _erase(self, prefix):
        # With a condition, a delete that went unanswered cannot come late and remove a restored key.
        self._ask([("SF.DEL", key, "IFVERSION", timestamp) for key, _, timestamp in self._scan(prefix)])

    def _scan(self, prefix):
        rows, start, options = [], prefix, ()
        while start is not None:
            [(timestamp, start, page)] = self._ask([("SF.SCAN", start, prefix_end(prefix), *options)])
            rows += page
            options = ("ASOF", timestamp)
        return rows

    def _ask(self, commands):
        return ask(random.choice(self._nodes), self._tls, commands)
