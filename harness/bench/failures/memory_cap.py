"""Runs every kind of job beside the largest legal requests, on nodes whose memory is capped. It needs root.

It fails if a node exits. It prints the most that each budget held, and what each kind of client was answered."""

import argparse
import collections
import contextlib
import itertools
import re
import shutil
import threading
import time
from collections.abc import Callable
from pathlib import Path

from harness import resp
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import Options
from harness.bench.common.probes import metrics_page
from harness.bench.common.report import MIB, note, show
from harness.waits import Failed

LARGE_KEYS = ["{large}a", "{large}b", "{large}c", "{large}d"]
LARGE_VALUE = "v" * (4 * MIB - 100)
GROUPS = "abc"
BACKUPS = 8
GAUGE = re.compile(r'^stillframe_memory_(held|limit)_bytes\{budget="(\w+)"\} (\S+)$', re.M)

Commands = list[tuple[str, ...]]


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(keys=800_000, base_port=7600, cores=None, heap="1g", memory="512MiB", memory_limit="2G")
    parser.option("--request-keys", 500_000, "keys in the largest requests")
    parser.option("--seconds", 90, "how long the mix runs")
    parser.set_defaults(nodes=3)
    return parser.parse()


class Mix:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options = options
        self.scratch = scratch
        self.nodes = Nodes(options, scratch, zoned=True)
        self.cluster = self.nodes.cli
        self.data = ["--keys", options.keys]
        self.stopping = threading.Event()
        self.outcomes: collections.Counter[str] = collections.Counter()
        self.peaks: dict[str, dict[str, int]] = collections.defaultdict(lambda: {"held": 0, "limit": 0})

    def form(self) -> None:
        self.nodes.form()
        self.cluster.set("export.rate", "unlimited")

    def prepare(self) -> None:
        """Leaves a backup of the workload's keys, and a cluster without them."""
        self.form()
        self.cluster("workload", "load", *self.data, "--ranges", 24)
        self.cluster("backup", "create", self.scratch / "source")
        self.nodes.start_all_empty()
        self.form()
        self.cluster("range", "split", *(f"{{{group}}}" for group in [*GROUPS, "large"]))
        self.cluster.set("history.retention", "10s")
        self.ask("preparing", 0, [("SET", key, LARGE_VALUE) for key in LARGE_KEYS])

    def run(self) -> None:
        threads = [threading.Thread(target=self.repeat, args=[work], daemon=True) for work in self.works()]
        for thread in threads:
            thread.start()
        try:
            time.sleep(self.options.seconds / 2)
            self.nodes.require_running()
            note("Rebuilding a node")
            self.nodes.replace_last()
            time.sleep(self.options.seconds / 2)
            self.nodes.require_running()
        finally:
            self.stopping.set()

    def works(self) -> list[Callable[[], None]]:
        works = [self.watch, self.restore_and_use]
        works += [lambda number=number: self.back_up(number) for number in range(BACKUPS)]
        for node, group in enumerate(GROUPS):
            keys = [f"{{{group}}}{number:05x}" for number in range(self.options.request_keys)]
            kinds: dict[str, tuple[int, Commands]] = {
                "MSET of many keys": (2, [("MSET", *itertools.chain.from_iterable((key, "1") for key in keys))]),
                "MGET of many keys": (1, [("MGET", *keys)]),
                "MGET of 16 MiB": (4, [("MGET", *LARGE_KEYS)]),
                "writes of 4 MiB": (4, [("SF.PUT", f"{{{group}}}x", LARGE_VALUE, "IFVERSION", "1")] * 4),
                "small SET": (1, [("SET", f"small{group}", "1")]),
            }
            for kind, (clients, commands) in kinds.items():
                works += [lambda asked=(kind, node, commands): self.ask(*asked)] * clients
            works.append(lambda node=node: self.leave_replies_unread(node))
        return works

    def repeat(self, work: Callable[[], None]) -> None:
        while not self.stopping.wait(0.5):
            with contextlib.suppress(OSError, Failed):
                work()

    def connect(self, node: int) -> contextlib.closing[resp.Connection]:
        return contextlib.closing(resp.Connection(self.nodes[node].redis_address))

    def ask(self, kind: str, node: int, commands: Commands) -> None:
        with self.connect(node) as connection:
            connection.send(commands)
            for _ in commands:
                reply = connection.receive()
                self.outcomes[f"{kind}: {reply.split()[0] if isinstance(reply, resp.Error) else 'answered'}"] += 1

    def leave_replies_unread(self, node: int) -> None:
        with contextlib.ExitStack() as connections:
            for _ in range(40):
                connections.enter_context(self.connect(node)).send([("MGET", *LARGE_KEYS)] * 8)
            self.stopping.wait(10)
        self.stopping.wait(10)

    def restore_and_use(self) -> None:
        if not self.outcomes["restore: complete"]:
            self.run_job("restore", self.scratch / "source", "--prefix", "acct/")
        self.cluster("workload", "run", *self.data, "--rate", 5000, "--duration", "10s")

    def back_up(self, number: int) -> None:
        collection = self.scratch / f"backup{number}"
        try:
            self.run_job("backup", "create", collection)
        finally:
            shutil.rmtree(collection, ignore_errors=True)

    def run_job(self, kind: str, *arguments: object) -> None:
        job = self.cluster(kind, *arguments, "--detach")
        while job.get("state", "running") == "running":
            if self.stopping.wait(5):
                raise Failed("the run is over")
            with contextlib.suppress(Failed):
                job = self.cluster("job", "show", job["job"])
        self.outcomes[f"{kind}: {job['state']}"] += 1

    def watch(self) -> None:
        for node in self.nodes:
            for figure, budget, value in GAUGE.findall(metrics_page(node.address)):
                self.peaks[budget][figure] = max(self.peaks[budget][figure], round(float(value) / MIB))


def run(options: argparse.Namespace, scratch: Path) -> None:
    mix = Mix(options, scratch)
    with mix.nodes:
        mix.prepare()
        mix.run()
    show(options, {"outcomes": dict(sorted(mix.outcomes.items())), "budgets_mib": mix.peaks})
