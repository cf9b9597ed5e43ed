"""Keeps ranges splitting, merging and moving."""

import base64
import contextlib
import random

from faults.command_line import Failed
from faults.recorder import keyspace


class Reshaper:
    def __init__(self, cli, record):
        self._cli = cli
        self._record = record

    def reshape(self):
        action = random.choice([self.split, self.merge, self.move_lease])
        with contextlib.suppress(Failed):  # During a fault any of them may be refused.
            action()
            self._record.add("note", what=action.__name__.replace("_", " "))

    def split(self):
        self._cli("range", "split", random.choice(keyspace.BOUNDARIES))

    def merge(self):
        starts = {base64.b64decode(item["start"]).decode("latin-1") for item in self._cli("range", "list")["ranges"]}
        self._cli("range", "merge", random.choice(sorted(starts & set(keyspace.BOUNDARIES)) or keyspace.BOUNDARIES))

    def move_lease(self):
        node = random.choice(self._cli("node", "list")["nodes"])
        self._cli("range", "move-lease", random.choice(keyspace.BOUNDARIES), "--to", node["id"])
