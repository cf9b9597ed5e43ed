"""The days themselves, and the restores after them."""

import collections
import concurrent.futures
import contextlib
import random
import shutil
import threading
import time

from harness import resp
from harness.cluster import LocalCluster
from harness.faults.days.worker import KilledWorker
from harness.faults.record import CLIENT_PREFIXES
from harness.faults.recorder import keyspace
from harness.faults.recorder.bank import open_bank
from harness.faults.recorder.clients import Client
from harness.faults.recorder.jobs import PATIENCE_SECONDS, await_job
from harness.faults.recorder.reshaper import Reshaper
from harness.faults.recorder.session import Session
from harness.waits import persist, require

DAY_SECONDS = 60
FULL_CRON, INCREMENTAL_CRON = "0 * * * * *", "*/5 * * * * *"
RETENTION_SECONDS = 10
KEEP_SECONDS = 70
OUTAGE_SECONDS = 2 * RETENTION_SECONDS

# The workload overwrites all its data about once a day, so a disk that is not being freed grows visibly.
KEYS = 150_000
WRITES_PER_SECOND = 2500
BYTES_PER_DAY = DAY_SECONDS * WRITES_PER_SECOND * 280
EXPORT_RATE = "1MiB"
# Rounds of two widths export each change twice more. The jobs keep to the rate above.
EXPORT_RATE_WITH_ROUNDS = "3MiB"
# With merged fulls, the audit is compressed too, so that a pass takes part of a day.
CHECK_RATE = "16MiB"
CLIENTS_PER_NODE = 3
CLIENT_PAUSE_SECONDS = 0.03


def _seconds_to_evening():
    """A day ends just before the next full. While one runs and old ones go, the collection swings by a whole full."""
    return (-5 - time.time()) % DAY_SECONDS


class Days:
    def __init__(self, folder, cluster, server, proxy, collection, record, policy=None):
        self._policy = policy
        self._folder = folder
        self._cluster = cluster
        self._cli = cluster.cli
        self._server = server
        self._proxy = proxy
        self._collection = collection
        self._record = record
        self._workload_record = folder / "workload-record"
        self._stop = threading.Event()
        self._stop_file = folder / "stop"
        self._worker = None
        self._store_bytes = []

    def prepare(self, uri, merge, continuous):
        self._worker = KilledWorker(self._cli, self._server, self._collection, uri) if merge else None
        self._cli("workload", "load", "--keys", KEYS, "--ranges", 12, timeout=600)
        self._cli("range", "split", *keyspace.BOUNDARIES[::2])
        open_bank(self._insist, self._record)
        self._cli("config", "set", "history.retention", f"{RETENTION_SECONDS}s")
        self._record.add("retention", seconds=RETENTION_SECONDS)
        self._cli("config", "set", "export.rate", EXPORT_RATE_WITH_ROUNDS if continuous else EXPORT_RATE)
        if merge:
            self._cli("config", "set", "replication.check-rate", CHECK_RATE)
        time.sleep(_seconds_to_evening())
        self._cli("schedule", "create", uri, *self._collection.words[1:], "--full", FULL_CRON,
                  "--incremental", INCREMENTAL_CRON, "--keep", f"{KEEP_SECONDS}s",
                  *(["--merge"] if merge else []), *(["--continuous", "--rate", EXPORT_RATE] if continuous else []),
                  *(self._policy.words(f"{KEEP_SECONDS}s") if self._policy else []))
        time.sleep(5)
        # The checker needs every version that clients write, so they start after the first backup's timestamp.
        persist(lambda: require(any(int(job["as_of"] or 0) for job in self._jobs()), "no backup has begun"), 30)
        self._write_words()

    def live(self, days):
        """Returns the bytes on each day: in the collection at its end, and in the stores at their smallest."""
        timestamps = collections.deque(["1"], maxlen=20_000)
        reshaper = Reshaper(self._cli, self._record)
        with concurrent.futures.ThreadPoolExecutor(max_workers=32) as pool:
            tasks = [pool.submit(Client(Session(node, None, self._record), timestamps).run_busy, self._stop,
                                 CLIENT_PAUSE_SECONDS) for node in CLIENTS_PER_NODE * self._cluster.redis_addresses]
            tasks += [pool.submit(self._repeat, task) for task in
                      (reshaper.reshape, self._collection.record_new_backups, self._measure_stores)]
            tasks.append(pool.submit(self._run_workload, days * DAY_SECONDS))
            if self._worker:
                tasks.append(pool.submit(self._worker.run, self._stop))
            if self._policy:
                tasks.append(pool.submit(self._policy.watch, self._stop))
            began = time.monotonic() + _seconds_to_evening() - DAY_SECONDS
            try:
                use = [self._live_through(day, days, began + day * DAY_SECONDS) for day in range(1, days + 1)]
            finally:
                self._stop.set()
                self._stop_file.touch()
        for task in tasks:
            task.result()
        return use

    def end_schedule(self):
        """One more backup must follow the last write, since it settles the writes whose outcome was unknown."""
        [now] = resp.ask(self._cluster.redis_addresses[0], None, [("SF.NOW",)])
        persist(lambda: require(int(self._collection.list()[-1]["as_of"]) >= int(now), "backups have stopped"),
                PATIENCE_SECONDS)
        if self._policy:
            self._policy.await_copy_and_drill(int(now))
        self._cli("schedule", "drop", 1)
        for job in self._jobs():
            if job["state"] != "complete":
                await_job(self._cli, job["job"])
        self._collection.record_new_backups()
        jobs = [job for job in self._jobs() if job["kind"] != "fingerprint"]  # Those are the drills'.
        fulls = [job["elapsed_seconds"] for job in jobs if job["kind"] == "full"]
        print(f"{len(jobs) - len(fulls)} incrementals, and fulls of {fulls} s", flush=True)
        require(min(fulls) > RETENTION_SECONDS, "a full backup did not outlast the retention")
        require({job["id"] for job in jobs} == self._collection.recorded, "a backup was deleted too soon")
        if self._worker:
            self._require_merged_fulls(exported=len(fulls))
        listed = {backup["id"] for backup in self._collection.list()}
        require(self._collection.recorded - listed, "no backup was deleted")
        persist(lambda: self._collection.require_no_leftovers(self._server.sizes()), 30)
        self._cli.offline("backup", "verify", *self._collection.words)
        if self._policy:
            self._policy.check()
        return int(now)

    def restore(self, place, moment, nodes, base_port):
        """Restores into a new cluster. Both kinds of client have kept a record, and it must equal both."""
        folder = self._folder / f"restored-{base_port}-{moment}"
        key_words = place.words[1:] if "--key-command" in place.words else ()
        target = LocalCluster(self._cli, folder, "--base-port", base_port, "--nodes", nodes, *key_words)
        with contextlib.closing(target):
            start = time.monotonic()
            target.start().cli("restore", *place.words, "--as-of", moment, timeout=PATIENCE_SECONDS)
            end = time.monotonic()
            target.cli("workload", "check", "--record", self._workload_record, "--restored", "--as-of", moment)
            for prefix in CLIENT_PREFIXES:
                scan = ("SF.SCAN", prefix, keyspace.prefix_end(prefix), "LIMIT", "5000")
                [(_, _, rows)] = resp.ask(target.redis_addresses[0], None, [scan])
                self._record.add("restore", prefix=prefix, as_of=moment, state="complete", start=start, end=end,
                                 rows=[row[:2] for row in rows])
        shutil.rmtree(folder)
        print(f"Restored {moment} from {place.words[0]} into {nodes} nodes.", flush=True)

    def _write_words(self):
        """Clients increment these keys, and expect that to fail."""
        self._insist([("SF.PUT", group + keyspace.GROUP_WORD, "word") for group in keyspace.GROUPS])

    def _insist(self, commands: list[tuple[str, ...]]) -> None:
        session = Session(self._cluster.redis_addresses[0], None, self._record)
        session.connect()
        replies = session.pipeline(commands)
        require(not any(isinstance(reply, resp.Error) for reply in replies), f"a write failed: {replies}")

    def _require_merged_fulls(self, exported):
        merged = self._collection.merged
        print(f"{len(merged)} merged fulls, of which {len(merged & self._worker.interrupted)} lost their worker")
        require(exported == 1, f"{exported} fulls were exported")
        require(len(merged & self._worker.interrupted) >= 2, "fewer than two merges outlived their worker")
        if not self._policy:  # Its pin keeps the exported full, and it checks that nothing else is left.
            require(all(backup["merged"] for backup in self._collection.list() if backup["kind"] == "full"),
                    "no merge was proved in time to replace the exported full")

    def _live_through(self, day, days, ends_at):
        self._store_bytes = []
        time.sleep(random.uniform(4, 12))
        self._crash(coordinator=day % 2 == 1)
        # An outage leaves the collection short at the end of its day, so the two days that are compared have none.
        if day % 3 == 1 and day <= days - 2:
            self._cut_destination()
        if self._policy and day % 3 == 2 and day <= days - 2:
            self._policy.cut_copy()
        time.sleep(max(0, ends_at - time.monotonic()))
        in_collection = sum(persist(self._server.sizes, 30).values())
        print(f"Day {day}: collection {in_collection / 1e6:.0f} MB, stores {min(self._store_bytes) / 1e6:.0f} to "
              f"{max(self._store_bytes) / 1e6:.0f} MB, logs {self._cluster.bytes_in('log') / 1e6:.0f} MB", flush=True)
        return in_collection, min(self._store_bytes)

    def _crash(self, coordinator):
        nodes = self._cluster.nodes
        victim_id = self._cli("status")["meta_leader"] if coordinator else random.choice(nodes)["id"]
        victim = next(node for node in nodes if node["id"] == victim_id)
        start = time.monotonic()
        self._cluster.kill(victim)
        time.sleep(3)
        self._cluster.start()
        self._record.add("fault", kind="kill-coordinator" if coordinator else "kill", start=start, end=time.monotonic(),
                         nodes=[self._cluster.redis_addresses[nodes.index(victim)]], tolerated=True)

    def _cut_destination(self):
        start = time.monotonic()
        cutting = threading.Thread(target=self._proxy.cut, args=[OUTAGE_SECONDS])
        cutting.start()
        time.sleep(0.8 * OUTAGE_SECONDS)
        warnings = self._cli("status")["warnings"]
        cutting.join()
        self._record.add("fault", kind="destination outage", start=start, end=time.monotonic(), nodes=[],
                         tolerated=True)
        require(any("missed a backup" in warning for warning in warnings), f"status hid the outage: {warnings}")

    def _run_workload(self, seconds):
        report = self._cli("workload", "run", "--keys", KEYS, "--rate", WRITES_PER_SECOND, "--mix", "put=1",
                           "--duration", f"{seconds}s", "--warm-up", "0s", "--record", self._workload_record,
                           "--until-file", self._stop_file, timeout=seconds + PATIENCE_SECONDS)
        self._record.add("note", what="workload writes", count=report["operations"])

    def _measure_stores(self):
        self._store_bytes.append(self._cluster.bytes_in("store"))

    def _jobs(self):
        return self._cli("job", "list")["jobs"]

    def _repeat(self, task):
        while not self._stop.wait(1):
            task()
