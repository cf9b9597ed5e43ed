"""Erases a prefix, restores it, and records what comes back."""

import collections
import contextlib
import itertools
import random
import time
from collections.abc import Iterator

from harness.faults.recorder.jobs import PATIENCE_SECONDS, JobFailed, await_job, paused
from harness.faults.recorder.keyspace import prefix_end
from harness.resp import ask
from harness.waits import Failed, persist

NO_SUCH_KEYS = "no key starts with"
DURING_RESTORE = "part of a restore"
# Over the Redis protocol, a fence answers UNAVAILABLE like any outage.
FENCED = "keys are being restored"

# Timestamps from after a restore's job began, and after it ended.
_Period = collections.namedtuple("_Period", "begun after state")


class _NoSuchKeys(Exception):
    pass


class Restores:
    """Its own reads and deletes stay out of the record, so clients must be done with the prefix."""

    def __init__(self, cli, nodes, tls, uri, record):
        self._cli = cli
        self._nodes = nodes
        self._tls = tls
        self._uri = uri
        self._record = record
        self._pausing = itertools.cycle([True, False, False, False])
        self._replacing = itertools.cycle([False, True, False])
        self._busy_periods = []

    def restore_some_moment(self, prefix, earliest, latest):
        as_of = random.randint(earliest, latest)
        with _unless_empty():
            return self.restore(prefix, as_of)
        now = time.monotonic()
        self._record.add("restore", prefix=prefix, as_of=as_of, state="complete", start=now, end=now, rows=[])

    def restore_restores(self, prefix, source, backup_moments, count):
        """Goes back to the middle and to the end of earlier restores, which all were of that prefix to `source`."""
        periods = [period for period in self._busy_periods if period.after <= backup_moments[-1]]
        random.shuffle(periods)
        # First those that one backup ends in and the next begins in.
        periods.sort(key=lambda period: not any(period.begun <= moment <= period.after for moment in backup_moments))
        for period in periods[:count]:
            self._restore_restore(prefix, source, period.after, period.state)
            self._restore_restore(prefix, source, random.randint(period.begun, period.after), "running")

    def restore_or_cancel(self, prefix, as_of, backups):
        """Now and then, one of the `backups` must be taken while the restore is paused."""
        if next(self._replacing):
            return self._replace(prefix, as_of, random.choice([None, random.uniform(0, 3)]))
        beside = backups if next(self._pausing) else None
        self.restore(prefix, as_of, random.choice([None, None, random.uniform(0, 3)]), beside)

    def restore(self, prefix, as_of, cancel_after_seconds=None, backups_beside=None):
        def look(state):
            rows = [(key, value) for key, value, _ in self._scan(prefix)]
            self._record.add("restore", prefix=prefix, as_of=as_of, state=state, start=start, end=end, rows=rows)

        def peek():
            with contextlib.suppress(Failed):
                look("running")

        job = persist(lambda: self._start(prefix, as_of), PATIENCE_SECONDS)["job"]
        start, end = time.monotonic(), None
        begun = self._now()
        if backups_beside:
            time.sleep(random.uniform(0, 1.5))
            with paused(self._cli, job, self._record):
                backups_beside.take("full")
        good_ends = ["complete"]
        if cancel_after_seconds is not None:
            good_ends.append("cancelled")
            time.sleep(cancel_after_seconds)
            with contextlib.suppress(Failed):  # It may be too late.
                self._cli("job", "cancel", job)
        ended = await_job(self._cli, job, peek, good_ends)
        end = time.monotonic()
        self._busy_periods.append(_Period(begun, self._now(), ended["state"]))
        self._record.add("restoring", prefix=prefix, source=as_of, begun=begun, after=self._busy_periods[-1].after)
        persist(lambda: _unfenced(look, ended["state"]), PATIENCE_SECONDS)

    def _replace(self, prefix: str, as_of: int, cancel_after_seconds: float | None) -> None:
        """Spoils the prefix's keys, and rolls them back."""
        def look(state: str) -> None:
            rows = [(key, value) for key, value, _ in self._scan(prefix)]
            self._record.add("restore", prefix=prefix, as_of=as_of, state=state, start=start, end=time.monotonic(),
                             rows=rows, replaced=spoilt)

        def peek() -> None:
            with contextlib.suppress(Failed):
                look("running")

        spoilt = persist(lambda: self._spoil(prefix), PATIENCE_SECONDS)
        before, start = self._now(), time.monotonic()
        command = ("restore", self._uri, "--prefix", prefix, "--as-of", as_of, "--replace", "--detach")
        job = persist(lambda: self._cli(*command), PATIENCE_SECONDS)["job"]
        if cancel_after_seconds is not None:
            time.sleep(cancel_after_seconds)
            with contextlib.suppress(Failed):  # It may be too late.
                self._cli("job", "cancel", job)
        good_ends = ["complete"] if cancel_after_seconds is None else ["complete", "cancelled"]
        state = await_job(self._cli, job, peek, good_ends)["state"]
        self._record.add("replacing", before=before, after=self._now())
        self._record.add("note", what=f"replacement {state}")
        persist(lambda: _unfenced(look, state), PATIENCE_SECONDS)

    def _spoil(self, prefix: str) -> list[tuple[str, str]]:
        """It writes every key, each under a condition, so no write that went unanswered can come late."""
        self._ask([("SF.DEL", key, "IFVERSION", timestamp) if random.random() < 0.3
                   else ("SF.PUT", key, "spoilt", "IFVERSION", timestamp) for key, _, timestamp in self._scan(prefix)])
        return [(key, value) for key, value, _ in self._scan(prefix)]

    def _restore_restore(self, prefix, source, as_of, state_then):
        with _unless_empty():
            await_job(self._cli, persist(lambda: self._start(prefix, as_of), PATIENCE_SECONDS)["job"])
        rows = [(key, value) for key, value, _ in persist(lambda: self._scan(prefix), PATIENCE_SECONDS)]
        self._record.add("restore_of_a_restore", prefix=prefix, as_of=as_of, source=source, state_then=state_then,
                         rows=rows)

    def _start(self, prefix, as_of):
        self._erase(prefix)
        try:
            return self._cli("restore", self._uri, "--prefix", prefix, "--as-of", as_of, "--detach")
        except Failed as refusal:
            if NO_SUCH_KEYS in str(refusal):
                raise _NoSuchKeys(refusal) from None
            raise

    def _now(self):
        return int(persist(lambda: self._ask([("SF.NOW",)]), PATIENCE_SECONDS)[0])

    def _erase(self, prefix):
        # With a condition, a delete that went unanswered cannot come late and remove a restored key.
        self._ask([("SF.DEL", key, "IFVERSION", timestamp) for key, _, timestamp in self._scan(prefix)])

    def _scan(self, prefix):
        return scan(self._ask, prefix)

    def _ask(self, commands):
        return ask(random.choice(self._nodes), self._tls, commands)


def scan(ask_a_node, prefix):
    """Returns the [key, value, timestamp] under a prefix, as of one moment."""
    rows, start, options = [], prefix, ()
    while start is not None:
        [(timestamp, start, page)] = ask_a_node([("SF.SCAN", start, prefix_end(prefix), *options)])
        rows += page
        options = ("ASOF", timestamp)
    return rows


@contextlib.contextmanager
def _unless_empty() -> Iterator[None]:
    """A restore of no keys is refused. The caller records that it gave none, for the checker to judge."""
    try:
        yield
    except (_NoSuchKeys, JobFailed) as refusal:
        if NO_SUCH_KEYS not in str(refusal):
            raise


def _unfenced(look, state):
    """Other errors may come from a fault and are worth another try, but not this one."""
    try:
        look(state)
    except Failed as failure:
        if FENCED in str(failure):
            raise AssertionError(f"a restore is {state}, but its fence is still up") from failure
        raise
