"""Takes backups, and records what they hold."""

import base64
import json
import random
import re
import time

from harness.faults.record import BACKED_UP_PREFIXES, RESTORED_PREFIX
from harness.faults.recorder.jobs import PATIENCE_SECONDS, await_job, paused
from harness.waits import Failed, persist

OPTIONS = {"full": [], "history": ["--with-history"], "incremental": ["--incremental"]}
# Each prefix has three bytes, so all its keys start alike in base64. Other lines need not be parsed.
MARKS = ['"' + base64.b64encode(prefix.encode()).decode() for prefix in (*BACKED_UP_PREFIXES, RESTORED_PREFIX)]
# The load generator's accounts: 24 bytes that start with "acc". The keys that some mixes add beside them are longer.
BACKGROUND_KEY = re.compile(r'\{"key":"YWNj[^"]{28}"')


def collection(root_uri, name):
    path, mark, query = root_uri.partition("?")
    return f"{path}/{name}{mark}{query}"


class Backups:
    def __init__(self, cli, uri, record):
        self.uri = uri
        self.moments = []
        self._cli = cli
        self._record = record

    def take_any_full(self):
        self.take(random.choice(["full", "full", "history"]), pause=random.random() < 0.2)

    def take(self, kind, pause=False, meanwhile=lambda: None):
        start, job = persist(lambda: self._start(kind), PATIENCE_SECONDS)
        meanwhile()
        if pause:
            with paused(self._cli, job, self._record):
                time.sleep(2)
        done = await_job(self._cli, job)
        versions, background_keys = self._dump(done["id"])
        self._record.add("backup", start=start, id=done["id"], kind=kind, after=int(done["from"]),
                         as_of=int(done["as_of"]), latest=True, background_keys=background_keys,
                         versions=[version for version in versions if version[0].startswith(BACKED_UP_PREFIXES)],
                         restored_versions=sum(version[0].startswith(RESTORED_PREFIX) for version in versions))
        self.moments.append(int(done["as_of"]))
        return int(done["as_of"])

    def verify(self):
        self._cli.offline("backup", "verify", self.uri)

    def compare_with_cluster(self, as_of):
        """Covers every key, and not only those in the record."""
        held = self._cli("fingerprint", "--as-of", as_of, timeout=PATIENCE_SECONDS)
        saved = self._cli.offline("fingerprint", self.uri, "--as-of", as_of)
        if held["fingerprint"] != saved["fingerprint"]:
            raise Failed(f"the cluster held {held}, but its backups hold {saved}")

    def _start(self, kind):
        return time.monotonic(), self._cli("backup", "create", self.uri, "--detach", *OPTIONS[kind])["job"]

    def _dump(self, backup_id: str) -> tuple[list[tuple], int]:
        """The versions of the recorded keys, and how many of the load generator's keys there are."""
        versions, background_keys = [], set()
        for line in self._cli.lines("backup", "dump", self.uri, "--id", backup_id):
            if account := BACKGROUND_KEY.match(line):
                background_keys.add(account[0])
            elif any(mark in line for mark in MARKS):
                version = json.loads(line)
                versions.append((_decode(version["key"]), int(version["ts"]), _decode(version["value"])))
        return versions, len(background_keys)


def _decode(text):
    return None if text is None else base64.b64decode(text).decode("latin-1")
