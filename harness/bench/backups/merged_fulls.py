"""Measures what a merged full costs: the machine that merges it, and the cluster that serves meanwhile.

merge    Loads a cluster, and takes a full and some incrementals of overwritten keys. Stops the cluster, and times
         `backup merge`. Each result must have the cluster's fingerprint.
serving  Runs the payments mix in turns: with no backup, with continuous backup alone, and with a full every 20 s that a
         worker merges, that the nodes merge, or that they export. It reports the nodes' CPU and the writes' p99.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness.bench.common.load import bytes_of, data_of, write_p99s
from harness.bench.common.options import Options
from harness.bench.common.probes import cpu_seconds
from harness.bench.common.product import (NEVER, STILLFRAME, await_no_jobs, cluster_at, first_schedule, local_cluster,
                                          pids_of)
from harness.bench.common.report import GB, Figures, note, show
from harness.cluster import LocalCluster
from harness.command_line import CommandLine, pinned
from harness.waits import Failed, wait_until

OFTEN = "*/20 * * * * *"
PAYMENTS = ["--payments", "--warm-up", "3s"]
OVERWRITES = ["--mix", "put=1", "--warm-up", "0s"]
SCHEDULES = {
    "none": None,
    "rounds": ["--full", NEVER],
    "worker": ["--full", OFTEN, "--merge"],
    "nodes": ["--full", OFTEN, "--merge"],
    "exported": ["--full", OFTEN],
}


def parse(parser: Options) -> argparse.Namespace:
    parser.selection("--steps", ["merge", "serving"])
    parser.selection("--turns", list(SCHEDULES))
    parser.usual(keys=2_000_000, value_bytes=256, rate=30_000, warm_up=90, nodes=3, base_port=7600, cores=None,
                 client_cores=None, heap="1g", memory="1GiB")
    parser.option("--incrementals", 24, "how many to merge with the full")
    parser.option("--collection", None, "for 'merge': where to keep the collection, or to find that of an earlier run")
    parser.option("--key-file", None, "encrypt the collections with this key")
    parser.option("--repeats", 3, "how often to merge, and to take each turn")
    parser.option("--seconds", 20, "the length of a turn")
    parser.option("--merge-cores", None, "pin `backup merge` and the worker, such as 12-19")
    return parser.parse()


class Benchmark:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options = options
        self.scratch = scratch
        self.data = data_of(options)
        self.key = ["--key-file", options.key_file] if options.key_file else []

    def merges(self) -> list[Figures]:
        collection = Path(self.options.collection or self.scratch / "backups").absolute()
        noted = collection.with_name(collection.name + ".fingerprint")
        if not noted.exists():
            noted.write_text(self.fill(collection))
        return [self.merge(collection, noted.read_text()) for _ in range(self.options.repeats)]

    def fill(self, collection: Path) -> str:
        """The incrementals overwrite a tenth of the keys, as a day of payments does. Returns the fingerprint."""
        writes = self.options.keys // 10 // self.options.incrementals
        seconds = 1 + writes // self.options.rate
        with self.loaded_cluster() as cluster:
            cli = cluster.cli
            cli.set("export.rate", "unlimited")
            last = cli("backup", "create", collection, *self.key)
            for _ in range(self.options.incrementals):
                self.traffic(cli, OVERWRITES, writes // seconds, seconds)
                last = cli("backup", "create", collection, *self.key, "--incremental")
            return cli("fingerprint", "--as-of", last["as_of"])["fingerprint"]

    def merge(self, collection: Path, fingerprint: str) -> Figures:
        command = pinned(self.options.merge_cores, STILLFRAME, "backup", "merge", collection, *self.key, "--json")
        start = time.monotonic()
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            answer = process.stdout.read()
            _, status, usage = os.wait4(process.pid, 0)
        seconds = time.monotonic() - start
        offline = cluster_at().offline
        if status != 0 or offline("fingerprint", collection, *self.key)["fingerprint"] != fingerprint:
            raise Failed(f"the merge failed, or differs from the cluster: {answer.decode()}")
        offline("backup", "delete", collection, *self.key, "--id", json.loads(answer)["id"])
        gigabytes = bytes_of(self.options) / GB
        return {"GB": round(gigabytes, 1), "seconds": round(seconds, 1),
                "CPU-seconds a GB": round((usage.ru_utime + usage.ru_stime) / gigabytes, 2),
                "peak MiB": usage.ru_maxrss >> 10}

    def turns(self) -> list[Figures]:
        with self.loaded_cluster() as cluster:
            self.traffic(cluster.cli, PAYMENTS, self.options.rate, self.options.warm_up)
            return [self.turn(cluster, name) for repeat in range(self.options.repeats)
                    for name in self.options.turns[::-1 if repeat % 2 else 1]]

    def turn(self, cluster: LocalCluster, name: str) -> Figures:
        def used() -> float:
            return cpu_seconds(*pids_of(cluster)) / len(cluster.nodes)

        collection = self.scratch / "scheduled"
        with self.scheduled(cluster.cli, collection, name) if SCHEDULES[name] else contextlib.nullcontext():
            fulls, before, start = self.fulls_in(collection), used(), time.monotonic()
            report = self.traffic(cluster.cli, PAYMENTS, self.options.rate, self.options.seconds)
            cores = (used() - before) / (time.monotonic() - start)
            row = {"turn": name, "fulls": self.fulls_in(collection) - fulls, "cores a node": round(cores, 3),
                   "write p99, ms": statistics.median(write_p99s(report["windows"])),
                   "in the worst window": report["worst_window_write_p99_ms"], "errors": report["errors"]}
        note(json.dumps(row))
        return row

    @contextlib.contextmanager
    def scheduled(self, cli: CommandLine, collection: Path, name: str) -> Iterator[None]:
        schedule = cli("schedule", "create", collection, *self.key, "--continuous", *SCHEDULES[name])
        with contextlib.ExitStack() as stack:
            if "worker" in name:
                stack.enter_context(cli.on(self.options.merge_cores).started("backup", "worker", collection, *self.key))
                wait_until("the worker", lambda: first_schedule(cli)["merge"]["workers"])
            wait_until("the first full", lambda: int(first_schedule(cli)["last_success"] or 0))
            yield
            cli("schedule", "drop", schedule["schedule"])
        await_no_jobs(cli)
        shutil.rmtree(collection, ignore_errors=True)

    def fulls_in(self, collection: Path) -> int:
        backups = cluster_at().offline("backup", "list", collection)["backups"] if (collection / "log").exists() else []
        return sum(backup["kind"] == "full" for backup in backups)

    @contextlib.contextmanager
    def loaded_cluster(self) -> Iterator[LocalCluster]:
        with local_cluster(self.options, self.scratch / "cluster") as cluster:
            note(f"Loading {self.options.keys:,} keys")
            cluster.cli("workload", "load", *self.data, "--ranges", 48)
            yield cluster

    def traffic(self, cli: CommandLine, mix: list[str], rate: int, seconds: int) -> Figures:
        return cli.on(self.options.client_cores)("workload", "run", *self.data, *mix, "--rate", rate,
                                                 "--duration", f"{seconds}s")


def run(options: argparse.Namespace, scratch: Path) -> None:
    benchmark = Benchmark(options, scratch)
    show(options, {step: {"merge": benchmark.merges, "serving": benchmark.turns}[step]() for step in options.steps})
