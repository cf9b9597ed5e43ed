"""Makes a second cluster from the continuous backup again and again, breaks it meanwhile, and records what it holds."""

import concurrent.futures
import contextlib
import itertools
import random
import threading
import time
from collections.abc import Iterator

from harness import resp
from harness.faults.local import disks
from harness.faults.local.cluster import HEAL_SECONDS, Cluster
from harness.faults.local.injector import Injector
from harness.faults.record import CLIENT_PREFIXES, Writer
from harness.faults.recorder import keyspace
from harness.faults.recorder.continuous import Continuous
from harness.faults.recorder.jobs import PATIENCE_SECONDS, JobFailed, await_job
from harness.faults.recorder.restores import DURING_RESTORE, FENCED, NO_SUCH_KEYS, scan
from harness.waits import Failed, persist

NODES = 3
FAULTS = ["kill", "kill_all", "freeze"]
ISOLATED_FAULTS = ["cut", "power_cut", "power_cut_all"]
FAULTS_WHILE_FOLLOWING = 2
MOMENTS_PER_CLUSTER = 3
NANOSECONDS = 10**9
# The condition never holds, so an unanswered write cannot change what is compared later.
KNOCKS = [("GET", keyspace.HOT_REGISTERS[0]), ("SF.PUT", keyspace.NEVER_WRITTEN[0], "v", "IFVERSION", "1")]


class Recoveries:
    def __init__(self, cluster: Cluster, backup: Continuous, record: Writer):
        self._cluster = cluster
        self._cli = cluster.cli
        self._backup = backup
        self._record = record
        self._injector = Injector(cluster, record, old_program=None, drills=None)
        self._faults = FAULTS + (ISOLATED_FAULTS if cluster.nodes[0].host else [])
        self._tls = resp.tls_context(cluster.cli.certs)

    def run(self, stop: threading.Event) -> None:
        while not self._has_backup():
            if stop.wait(2):
                return
        for how in itertools.cycle(["promote", "at-once", "moment"]):
            if stop.is_set():
                return
            with self._empty_nodes():
                if how == "moment":
                    self._form_at_a_moment()
                else:
                    self._follow_and_promote(how)

    def _follow_and_promote(self, how: str) -> None:
        with self._knocking():
            job = self._form("--follow")
            for _ in range(FAULTS_WHILE_FOLLOWING):
                self._break()
                time.sleep(random.uniform(0, 5))
            reached = persist(lambda: self._reached(job), PATIENCE_SECONDS)
        at_least = reached if how == "at-once" else self._backup.periods()[-1][1]
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            breaking = pool.submit(self._break)
            persist(lambda: self._promote(job, how), PATIENCE_SECONDS)
            breaking.result()
        self._record_all(how, int(await_job(self._cli, job)["as_of"]), at_least)
        for _ in range(MOMENTS_PER_CLUSTER):
            self._roll_back(random.choice(CLIENT_PREFIXES), self._some_moment())

    def _form_at_a_moment(self) -> None:
        as_of = self._some_moment()
        with self._noting_refusal(as_of):
            job = self._form("--as-of", as_of)
            self._break()
            await_job(self._cli, job)
            self._record_all("moment", as_of, as_of)

    def _form(self, *options: object) -> int:
        job = self._insist("init", "--restore", self._backup.uri, *options, "--detach")["job"]
        self._insist("config", "set", "replication.factor", NODES)  # The source's would come back, and may be more.
        return job

    def _roll_back(self, prefix: str, as_of: int) -> None:
        with self._noting_refusal(as_of):
            try:
                self._cli("restore", self._backup.uri, "--prefix", prefix, "--as-of", as_of, "--replace",
                          "--cluster", self._backup.cluster_id(), timeout=PATIENCE_SECONDS)
                rows = self._rows(prefix)
            except Failed as refusal:
                if NO_SUCH_KEYS not in str(refusal):
                    raise
                rows = []
            self._record.add("recovered", how="moment", prefixes=[prefix], as_of=as_of, at_least=as_of, rows=rows)

    def _record_all(self, how: str, as_of: int, at_least: int) -> None:
        rows = [row for prefix in CLIENT_PREFIXES for row in self._rows(prefix)]
        self._record.add("recovered", how=how, prefixes=CLIENT_PREFIXES, as_of=as_of, at_least=at_least, rows=rows)
        for setting in ("export.rate", "restore.rate"):  # They came back with the data.
            self._insist("config", "set", setting, "unlimited")
        held = self._cli("fingerprint", timeout=PATIENCE_SECONDS)
        saved = self._cli.offline("fingerprint", self._backup.uri, "--as-of", as_of, "--expired-by", held["as_of"])
        if held["fingerprint"] != saved["fingerprint"]:
            raise Failed(f"after {how} at {as_of} the second cluster holds {held}, but the backups hold {saved}")
        self._try_to_intrude()
        # A declaration would stop the source. Taking one back gives the same answer, and leaves no claim.
        declared = self._insist("declare-successor", "--undo")
        if int(declared["as_of"]) != as_of:
            raise Failed(f"after {how} at {as_of} the second cluster would tell clients {declared}")

    def _try_to_intrude(self) -> None:
        """The source still owns the collection, so the second cluster must not write to it."""
        schedules, error = self._insist("schedule", "list")["schedules"], None
        try:
            self._cli("backup", "create", self._backup.uri, "--detach")
        except Failed as refusal:
            error = str(refusal)
        self._record.add("intrusion", paused=[schedule["paused"] for schedule in schedules], error=error)

    def _some_moment(self) -> int:
        """Half of them are in the last seconds, which only the newest rounds hold."""
        periods = self._backup.periods()
        first, last = periods[0][0], periods[-1][1]
        return random.randint(random.choice([first, max(first, last - 10 * NANOSECONDS)]), last)

    def _promote(self, job: int, how: str) -> None:
        if self._cli("job", "show", job)["state"] != "complete":
            self._cli("job", "promote", job, *(["--at-once"] if how == "at-once" else []))

    def _reached(self, job: int) -> int:
        shown = self._cli("job", "show", job)
        if shown["state"] != "running" or not int(shown["as_of"]):
            raise JobFailed(shown)
        return int(shown["as_of"])

    def _break(self) -> None:
        kind, nodes = random.choice(self._faults), self._cluster.nodes
        getattr(self._injector, kind)(nodes if kind.endswith("_all") else [random.choice(nodes)])
        persist(lambda: self._cluster.require_replicas(nodes), HEAL_SECONDS)
        self._record.add("note", what="faults of the second cluster")

    def _has_backup(self) -> bool:
        with contextlib.suppress(Failed):
            return bool(self._backup.periods())
        return False

    def _rows(self, prefix: str) -> list[tuple[str, str]]:
        return [(key, value) for key, value, _ in persist(lambda: scan(self._ask, prefix), HEAL_SECONDS)]

    def _ask(self, commands: list[tuple[str, ...]]) -> list:
        return resp.ask(random.choice(self._cluster.nodes).redis_address, self._tls, commands)

    def _insist(self, *words: object) -> dict:
        def attempt() -> dict:
            try:
                return self._cli(*words)
            except Failed as refusal:
                if DURING_RESTORE in str(refusal):
                    raise _Refused(refusal) from None
                raise

        return persist(attempt, HEAL_SECONDS)

    @contextlib.contextmanager
    def _noting_refusal(self, as_of: int) -> Iterator[None]:
        """The checker reports it among the other broken promises."""
        try:
            yield
        except (Failed, _Refused) as refusal:
            if DURING_RESTORE not in str(refusal):
                raise
            self._record.add("recovered", how="moment", as_of=as_of, error=str(refusal))

    @contextlib.contextmanager
    def _empty_nodes(self) -> Iterator[None]:
        """After a failure their disks stay as they are."""
        for node in self._cluster.nodes:
            node.start()
        yield
        for node in self._cluster.nodes:
            node.stop()
            disks.erase(node.folder)

    @contextlib.contextmanager
    def _knocking(self) -> Iterator[None]:
        """For the length of a `with` block, asks for what must be refused."""
        stop, served, refused = threading.Event(), [], []

        def knock() -> None:
            while not stop.wait(0.05):
                command = random.choice(KNOCKS)
                try:
                    served.append([command, self._ask([command])])
                except Failed as refusal:
                    refused.append(FENCED in str(refusal))

        knocker = threading.Thread(target=knock, daemon=True)
        knocker.start()
        try:
            yield
        finally:
            stop.set()
            knocker.join()
            self._record.add("closed", refused=sum(refused), served=served)


class _Refused(Exception):
    """Asking again would not help."""
