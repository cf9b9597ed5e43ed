"""Hardships that need no access to the nodes' machines. Each begins on a whole cluster, and meets no other fault."""

import concurrent.futures
import contextlib
import random
import time

from harness import resp
from harness.faults.recorder import java, keyspace
from harness.faults.recorder.backups import collection
from harness.faults.recorder.jobs import PATIENCE_SECONDS, await_job
from harness.faults.recorder.reshaper import Reshaper
from harness.faults.recorder.settings import Settings
from harness.resp import redis_address
from harness.waits import Failed, persist

DRILLS = ["calm", "export-queue", "full-speed", "overload"]
SECONDS = 20
KIB, MIB = 2**10, 2**20
# Together they keep about 700 MiB unanswered.
JAVA_FLOOD = [(64 * KIB, 64 * MIB)] * 4 + [(4 * KIB, 64 * MIB), (64, 8 * MIB)]
REDIS_FLOOD_CONNECTIONS, REDIS_FLOOD_PIPELINE = 48, 8
FLOOD_SECONDS = 15
AFTER_FLOOD_SECONDS = 8


class Drills:
    def __init__(self, cli, backup_uri, record):
        self._cli = cli
        self._uri = collection(backup_uri, "drills")
        self._record = record
        self._settings = Settings(cli, record)

    def run(self, kind):
        getattr(self, kind.replace("-", "_"))()

    def calm(self):
        """Latency is judged only between faults, so there must be such times."""
        time.sleep(SECONDS)

    def export_queue(self):
        """Nearly stops the exports with every range queued, and splits ranges that are waiting."""
        with self._settings.changed("export.rate", "16KiB"):
            job = self._cli("backup", "create", self._uri, "--detach")["job"]
            persist(lambda: self._require_throttled(job), PATIENCE_SECONDS)
            start = time.monotonic()
            reshaper = Reshaper(self._cli, self._record)
            while time.monotonic() < start + SECONDS:
                reshaper.split_any_range()
                time.sleep(1)
            self._require_throttled(job)
            self._record.add("export_queue", start=start, end=time.monotonic())
            self._cli("job", "cancel", job)
            await_job(self._cli, job, good_ends=["cancelled"])

    def full_speed(self):
        """Backups back to back, with the default rate and pages."""
        with self._settings.changed("export.rate", "200MiB"), self._settings.changed("export.page-size", "1MiB"):
            deadline = time.monotonic() + SECONDS
            while time.monotonic() < deadline:
                self._cli("backup", "create", self._uri, timeout=PATIENCE_SECONDS)

    def overload(self):
        start = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(REDIS_FLOOD_CONNECTIONS) as pool:
            with java.flood(self._cli, self._record.copy, JAVA_FLOOD):
                floods = [pool.submit(self._flood, start + FLOOD_SECONDS) for _ in range(REDIS_FLOOD_CONNECTIONS)]
                time.sleep(FLOOD_SECONDS)
        self._record.add("fault", kind="overload", nodes=[], start=start, end=time.monotonic() + 1, tolerated=False)
        for flood in floods:
            self._record.add("flood", client="Redis, 1 MiB", answers=flood.result())
        time.sleep(AFTER_FLOOD_SECONDS)

    def filling_logs(self):
        """For the length of a `with` block, makes every node's log grow quickly."""
        return java.flood(self._cli, lambda event: None, [(256 * KIB, 4 * MIB)])

    def _require_throttled(self, job):
        shown = self._cli("job", "show", job)
        if shown["state"] != "running" or not any(node["exports"]["queued"] for node in self._cli("status")["nodes"]):
            raise Failed(f"no export is queued: {shown}")

    def _flood(self, deadline):
        """A node may stop reading a connection, so an answer is timed from when the whole pipeline had been sent."""
        answers = {}

        def count(outcome, since):
            tally = answers.setdefault(outcome, {"count": 0, "longest": 0})
            tally.update(count=tally["count"] + 1, longest=max(tally["longest"], time.monotonic() - since))

        address, value = redis_address(random.choice(self._cli.addresses)), "v" * MIB
        try:
            with contextlib.closing(resp.Connection(address, resp.tls_context(self._cli.certs))) as connection:
                while time.monotonic() < deadline:
                    for key in random.sample(keyspace.NEVER_WRITTEN, REDIS_FLOOD_PIPELINE):
                        connection.send([("SF.PUT", key, value, "IFVERSION", "1")])
                    sent = time.monotonic()
                    for _ in range(REDIS_FLOOD_PIPELINE):
                        reply = connection.receive()
                        count(reply.split()[0] if isinstance(reply, resp.Error) else "answered", sent)
        except OSError as failure:
            count(f"DISCONNECTED {failure}", time.monotonic())
        return answers
