"""Shows whether throughput, latency, memory and disk level off while GC, compaction and backups go on.

Starts three nodes, loads them, and runs traffic with a short retention and a full backup now and then. With --kill-at,
it kills a node and has its replicas rebuilt on a spare, which takes over its cores. A wrong answer gives exit status 1.

OUT gets the traffic's report (run.json), each node's memory and disk every five seconds (nodes.jsonl), the times of
backups and of the kill (steps.jsonl), and a plot (latency.svg).
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.bench.common.load import answers_per_second, data_of, lasting, start_of, write_p99s
from harness.bench.common.options import Options
from harness.bench.common.probes import drop_stores_from_page_cache
from harness.bench.common.product import STILLFRAME, local_cluster
from harness.bench.common.report import MIB, Figures, note, show
from harness.bench.common.timing import STEP_SECONDS_MAX
from harness.bench.scale import plot
from harness.cluster import LocalCluster, Node
from harness.waits import wait_until

SAMPLE_SECONDS = 5
DEAD_AFTER_SECONDS = 15
REBUILD_SECONDS_MAX = 1800
PERIODS_SHOWN = 10


def parse(parser: Options) -> argparse.Namespace:
    parser.add_argument("out", type=Path, metavar="OUT", help="a directory for the results")
    parser.option("--minutes", 30, "how long to measure", type=float)
    parser.option("--rate", 150_000, "operations a second, open loop; 0 for as many as the nodes serve")
    parser.option("--distribution", "zipfian", "how keys are chosen")
    parser.usual(keys=2_000_000, value_bytes=256, ranges=48, warm_up=15, heap="4g", memory="3GiB")
    parser.option("--retention", "60s", "history.retention")
    parser.option("--backup-every", 4, "minutes from one backup's start to the next; 0 for none", type=float)
    parser.option("--kill-at", None, "kill a node after this many minutes", type=float)
    parser.add_argument("--cold", action="store_true", help="drop the stores from the page cache at every sample")
    return parser.parse_placed()


def memory_of(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def files_under(directory):
    return [Path(folder, name) for folder, _, names in os.walk(directory) for name in names]


def disk_of(directory):
    total = 0
    for file in files_under(directory):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_blocks * 512
    return total


class LongRun:
    def __init__(self, options, scratch, local):
        self.options, self.scratch, self.nodes = options, scratch, local.nodes
        self.command = local.cli.on(options.client_cores)
        self.data = data_of(options)
        self.steps, self.samples = [], []

    def prepare(self):
        self.command("config", "set", "history.retention", self.options.retention)
        self.command("config", "set", "replication.dead-after", f"{DEAD_AFTER_SECONDS}s")
        note(f"Loading {self.options.keys:,} keys")
        self.command("workload", "load", *self.data, "--ranges", self.options.ranges)

    def run(self):
        options = self.options
        note(f"Running for {options.minutes:g} minutes")
        arguments = ["--rate", options.rate, "--distribution", options.distribution, *self.data]
        arguments += lasting(options.warm_up, round(options.minutes * 60))
        # The traffic ends first on the way out, and everything beside it ends with it.
        with ThreadPoolExecutor() as threads:
            with self.command.started("workload", "run", *arguments) as self.traffic:
                self.start = time.time() + options.warm_up
                beside = [threads.submit(task) for task in (self.sample, self.back_up, self.replace_node)]
                report = self.traffic.answer(options.minutes * 60 + STEP_SECONDS_MAX)
            for task in beside:
                task.result()
        self.steps.append({"step": "whole run", "start": self.start, "end": time.time()})
        return report

    def lasts_until(self, moment):
        """Waits, and says whether the traffic still runs."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.traffic.process.wait(max(0, moment - time.time()))
        return self.traffic.process.poll() is None

    @contextlib.contextmanager
    def step(self, name):
        start = time.time()
        yield
        self.steps.append({"step": name, "start": start, "end": time.time()})
        note(f"{name}: {time.time() - start:.0f} s")

    def sample(self):
        while self.lasts_until(time.time() + SAMPLE_SECONDS):
            for node in self.nodes:
                if self.options.cold:
                    drop_stores_from_page_cache(Path(node["dir"]))
                with contextlib.suppress(OSError):  # It has just been killed.
                    used = {"resident_bytes": memory_of(node["pid"]), "disk_bytes": disk_of(node["dir"])}
                    self.samples.append({"time": round(time.time(), 1), "node": node["addr"], **used})

    def back_up(self):
        period = self.options.backup_every * 60
        due = self.start + period / 2
        while period and self.lasts_until(due):
            with self.step("backup"):
                self.command("backup", "create", self.scratch / "backups")
            shutil.rmtree(self.scratch / "backups")
            due += period

    def replace_node(self):
        if self.options.kill_at is None or not self.lasts_until(self.start + self.options.kill_at * 60):
            return
        with self.step("a node dies"):
            LocalCluster.kill(self.nodes[-1])
            self.nodes = self.nodes[:-1]
            time.sleep(DEAD_AFTER_SECONDS - SAMPLE_SECONDS)
        with self.spare() as address:
            with self.step("rebuild"):
                wait_until("the rebuild ends", lambda: self.is_rebuilt_on(address), REBUILD_SECONDS_MAX)
            self.lasts_until(self.start + self.options.minutes * 60 + STEP_SECONDS_MAX)

    @contextlib.contextmanager
    def spare(self):
        address, directory = f"127.0.0.1:{self.options.base_port + 30}", self.scratch / "spare"
        settings = ["--join", ",".join(self.command.addresses), "--memory", self.options.memory]
        with Node(STILLFRAME, directory, address, settings, cores=self.options.cores.split("/")[-1],
                  environment={"STILLFRAME_HEAP": self.options.heap}) as node:
            self.nodes = [*self.nodes, {"addr": address, "pid": node.process.pid, "dir": directory}]
            yield address

    def is_rebuilt_on(self, address):
        status = self.command("status")
        replicas = sum(node["replicas"] for node in status["nodes"] if node["addr"] == address)
        return replicas >= status["ranges"] and status["under_replicated_ranges"] == 0


def periods_of(windows, samples):
    """The run's figures in equal parts. Memory and disk are the highest of any node."""
    size = -(-len(windows) // PERIODS_SHOWN)
    for first in range(0, len(windows), size):
        part = windows[first:first + size]
        start, seconds = start_of(part[0]), sum(window["millis"] for window in part) / 1000
        used = [sample for sample in samples if start - SAMPLE_SECONDS <= sample["time"] <= start + seconds]
        p99s = write_p99s(part)
        yield {
            "minute": round((start - start_of(windows[0])) / 60, 1),
            "ops_per_second": answers_per_second(part),
            "median_write_p99_ms": round(statistics.median(p99s), 1),
            "worst_write_p99_ms": round(max(p99s), 1),
            "resident_mib": max(sample["resident_bytes"] for sample in used) // MIB,
            "disk_mib": max(sample["disk_bytes"] for sample in used) // MIB,
        }


def save(out: Path, report: Figures, long_run: LongRun) -> None:
    (out / "run.json").write_text(json.dumps(report))
    for name, lines in (("steps.jsonl", long_run.steps), ("nodes.jsonl", long_run.samples)):
        (out / name).write_text("".join(json.dumps(line) + "\n" for line in lines))


def run(options: argparse.Namespace, scratch: Path) -> None:
    options.out.mkdir(parents=True, exist_ok=True)
    with local_cluster(options, scratch / "cluster") as local:
        long_run = LongRun(options, scratch, local)
        long_run.prepare()
        report = long_run.run()
    save(options.out, report, long_run)
    steps = plot.draw(report["windows"], long_run.steps, options.out / "latency.svg", limit_ms=50)
    totals = {name: report[name] for name in ("operations", "errors", "unsent", "longest_stall_ms")}
    show(options, {"steps": steps, "periods": list(periods_of(report["windows"], long_run.samples)), **totals})
