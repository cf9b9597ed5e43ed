"""The lost cluster's backups, the new cluster, its clients and the faults."""

import contextlib
import itertools
import random
import threading
import time
from pathlib import Path

from harness import resp
from harness.cluster import PORTS_PER_NODE
from harness.faults import frame
from harness.faults.online.judge import DELETE, INSERT, READ, READ_LEASE, TRANSFER, UNKNOWN, Record, Request
from harness.faults.site import NODES, Site, freeze, kill_and_start
from harness.waits import Failed, wait_until

CLIENTS = 6
OWN_KEYS = 2_000
LEASE_SECONDS = (20, 200)
# Slow enough that keys are still being asked for the first time when the last fault strikes.
THINK_SECONDS = 0.5
RATE = "256KiB"
FAULT_SECONDS = 5
PATIENCE_SECONDS = 300
BLOWS = ("kill a node", "kill the leader", "freeze a node", "kill all")


class Recovery(contextlib.ExitStack):
    def __init__(self, program: str, folder: Path, port: int, keys: int) -> None:
        super().__init__()
        self._record = Record()
        self._keys = keys
        self._collection = [folder / "collection", "--key-file", folder / "key"]
        self._site = Site(program, folder, port)
        self._cli, self._nodes = self._site.cli, self._site.nodes
        self._lost = Site(program, folder / "lost", port + NODES * PORTS_PER_NODE, count=1)
        numbers = random.sample(range(keys), OWN_KEYS)
        self._accounts, self._doomed, self._leases = ([self._key(n) + sign for n in numbers] for sign in "$#~")
        self._marks = itertools.count()
        self._job = 0

    def __enter__(self) -> "Recovery":
        self._back_up()
        with contextlib.ExitStack() as starting:
            for node in self._nodes:
                starting.enter_context(node)
            restore = ["init", "--restore", *self._collection, "--online"]
            self._cli(*restore, "--detach")
            self._cli.set("restore.rate", RATE)
            self._job = self._cli(*restore)["job"]
            self.push(starting.pop_all())
        return self

    def traffic(self) -> contextlib.AbstractContextManager[None]:
        stop = threading.Event()
        doomed = self._doomed[:]
        threads = [threading.Thread(target=self._use, args=(stop, doomed)) for _ in range(CLIENTS)]
        return frame.running(threads, stop)

    def take_over(self) -> None:
        schedule = self._cli("schedule", "create", *self._collection, "--full", "@yearly", "--continuous",
                             "--take-over")
        if "borrowed" not in schedule:
            raise Failed(f"no full was borrowed: {schedule}")
        self._site.await_backup(self._cli("put", "taken", "over")["ts"], PATIENCE_SECONDS)

    def strike(self) -> None:
        job = self._cli("job", "show", self._job)
        if job["state"] != "running":
            raise Failed(f"the load has ended before the faults: {job}")
        blow = random.choice(BLOWS)
        print(f"{blow}, at {job['progress']:.0%}", flush=True)
        with contextlib.suppress(Failed):
            self._cli("range", "split", *(self._key(random.randrange(self._keys)) for _ in range(3)))
        leader, any_node = self._site.leader(), random.choice(self._nodes)
        if blow == "freeze a node":
            freeze(any_node, FAULT_SECONDS)
        else:
            victims = {"kill a node": [any_node], "kill the leader": [leader], "kill all": self._nodes}[blow]
            kill_and_start(victims, FAULT_SECONDS)
        wait_until("every node", lambda: self._site.is_whole(and_available=True), PATIENCE_SECONDS)
        time.sleep(FAULT_SECONDS)

    def finish_loading(self) -> None:
        self._cli.set("restore.rate", "unlimited")
        self._cli("job", "wait", self._job)

    def finish(self) -> Record:
        record = self._record
        marks = [request.keys[0] for request in record.requests if request.kind == TRANSFER]
        record.stored = self._site.read(self._accounts + self._doomed + marks)
        live = self._cli("fingerprint")
        saved = self._site.saved_fingerprint(self._collection, live["as_of"], PATIENCE_SECONDS)
        record.fingerprints = {"live": live["fingerprint"], "saved": saved}
        record.warnings = self._cli("status")["warnings"]
        return record

    def _back_up(self) -> None:
        """A full, and an incremental with other balances."""
        cli, [node] = self._lost.cli, self._lost.nodes
        saved = self._record.saved
        cli.offline("backup", "new-key", self._collection[-1])
        with node:
            cli("init")
            cli("workload", "load", "--keys", self._keys, "--ranges", 8)
            saved |= dict.fromkeys(self._accounts + self._doomed, "1000")
            resp.ask(node.redis_address, None, [["SET", key, value] for key, value in saved.items()])
            cli("backup", "create", *self._collection)
            changed = {key: str(random.randrange(1000)) for key in self._accounts[::2]}
            saved |= changed
            resp.ask(node.redis_address, None, [["SET", key, value] for key, value in changed.items()])
            lifetimes = {key: random.randint(*LEASE_SECONDS) for key in self._leases}
            start = time.time()
            resp.ask(node.redis_address, None,
                     [["SET", key, "1", "EX", str(left)] for key, left in lifetimes.items()])
            self._record.deadlines = {key: (start + left, time.time() + left) for key, left in lifetimes.items()}
            cli("backup", "create", *self._collection, "--incremental")

    def _use(self, stop: threading.Event, doomed: list[str]) -> None:
        while not stop.wait(random.uniform(0, 2 * THINK_SECONDS)):
            with contextlib.suppress(OSError), contextlib.closing(
                    resp.Connection(random.choice(self._nodes).redis_address)) as connection:
                kind, keys, command = self._next(doomed)
                request = Request(kind, keys, time.time(), error=UNKNOWN)
                self._record.requests.append(request)
                connection.send([command])
                request.reply = connection.receive()
                request.ended = time.time()
                request.error = request.reply.split()[0] if isinstance(request.reply, resp.Error) else None

    def _next(self, doomed: list[str]) -> tuple[str, list[str], list[str]]:
        kind = random.choice([TRANSFER, TRANSFER, DELETE, INSERT, READ, READ_LEASE])
        if kind == TRANSFER:
            payer, payee = random.sample(self._accounts, 2)
            mark = f"{payer}/{next(self._marks)}"
            return kind, [mark, payer, payee], ["SF.TXN", "INCRBY", payer, "-1", "INCRBY", payee, "1", "PUT", mark, "x"]
        if kind == DELETE and len(doomed) > CLIENTS:
            key = doomed.pop()
            return kind, [key], ["DEL", key]
        if kind == READ_LEASE:
            key = random.choice(self._leases)
            return kind, [key], ["GET", key]
        key = self._key(random.randrange(self._keys))
        return (INSERT, [key], ["SET", key, "x", "NX"]) if kind == INSERT else (READ, [key], ["GET", key])

    @staticmethod
    def _key(number: int) -> str:
        """As `workload load` makes it."""
        return f"acct/{number:019d}"
