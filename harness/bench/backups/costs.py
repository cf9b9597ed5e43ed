"""Measures the processor time that moving a GB of keys and values costs a three-node cluster.

Loads the cluster and lets its data expire. Then takes full backups with nothing in the page cache, rebuilds one node
from an empty disk, and restores into a new cluster. Each step counts all three nodes until they are idle again, so the
compactions that it leaves behind are included, and what idle nodes use is not.
The rebuilt node and the restore must have the source's fingerprint.
"""

import argparse
import collections
import contextlib
import json
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.bench.common.load import LARKSPUR_RATE, UNIFORM, bytes_of, data_of, traffic_until_stopped, worst_of
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import Options
from harness.bench.common.probes import cpu_seconds, drop_stores_from_page_cache, io_counts
from harness.bench.common.product import keep_compiler_threads, require_fingerprint
from harness.bench.common.report import GB, note, show_each
from harness.bench.common.timing import STEP_SECONDS_MAX, seconds_of
from harness.command_line import CommandLine
from harness.waits import Failed

# Idle nodes log the GC threshold, and Linux counts that as up to 1 MiB a second in all.
IDLE_BYTES_MAX = 6 << 20
IDLE_PERIOD_SECONDS = 3
THREADS_SHOWN = 9
COMPILERS = ("C1 CompilerThre", "C2 CompilerThre")
# About what a node scans beside traffic.
PACED_RATE = "40MiB"
OVERWRITES = ["--mix", "put=1", *UNIFORM, "--rate", 100_000, "--warm-up", "0s"]
START_SECONDS = 5
POLL_SECONDS = 0.5
WARM_UP_SECONDS = 20

Usage = collections.Counter[str]


def parse(parser: Options) -> argparse.Namespace:
    parser.selection("--steps", ["backup", "paced-backup", "rebuild", "rebuild-under-load", "restore"])
    parser.usual(keys=7_000_000, value_bytes=256, ranges=8, base_port=7600, cores=None, client_cores=None, heap="1g",
                 memory="1GiB", memory_limit="2G")
    parser.option("--overwrite-seconds", 0, "how long to overwrite keys before the steps")
    parser.option("--rate", LARKSPUR_RATE, "operations a second of the payments mix, for rebuild-under-load")
    parser.option("--repeats", 2, "how often to take each step; the first includes compiling its code")
    parser.option("--backups", 1, "backups in a row that count as one larger one, for 'backup'")
    parser.option("--uri", None, "where to back up, with {} for a new name each time (default: a scratch folder)")
    parser.set_defaults(nodes=3)
    return parser.parse()


def usage_of(nodes: Nodes) -> Usage:
    """The processes' time and disk traffic so far, and each thread's time."""
    usage = io_counts(*nodes.pids())
    usage["cpu"] = cpu_seconds(*nodes.pids())
    for pid in nodes.pids():
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name = (task / "comm").read_text().strip()
                usage[f"thread {task.name} {name}"] = cpu_seconds(f"{pid}/task/{task.name}")
    return usage


def await_idle(nodes: Nodes) -> Usage:
    """Waits until the nodes have stopped writing, and gives what they then use in a second."""
    for _ in range(STEP_SECONDS_MAX // IDLE_PERIOD_SECONDS):
        before = usage_of(nodes)
        time.sleep(IDLE_PERIOD_SECONDS)
        used = usage_of(nodes) - before
        if used["write_bytes"] < IDLE_BYTES_MAX:
            return collections.Counter({name: amount / IDLE_PERIOD_SECONDS for name, amount in used.items()})
    raise Failed(f"the nodes still write after {STEP_SECONDS_MAX} s")


class Benchmark:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options = options
        self.nodes = Nodes(options, scratch / "nodes", zoned=True)
        self.folder = scratch / "backups"
        self.collection = str(self.folder)
        self.gigabytes = bytes_of(options) / GB
        self.data = data_of(options)
        self.results: list[dict[str, Any]] = []

    def run(self) -> None:
        options = self.options
        with self.started() as call:
            self.load(call)
            expected = call("fingerprint")["fingerprint"]
            for _ in range(options.repeats if "backup" in options.steps else 1):
                self.back_up(call, "backup", options.backups)
            if "paced-backup" in options.steps:
                call.set("export.rate", PACED_RATE)
                self.back_up(call, "paced-backup", 1)
                call.set("export.rate", "unlimited")
            for _ in range(options.repeats if "rebuild" in options.steps else 0):
                self.rebuild("rebuild after a load")
                require_fingerprint(call, expected)
            if "rebuild-under-load" in options.steps:
                self.rebuild_under_load(call)
        for _ in range(options.repeats if "restore" in options.steps else 0):
            with self.started() as call:
                with self.measured("restore"):
                    call("restore", self.collection)
                if "rebuild" in options.steps:
                    self.rebuild("rebuild after a restore")
                require_fingerprint(call, expected)

    @contextlib.contextmanager
    def started(self) -> Iterator[CommandLine]:
        with self.nodes:
            self.nodes.form()
            yield self.nodes.cli

    def load(self, call: CommandLine) -> None:
        options = self.options
        note(f"Loading {self.gigabytes:.1f} GB")
        call.set("export.rate", "unlimited")
        call("workload", "load", *self.data, "--ranges", options.ranges)
        call.set("history.retention", "2s")
        time.sleep(5)
        await_idle(self.nodes)
        call.set("history.retention", "4h")
        if options.overwrite_seconds:
            call("workload", "run", *self.data, *OVERWRITES, "--duration", f"{options.overwrite_seconds}s")

    def back_up(self, call: CommandLine, step: str, count: int) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
        if self.options.uri:
            self.collection = self.options.uri.format(time.time_ns())
        with self.measured(step, count):
            for _ in range(count):
                call("backup", "create", self.collection)
                drop_stores_from_page_cache(self.nodes.folder)

    def rebuild(self, name: str) -> None:
        self.nodes.begin_rebuild()
        with self.measured(name):
            self.nodes.finish_rebuild(POLL_SECONDS)

    def rebuild_under_load(self, call: CommandLine) -> None:
        self.nodes.begin_rebuild()
        shape = ["--payments", *self.data, "--rate", self.options.rate]
        generator = call.on(self.options.client_cores)
        generator("workload", "run", *shape, "--duration", f"{WARM_UP_SECONDS}s")
        with traffic_until_stopped(generator, *shape) as traffic:
            time.sleep(START_SECONDS)
            speed = round(1000 * self.gigabytes / seconds_of(self.nodes.finish_rebuild, POLL_SECONDS))
            self.results.append({"step": "rebuild-under-load", "mb_per_second": speed, **worst_of(traffic.report())})
        note(json.dumps(self.results[-1]))

    @contextlib.contextmanager
    def measured(self, step: str, times: int = 1) -> Iterator[None]:
        nodes, gigabytes = self.nodes, times * self.gigabytes
        await_idle(nodes)
        drop_stores_from_page_cache(nodes.folder)
        before, start = usage_of(nodes), time.monotonic()
        yield
        seconds = time.monotonic() - start
        await_idle(nodes)
        used = usage_of(nodes) - before
        elapsed = time.monotonic() - start
        idle = await_idle(nodes)
        used["cpu"] -= idle["cpu"] * elapsed
        threads: Usage = collections.Counter()
        for name in filter(lambda name: name.startswith("thread "), used):
            threads[re.sub(r"[-#\d]+$", "", name.split(" ", 2)[2])] += used[name]
        self.results.append({
            "step": step,
            "cpu_seconds_per_gb": round(used["cpu"] / gigabytes, 2),
            "of_which_compilers": round(sum(threads[name] for name in COMPILERS) / gigabytes, 2),
            "mb_per_second": round(1000 * gigabytes / seconds),
            "disk_gb_read_per_gb": round(used["read_bytes"] / GB / gigabytes, 2),
            "disk_gb_written_per_gb": round(used["write_bytes"] / GB / gigabytes, 2),
            "read_calls_per_gb": round(used["syscr"] / gigabytes),
            "threads": {name: round(cpu / gigabytes, 2) for name, cpu in threads.most_common(THREADS_SHOWN)},
        })
        note(json.dumps(self.results[-1]))


def run(options: argparse.Namespace, scratch: Path) -> None:
    keep_compiler_threads()
    benchmark = Benchmark(options, scratch)
    benchmark.run()
    show_each(options, benchmark.results)
