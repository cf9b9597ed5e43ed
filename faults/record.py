"""The record of a run: a folder of files with one JSON event on each line.

Times are seconds on the recorder's monotonic clock. Keys and values are ASCII. Each event has a `type`:

request   `connection`, `node`, `start`, `end`, `command`, and `reply` or `error`. The commands of one pipeline have the
          same `start`. A transaction is ["EXEC", command...], and `watched` is what it read under WATCH.
backup    `start`, `id`, `kind` (full, history or incremental), `after`, `as_of`, `latest` (no time was asked for), and
          `versions`: the [key, timestamp, value] that `backup dump` printed.
restore   `prefix`, `as_of`, the job's `state` (running, complete or cancelled), its `start` and `end`, and `rows`: the
          [key, value] that a scan found then.
fault     `kind`, `nodes` (their Redis addresses), `start`, `end`, and `tolerated`: other nodes must give no errors.
note      `what`: something that was done, to be counted.
failure   `time`, `what`, `detail`: something that had to work and did not. If it was a job, `job` is its `job show`.
retention `seconds`: the cluster's `history.retention`.
"""

import json
import threading
from pathlib import Path

PLAIN_PREFIX = "ft/"
GROUP_PREFIX = "{ft"
# Backups are compared with the record for these keys. Any other key may be written meanwhile.
CLIENT_PREFIXES = (PLAIN_PREFIX, GROUP_PREFIX)


class Writer:
    """Appends to one file of a record, from any thread."""

    def __init__(self, folder, name):
        Path(folder).mkdir(parents=True, exist_ok=True)
        self._file = open(Path(folder, name + ".jsonl"), "x", buffering=1)
        self._lock = threading.Lock()

    def add(self, event_type, **fields):
        line = json.dumps({"type": event_type, **fields}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def read(folder):
    for path in sorted(Path(folder).glob("*.jsonl")):
        with open(path) as lines:
            yield from map(json.loads, lines)
