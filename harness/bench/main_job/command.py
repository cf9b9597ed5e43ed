"""Measures what a backup costs a live cluster, and proves that the backup is exact.

Starts a local cluster and loads it. Finds its peak, then runs traffic at a fixed rate, first alone and then beside
back-to-back full backups. Restores the last backup into a second cluster, and compares that with the first cluster
and with the writes that clients recorded. The summary comes last. Any difference or wrong answer gives exit status 1.

With --real-size the data is at least ten times all the memory that a node may use, and the traffic is the payments
mix. That needs root and about 70 GB of disk, or nodes on other machines. It also compares builds or settings, with
--variant. bench/README.md has the steps.
"""

import argparse
import contextlib
import json
import math
import shutil
import time
from pathlib import Path

from harness.bench.common.load import data_of
from harness.bench.common.options import Options, command_cores
from harness.bench.common.product import STILLFRAME, local_cluster
from harness.bench.common.report import MB, note
from harness.bench.main_job import real_size, real_size_report
from harness.bench.main_job.turns import measure_in_turns
from harness.bench.main_job.variant import Variant
from harness.waits import Failed

ONE_KEY_RECORDED_IN = 16


def parse(parser: Options) -> argparse.Namespace:
    option = parser.option
    parser.usual(keys=2_000_000, value_bytes=256, nodes=3, ranges=48, base_port=7600, cores=None, client_cores=None,
                 heap="2g", memory="2GiB")
    option("--rate", 50_000, "operations a second, open loop; 0 for half of the measured peak")
    option("--seconds", 30, "how long to measure without a backup, and again with one")
    option("--peak-seconds", 10, "how long to measure the peak, closed loop")
    option("--export-rate", "48MiB", "each node's export.rate, or 'unlimited'")
    parser.add_argument("--real-size", action="store_true", help="measure on cold data; it has defaults of its own")
    if "--real-size" in parser.words:
        add_real_size_options(parser)
    options = parser.parse()
    if options.real_size:
        complete_real_size_options(parser, options)
    return options


def add_real_size_options(parser: Options) -> None:
    option = parser.option
    parser.selection("--states", real_size.STATES)
    parser.selection("--key-choices", real_size.KEY_CHOICES)
    parser.selection("--mixes", real_size.MIXES)
    parser.selection("--steps", real_size.STEPS)
    option("--variant", None, "'NAME [PATH] [VARIABLE=VALUE...] [setting=VALUE...]': a build's bin/stillframe,"
           " its nodes' environment and its settings. Give it once for each to compare", type=Variant.parse,
           action="append")
    option("--generator", STILLFRAME, "the bin/stillframe that sends the traffic of all variants with its protocol")
    option("--rounds", 1, "how often to measure each variant")
    option("--within", math.inf, "start no further round that would end after this many seconds in all", type=float)
    option("--warm-up", 30, "seconds of traffic before each measurement")
    option("--keep", None, "a directory to keep each variant's data in, by its name. Later runs restart on it")
    option("--hook", None, "a shell command to start with each measurement, such as a profiler")
    option("--part", "1/1", "this machine's share of the traffic; the first also runs the backup")
    option("--start-at", None, "the Unix time at which all parts start to measure (default: now)", type=float)
    parser.usual(memory_limit="2G")
    option("--age-seconds", 180, "how long traffic runs under a short retention before 'aged'")
    option("--save-after", "aged", "the state whose backup 'restored' restores")
    option("--addr", None, "three running nodes, as HOST:PORT,... (default: start them on this machine)")
    option("--uri", None, "with --addr: a new collection that the nodes can reach")
    option("--notes", None, "with --addr: a directory for what later states need to know of earlier ones")
    parser.set_defaults(keys=77_000_000, ranges=192, rate=57_600, seconds=60, heap="1g", memory="1GiB",
                        mixes="payments")


def complete_real_size_options(parser: Options, options: argparse.Namespace) -> None:
    options.variant = options.variant or [Variant()]
    placed = options.cores and options.client_cores
    several = len(options.variant) > 1
    if len({variant.name for variant in options.variant}) < len(options.variant):
        parser.error("each --variant needs a name of its own")
    if options.cores and options.cores.count("/") != 2:
        parser.error("--cores needs three lists, such as 0-2/3-5/6-8")
    if several and not placed:
        parser.error("a comparison needs --cores and --client-cores")
    if several and (options.addr or options.uri or options.notes):
        parser.error("a comparison starts its own nodes, so it takes no --addr, --uri or --notes")
    if options.keep and (options.addr or options.states != ["loaded"]):
        parser.error("--keep needs --states loaded, and no --addr")
    if min(options.seconds // 2, options.rounds, options.rate) < 1:
        parser.error("--seconds must be at least 2, and --rounds and --rate at least 1")
    options.command_cores = command_cores(options) if placed else None


class Benchmark:
    def __init__(self, options, scratch):
        self.options = options
        self.scratch = scratch
        self.data = data_of(options)
        self.records = []

    def run(self):
        with self.cluster("source") as cli:
            self.load(cli)
            peak = self.traffic(cli, "Peak, closed loop", 0, self.options.peak_seconds)
            rate = self.options.rate or peak["ops_per_second"] // 2
            quiet = self.traffic(cli, f"{rate:,} operations/s, no backup", rate, self.options.seconds)
            busy, backups, backup_seconds = self.traffic_beside_backups(cli, rate)
            last = backups[-1]
            expected = cli("fingerprint", "--as-of", last["as_of"])
        with self.cluster("restored") as cli:
            restore_seconds = self.restore(cli, last)
            checked = self.compare(cli, last, expected)

        def per_node(field):
            return sum(backup[field] for backup in backups) / MB / backup_seconds / self.options.nodes

        return {
            "peak_ops_per_second": peak["ops_per_second"],
            "ops_per_second_without_backup": quiet["ops_per_second"],
            "ops_per_second_with_backup": busy["ops_per_second"],
            "worst_window_write_p99_ms_without_backup": quiet["worst_window_write_p99_ms"],
            "worst_window_write_p99_ms_with_backup": busy["worst_window_write_p99_ms"],
            "longest_stall_ms_without_backup": quiet["longest_stall_ms"],
            "longest_stall_ms_with_backup": busy["longest_stall_ms"],
            "backup_mb_per_second_per_node": round(per_node("done_bytes"), 1),
            "backup_scanned_mb_per_second_per_node": round(per_node("scanned_bytes"), 1),
            "restore_mb_per_second": round(last["done_bytes"] / MB / restore_seconds, 1),
            "errors": sum(report["errors"] for report in (peak, quiet, busy)),
            "restored_keys": expected["keys"],
            "recorded_keys_checked": checked["keys"],
        }

    @contextlib.contextmanager
    def cluster(self, name):
        with local_cluster(self.options, self.scratch / name) as cluster:
            yield cluster.cli

    def load(self, cli):
        note(f"Loading {self.options.keys:,} keys")
        loaded = cli.on(self.options.client_cores)("workload", "load", *self.data, "--ranges", self.options.ranges)
        note(f"Loaded {loaded['keys_per_second']:,} keys a second")

    def start_traffic(self, cli, title, rate, seconds):
        note(title)
        self.records.append(self.scratch / f"record{len(self.records)}")
        arguments = ["--rate", rate, "--duration", f"{seconds}s", *self.data]
        arguments += ["--record", self.records[-1], "--sample", ONE_KEY_RECORDED_IN]
        return cli.on(self.options.client_cores).started("workload", "run", *arguments)

    def traffic(self, *arguments):
        with self.start_traffic(*arguments) as traffic:
            return traffic.answer()

    def traffic_beside_backups(self, cli, rate):
        """Returns the traffic's report, the backups, and their seconds, which include the gaps between them."""
        cli("config", "set", "export.rate", self.options.export_rate)
        backups = []
        with self.start_traffic(cli, f"{rate:,} operations/s, with backups", rate, self.options.seconds) as traffic:
            start = time.monotonic()
            while not backups or traffic.process.poll() is None:
                if backups:
                    shutil.rmtree(self.collection())
                backups.append(cli("backup", "create", self.collection()))
            return traffic.answer(), backups, time.monotonic() - start

    def restore(self, cli, backup):
        note(f"Restoring {backup['done_bytes'] / MB:,.0f} MB into a new cluster")
        start = time.monotonic()
        cli("restore", self.collection())
        return time.monotonic() - start

    def compare(self, cli, backup, expected):
        found = cli("fingerprint")
        if (found["fingerprint"], found["keys"]) != (expected["fingerprint"], self.options.keys):
            raise Failed(f"the restored cluster has {found}, but the source had {expected}")
        records = ",".join(map(str, self.records))
        return cli("workload", "check", "--record", records, "--restored", "--as-of", backup["as_of"])

    def collection(self):
        return self.scratch / "backups"


SUMMARY = """
                                   no backup   with backup
operations/s                    {ops_per_second_without_backup:12,}  {ops_per_second_with_backup:12,}
worst-window write p99, ms      {worst_window_write_p99_ms_without_backup:12.2f}  \
{worst_window_write_p99_ms_with_backup:12.2f}
longest stall, ms               {longest_stall_ms_without_backup:12.2f}  {longest_stall_ms_with_backup:12.2f}

peak operations/s               {peak_ops_per_second:12,}
backup MB/s per node            {backup_mb_per_second_per_node:12.1f}  ({backup_scanned_mb_per_second_per_node} scanned)
restore MB/s                    {restore_mb_per_second:12.1f}
errors                          {errors:12,}
The restore is exact: {restored_keys:,} keys by fingerprint, {recorded_keys_checked:,} by the clients' record."""


def run(options: argparse.Namespace, scratch: Path) -> None:
    if options.real_size:
        rows = measure_in_turns(options, scratch)
        print(json.dumps(rows) if options.json else real_size_report.table(rows))
        return
    summary = Benchmark(options, scratch).run()
    print(json.dumps(summary) if options.json else SUMMARY.format(**summary))
