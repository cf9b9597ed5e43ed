"""Keeps ranges splitting, merging and moving."""

import base64
import contextlib
import random
import re
import time

from harness.faults.recorder import keyspace
from harness.waits import Failed


class Reshaper:
    def __init__(self, cli, record):
        self._cli = cli
        self._record = record

    def reshape(self):
        with contextlib.suppress(Failed):  # During a fault, even the lists may be refused.
            random.choice([self.split, self.merge, self.move_lease])()

    def split(self):
        self._ask("split", random.choice(sorted(set(keyspace.BOUNDARIES) - self._starts()) or keyspace.BOUNDARIES))

    def split_any_range(self):
        """Any but those of groups, which cannot be divided, and those that start with the server's choice of bytes."""
        starts = [start for start in self._starts() if re.fullmatch(r"[\w/]+", start, re.ASCII)]
        self._ask("split", f"{random.choice(starts)}{random.randrange(10**6)}")

    def merge(self):
        self._ask("merge", random.choice(sorted(set(keyspace.BOUNDARIES) & self._starts()) or keyspace.BOUNDARIES))

    def move_lease(self):
        node = random.choice(self._cli("node", "list")["nodes"])
        self._record.add("moving", node=node["id"], start=time.monotonic())
        self._ask("move-lease", random.choice(keyspace.BOUNDARIES), "--to", node["id"])

    def _starts(self):
        return {base64.b64decode(item["start"]).decode("latin-1") for item in self._cli("range", "list")["ranges"]}

    def _ask(self, action, *words):
        start, error = time.monotonic(), None
        try:
            self._cli("range", action, *words)
        except Failed as failure:
            error = str(failure)
        self._record.add("reshape", action=action, key=words[0], start=start, end=time.monotonic(), error=error)
