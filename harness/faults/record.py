"""The record of a run: a folder of files with one JSON event on each line.

Times are seconds on the recorder's monotonic clock. Keys and values are ASCII. Each event has a `type`:

request   `connection`, `node`, `start`, `end`, `command`, and `reply` or `error`. The commands of one pipeline have the
          same `start`. A transaction is ["EXEC", command...], and `watched` is what it read under WATCH.
          `must_fail` marks an increment of a word.
backup    `start`, `id`, `kind` (full, history or incremental), `after`, `as_of`, `latest` (no time was asked for), and
          `versions`: the [key, timestamp, value] that `backup dump` printed. `restored_versions` counts those
          under RESTORED_PREFIX, and `background_keys` those that the load generator loaded.
bank      `accounts`: keys whose integers add up to `total` from before the first backup on.
loaded    `keys`: how many the load generator wrote before the first backup. It deletes none of those.
restore   `prefix`, `as_of`, the job's `state` (running, complete or cancelled), its `start` and `end`, and `rows`: the
          [key, value] that a scan found then.
restoring `prefix`, `source`: a restore to that moment was filling an empty span from the timestamp `begun` to `after`.
replacing `before`, `after`: timestamps around a restore with `--replace`.
recovered `how` (promote, at-once or moment), `as_of`, and the [key, value] `rows` under some `prefixes` of a second
          cluster that was made from the continuous backup. `as_of` may be no less than `at_least`. A refused moment
          has an `error` instead.
closed    `refused`: how many requests that cluster refused before it was whole. `served`: those that it did not.
intrusion Whether each of its schedules was `paused`, and the `error` of a backup into the source's collection.
fault     `kind`, `nodes` (their Redis addresses), `start`, `end`, and `tolerated`: other nodes must give no errors.
note      `what`: something that was done, to be counted.
failure   `time`, `what`, `detail`: something that had to work and did not. If it was a job, `job` is its `job show`.
retention `seconds`: the cluster's `history.retention`.
setting   `name`, `value` (a number of bytes or seconds), and the `start` and `end` of the change.
reshape   `action` (split, merge or move-lease), `key`, `start`, `end`, `error`.
moving    `node`, `start`: a move of a lease to that node has begun.
probe     `caller` (a role, stranger or nobody), `what` it asked for, the `request`, `start`, `end`, `error`.
metrics   `node`, `start`, `end`, and the fields of `recorder.monitor.METRICS` that the node gave.
jobs      `start`, `end`, and the jobs that `changed` since the last listing.
window    `client`, `start`, `end`, `write_p99_ms`: five seconds of the load generator.
flood     `client`, and `answers`: a `count` and the `longest` wait for each outcome.
clock     `wall_offset`: the recorder's wall clock less its monotonic one.
timed     Nodes and clients had cores of their own, so times are judged.
restorable            `start`, `end`, the timestamp `now` before them, and the continuous backup's [from, to] `periods`.
                      `backups` are the timestamps of its backups.
export_queue          `start`, `end`: exports stood nearly still, with ranges queued.
restore_of_a_restore  `prefix`, `as_of`, `rows`: at that moment a restore to `source` was in the state `state_then`.
"""

import json
import threading
from pathlib import Path

PLAIN_PREFIX = "ft/"
GROUP_PREFIX = "{ft"
# Backups are compared with the record for these keys. Any other key may be written meanwhile.
CLIENT_PREFIXES = (PLAIN_PREFIX, GROUP_PREFIX)
# These keys expire within seconds, so backups are compared with the record for them, but restored rows are not.
EXPIRING_PREFIX = "fx/"
BACKED_UP_PREFIXES = (*CLIENT_PREFIXES, EXPIRING_PREFIX)
# Written once. Its keys are then erased and restored again and again, while faults strike.
RESTORED_PREFIX = "fr/"
# The `node` of requests that the Java client made. It talks to all nodes, so no one node's fault excuses its errors.
JAVA_CLIENT = "java"
# A Java client's first seconds are not timed, since they would measure its own compiler.
WARM_UP_SECONDS = 10
# A restarted node gets its leases back a few at a time, after the cluster is whole. That is part of the restart.
AFTER_RESTART_SECONDS = 15


class Writer:
    """Appends to one file of a record, from any thread."""

    def __init__(self, folder, name):
        Path(folder).mkdir(parents=True, exist_ok=True)
        self._file = open(Path(folder, name + ".jsonl"), "x", buffering=1)
        self._lock = threading.Lock()
        self._kept: dict[str, list[dict]] = {}

    def keep(self, event_type: str) -> list[dict]:
        """A list to which events of this type are also added from now on."""
        return self._kept.setdefault(event_type, [])

    def add(self, event_type, **fields):
        self.copy({"type": event_type, **fields})

    def copy(self, event):
        line = json.dumps(event, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")
            if event["type"] in self._kept:
                self._kept[event["type"]].append(event)


def read(folder):
    for path in sorted(Path(folder).glob("*.jsonl")):
        with open(path) as lines:
            yield from map(json.loads, lines)
