"""The schedule's collection, seen from outside the cluster and past the proxy."""

import base64
import concurrent.futures
import json

from harness.faults.record import BACKED_UP_PREFIXES
from harness.faults.recorder.backups import MARKS
from harness.waits import Failed


class Collection:
    def __init__(self, cli, uri, key_words, record):
        self.words = (uri, *key_words)
        self.recorded = set()
        self.merged = set()
        self._cli = cli
        self._record = record

    def list(self):
        return self._cli.offline("backup", "list", self.words[0])["backups"]

    def moments(self):
        """Each listed backup's, and both ends of each period that the listing calls restorable."""
        listing = self._cli.offline("backup", "list", *self.words)
        ends = {int(period[end]) for period in listing["restorable"] for end in ("from", "to")}
        return ends | {int(backup["as_of"]) for backup in listing["backups"]}

    def record_new_backups(self):
        """Every backup's versions go into the record before the schedule deletes it. Rounds go too soon for that."""
        with concurrent.futures.ThreadPoolExecutor(max_workers=4) as pool:
            new = [item for item in self.list() if item["id"] not in self.recorded and "-round" not in item["id"]]
            self.recorded.update(pool.map(self._add, new))
        self.merged.update(item["id"] for item in new if item["merged"])

    def require_no_leftovers(self, names):
        kept = {backup["id"] for backup in self.list()}
        strays = [name for name in names if name.startswith("data/") and name.split("/")[1] not in kept]
        if strays:
            raise Failed(f"{len(strays)} objects belong to no backup, such as {strays[:3]}")

    def _add(self, backup):
        self._record.add("backup", start=0, id=backup["id"], kind=backup["kind"], after=int(backup["from"]),
                         as_of=int(backup["as_of"]), latest=False, versions=list(self._dump(backup["id"])))
        return backup["id"]

    def _dump(self, backup_id):
        for line in self._cli.lines("backup", "dump", *self.words, "--id", backup_id):
            if any(mark in line for mark in MARKS):
                version = json.loads(line)
                key, value = (text and base64.b64decode(text).decode() for text in (version["key"], version["value"]))
                if key.startswith(BACKED_UP_PREFIXES):
                    yield key, int(version["ts"]), value
