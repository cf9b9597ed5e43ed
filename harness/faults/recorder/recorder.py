"""One run of the recorder: prepare, keep the cluster busy for a time, then settle every open question."""

import collections
import inspect
import itertools
import random
import threading
import time
import traceback
from collections.abc import Callable

from harness.faults.record import CLIENT_PREFIXES, RESTORED_PREFIX
from harness.faults.recorder import java, keyspace, monitor
from harness.faults.recorder.background import Background
from harness.faults.recorder.backups import Backups, collection
from harness.faults.recorder.bank import open_bank
from harness.faults.recorder.clients import Client
from harness.faults.recorder.jobs import PATIENCE_SECONDS, JobFailed
from harness.faults.recorder.probes import Probes
from harness.faults.recorder.reshaper import Reshaper
from harness.faults.recorder.restores import Restores
from harness.faults.recorder.session import Session
from harness.faults.recorder.settings import Settings
from harness.faults.recorder.standby import Standby
from harness.resp import Error, redis_address, tls_context
from harness.waits import Failed, persist

# Every task has far shorter limits of its own.
STOPPING_SECONDS = 3600
# A page that differs is looked into at once, and `status` then warns of it.
INQUEST_SECONDS = 3
BUSY_CLIENTS_PER_NODE = 4
IDLE_CLIENTS_PER_NODE = 6


def add_options(parser):
    parser.add_argument("--seconds", type=int, default=120, help="how long clients run")
    parser.add_argument("--rate", type=int, default=600, help="recorded actions a second, at most")
    parser.add_argument("--background-keys", type=int, default=20_000, help="keys of `stillframe workload`")
    parser.add_argument("--background-ranges", type=int, default=6, help="its ranges: many, for a long export queue")
    parser.add_argument("--background-rate", type=int, default=2000, help="its operations a second; 0 for none")
    parser.add_argument("--background-mix", default="get=78,put=22", help="its kinds of operation")
    parser.add_argument("--export-rate", default="1MiB", help="slow enough that faults strike during backups")
    parser.add_argument("--retention", type=int, default=60, help="seconds: few, so that GC runs; more than an outage")
    parser.add_argument("--restores", type=int, default=3, help="random moments to restore at the end")
    parser.add_argument("--standby", type=int, metavar="PORT", help="run a standby here too, on 30 ports from this")
    parser.add_argument("--timed", action="store_true", help="judge times too: nodes and clients have their own cores")


class Recorder:
    def __init__(self, cli, backup_uri, record, options):
        self._cli = cli
        self._record = record
        self._options = options
        self._nodes = [redis_address(address) for address in cli.addresses]
        self._tls = tls_context(cli.certs)
        self._stop = threading.Event()
        self._java_connected = threading.Event()
        self._timestamps = collections.deque(maxlen=20_000)
        self._settings = Settings(cli, record)
        self._refused_uri = collection(backup_uri, "refused")
        self._background = Background(cli, options, record)
        # The chain is one full backup and incrementals, so that it holds every version of the run.
        self._chain = Backups(cli, collection(backup_uri, "chain"), record)
        self._fulls = Backups(cli, collection(backup_uri, "fulls"), record)
        self._beside = Backups(cli, collection(backup_uri, "beside"), record)
        self._restores = Restores(cli, self._nodes, self._tls, self._chain.uri, record)
        self._standby = options.standby and Standby(cli.program, options.dir / "standby", options.standby, record)

    def run(self, inject_faults=None, restart_cluster=lambda: None, other_tasks=()):
        """`inject_faults(stop)` runs beside the clients, and leaves the cluster whole.

        `restart_cluster()` runs near the end, and must change no data.
        Each of `other_tasks` is called with `stop` too.
        """
        try:
            self._run(inject_faults, restart_cluster, other_tasks)
        finally:
            if self._standby:
                self._guard(self._standby.stop)

    def _run(self, inject_faults, restart_cluster, other_tasks):
        first_as_of = self._prepare()
        print("Clients are running.", flush=True)
        settled = threading.Event()
        monitors = [self._start(monitor.watch_jobs, self._cli, self._record, settled)]
        monitors += [self._start(monitor.scrape, node, self._tls, self._record, settled)
                     for node in self._cli.addresses]
        threads = [self._start(*task) for task in self._tasks(first_as_of)]
        if self._options.background_rate:
            self._guard(self._background.await_start)
        self._java_connected.wait(PATIENCE_SECONDS)  # It cannot start during an outage.
        if inject_faults:
            threads.append(self._start(inject_faults, self._stop))
        threads += [self._start(task, self._stop) for task in other_tasks]
        self._stop.wait(self._options.seconds)
        self._stop.set()
        print("Clients are stopping.", flush=True)
        # Until the others have stopped the chain must go on, or GC would overtake it.
        deadline = time.monotonic() + STOPPING_SECONDS
        for thread in threads:
            while thread.is_alive():
                if time.monotonic() > deadline:
                    raise Failed(f"{thread.name} has not ended, {STOPPING_SECONDS} s after the run")
                thread.join(15)
                if thread.is_alive():
                    print(f"Waiting for {thread.name}.", flush=True)
                    self._guard(self._chain.take, "incremental")
        print("The last backups and restores are running.", flush=True)
        self._guard(self._settle, first_as_of)
        self._guard(self._compare_after_restart, restart_cluster)
        self._guard(self._require_equal_replicas)
        settled.set()
        for thread in monitors:
            thread.join(PATIENCE_SECONDS)

    def _prepare(self):
        self._record.add("clock", wall_offset=time.time() - time.monotonic())
        if self._options.timed:
            self._record.add("timed")
        if self._options.background_rate:
            self._background.load()
        self._cli("range", "split", *keyspace.BOUNDARIES[::2])
        self._cli("config", "set", "history.retention", f"{self._options.retention}s")
        self._record.add("retention", seconds=self._options.retention)
        self._settings.set("export.page-size", "16KiB")
        self._settings.set("export.slots", "2")
        self._settings.set("replication.dead-after", self._settings.get("replication.dead-after"))
        self._cli("config", "set", "replication.check-rate", "2MiB")
        self._timestamps += self._insist([("SF.PUT", key, keyspace.unique().zfill(200)) for key in keyspace.RESTORED])
        self._insist([("SF.PUT", group + keyspace.GROUP_WORD, "word") for group in keyspace.GROUPS])
        open_bank(self._insist, self._record)
        as_of = self._chain.take("full")
        if self._standby:
            self._standby.follow(self._chain.uri)
        self._settings.set("export.rate", self._options.export_rate)
        self._cli("config", "set", "restore.rate", "2KiB")  # So that even a short run has one cancel that is in time.
        self._restores.restore(RESTORED_PREFIX, as_of, cancel_after_seconds=0)
        self._cli("config", "set", "restore.rate", "12KiB")  # So that faults meet half-loaded spans.
        return as_of

    def _tasks(self, first_as_of):
        stop = self._stop
        pause_seconds = len(self._nodes) * BUSY_CLIENTS_PER_NODE / self._options.rate
        for node in self._nodes:
            for _ in range(BUSY_CLIENTS_PER_NODE):
                yield self._client(node).run_busy, stop, pause_seconds
            for _ in range(IDLE_CLIENTS_PER_NODE):
                yield self._client(node).run_idle, stop
        yield self._repeat, 2, self._chain.take, "incremental"
        yield self._repeat, 2, self._fulls.take_any_full
        yield self._repeat, 6, self._restores.restore_or_cancel, RESTORED_PREFIX, first_as_of, self._beside
        yield self._repeat, 0.7, Reshaper(self._cli, self._record).reshape
        yield self._repeat, 1, Probes(self._cli, self._options.dir, self._refused_uri, first_as_of, self._record).probe
        if self._standby:
            yield self._repeat, 15, self._standby.crash
        yield java.stream, self._cli, self._record, stop, self._java_connected
        if self._options.background_rate:
            yield self._background.run, stop

    def _settle(self, first_as_of):
        for setting in ("export.rate", "restore.rate"):
            self._settings.set(setting, "unlimited")
        self._insist([("SF.SCAN", prefix, keyspace.prefix_end(prefix), "LIMIT", "5000") for prefix in CLIENT_PREFIXES])
        last_as_of = self._chain.take("incremental")
        self._guard(self._chain.compare_with_cluster, last_as_of)
        if self._standby:
            self._guard(self._standby.promote, last_as_of)
        self._fulls.take("full")
        self._chain.verify()
        self._fulls.verify()
        if self._options.background_rate:
            self._guard(self._background.check, self._fulls.uri)
        self._restores.restore_restores(RESTORED_PREFIX, first_as_of, self._chain.moments, self._options.restores)
        self._restores.restore(CLIENT_PREFIXES[0], last_as_of)
        for prefix in itertools.islice(itertools.cycle(CLIENT_PREFIXES[::-1]), self._options.restores):
            self._restores.restore_some_moment(prefix, first_as_of, last_as_of)

    def _compare_after_restart(self, restart_cluster: Callable[[], None]) -> None:
        """A second replica confirms each page of a fingerprint, so these two read all three of a range."""
        before = self._fingerprint()
        restart_cluster()
        for source in ("leaders", "followers"):
            persist(lambda: self._cli("config", "set", "export.from", source), PATIENCE_SECONDS)
            if (after := self._fingerprint()) != before:
                raise Failed(f"the fingerprint was {before}, and after a restart the {source}' is {after}")
        time.sleep(INQUEST_SECONDS)

    def _fingerprint(self) -> str:
        return self._cli("fingerprint", timeout=PATIENCE_SECONDS)["fingerprint"]

    def _require_equal_replicas(self):
        """A follower that lost a write may never be read, and the cluster's own comparison would quietly mend it."""
        for warning in persist(lambda: self._cli("status"), PATIENCE_SECONDS)["warnings"]:
            if "differed" in warning:
                raise Failed(warning)

    def _client(self, node):
        return Client(Session(node, self._tls, self._record), self._timestamps)

    def _insist(self, commands):
        sessions = [Session(node, self._tls, self._record) for node in self._nodes]
        session = next(filter(Session.connect, sessions), sessions[0])  # A destroyed node may never have come back.
        replies = session.pipeline(commands)
        for reply in replies:
            if isinstance(reply, Error):
                raise Failed(f"a cluster without faults answered {reply}")
        return replies

    def _start(self, task, *arguments):
        thread = threading.Thread(target=self._guard, args=(task, *arguments), name=_name(task, *arguments),
                                  daemon=True)
        thread.start()
        return thread

    def _repeat(self, mean_pause_seconds, task, *arguments):
        while not self._stop.wait(random.uniform(0, 2 * mean_pause_seconds)):
            self._guard(task, *arguments)

    def _guard(self, task, *arguments):
        """A task that fails spoils the run, but the others go on, to find what else is wrong."""
        try:
            task(*arguments)
        except Exception as failure:
            detail = str(failure) if isinstance(failure, Failed) else traceback.format_exc()
            print(f"{task.__qualname__} failed: {detail}", flush=True)
            job = failure.job if isinstance(failure, JobFailed) else None
            self._record.add("failure", time=time.monotonic(), what=task.__qualname__, detail=detail, job=job)


def _name(*task):
    return " ".join(part.__qualname__ for part in task if inspect.isroutine(part))
