"""Measures restores into three new nodes, from the command's start to its end.

A source of one node makes a plain full backup, and an encrypted full with incrementals that change a share of the keys.
  folder  restores the plain full from a folder
  again   does that, and then measures another restore under a new prefix, whose code the nodes have compiled
  export  does that, and then measures three exported fulls: the first, a second, and one at 40 MiB/s a node
  rebuild does that, and then measures the rebuilding of one node from an empty disk
  bucket  restores the encrypted chain from a stand-in for S3, which delays every request
  away    restores the plain full while one node is dead
  beside  restores the plain full under a new prefix, beside payments traffic on a million other keys
  lookup  reads one key, and its history, from the chain in the bucket, with no cluster
  disk    writes as many bytes as three replicas take, past the page cache, for the speed that the disk allows
Every restore into an empty cluster must end with the source's fingerprint. With --memory-limit the stores outgrow the
page cache, as real ones do. At 20 GB, with 24 cores and 100 GB of disk:
  --keys 72000000 --steps again,export,bucket --memory-limit 6G --cores 0-7/8-15/16-23 --client-cores 24-31
"""

import argparse
import contextlib
import mmap
import os
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.bench.common import slow_bucket, source
from harness.bench.common.load import LARKSPUR_RATE, traffic_until_stopped, worst_of
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import Options
from harness.bench.common.probes import cpu_seconds, io_counts
from harness.bench.common.product import (cluster_at, fingerprint, has_all_replicas, keep_compiler_threads,
                                          require_fingerprint)
from harness.bench.common.report import GB, MB, Figures, show_each
from harness.bench.common.threads import Usage
from harness.bench.common.timing import seconds_of
from harness.waits import Failed, wait_until

THREADS_SHOWN = 9
SETTLE_SECONDS = 3
WARM_UP_SECONDS = 20
DISK_WRITERS = 12
DISK_WRITE_BYTES = 2 << 20


def parse(parser: Options) -> argparse.Namespace:
    parser.selection("--steps", ["folder", "again", "export", "rebuild", "bucket", "away", "beside", "lookup", "disk"])
    parser.usual(keys=18_000_000, value_bytes=256, repeats=2, heap="4g", memory="3GiB", memory_limit="")
    source.add_options(parser)
    parser.option("--overwritten", 0.0, "the writes before a rebuild, as a share of the keys")
    parser.option("--rate", LARKSPUR_RATE, "operations a second of the traffic beside a restore")
    parser.option("--traffic-keys", 1_000_000, "the keys of that traffic")
    parser.option("--source", None, "a folder that keeps the source's backups, for later runs to use")
    return parser.parse_placed()


class Benchmark:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options, self.scratch = options, scratch
        made = source.Source(options, scratch, options.source)
        self.plain, self.chain, self.key, self.facts = made.plain, made.chain, made.key, made.facts

    @contextlib.contextmanager
    def new_cluster(self) -> Iterator[Nodes]:
        with Nodes(self.options, self.scratch / "nodes", zoned=True) as cluster:
            cluster.cli.cores = self.options.command_cores
            cluster.form()
            wait_until("three replicas", lambda: has_all_replicas(cluster.cli))
            time.sleep(SETTLE_SECONDS)
            yield cluster

    def new_bucket(self) -> contextlib.AbstractContextManager[slow_bucket.SlowBucket]:
        return slow_bucket.serving(self.chain, self.options.delay_ms / 1000)

    def restore(self, cluster: Nodes, *words: object) -> Figures:
        return self.measure(cluster, lambda: cluster.cli("restore", *words))

    def restore_beside(self, cluster: Nodes) -> Figures:
        source = cluster.cli.offline("backup", "list", self.plain)["backups"][-1]["cluster_id"]
        return self.restore(cluster, self.plain, "--into", "~", "--cluster", source)

    def measure(self, cluster: Nodes, action: Callable[[], object]) -> Figures:
        gigabytes = self.facts["bytes"] / GB
        pids = cluster.pids()

        def used() -> tuple[float, int]:
            return cpu_seconds(*pids), io_counts(*pids)["write_bytes"]

        threads, before = Usage(pids), used()
        seconds = seconds_of(action)
        cores, after = threads.cores()[0], used()
        return {"seconds": round(seconds, 2),
                "mb_per_second": round(self.facts["bytes"] / MB / seconds),
                "cpu_seconds_per_gb": round((after[0] - before[0]) / gigabytes, 2),
                "disk_gb_per_gb": round((after[1] - before[1]) / self.facts["bytes"], 2),
                "threads": {kind: round(n * seconds / gigabytes, 2) for kind, n in cores.most_common(THREADS_SHOWN)}}

    def folder(self) -> Figures:
        with self.new_cluster() as cluster:
            figures = self.restore(cluster, self.plain)
            require_fingerprint(cluster.cli, self.facts["plain"])
        return figures

    def again(self) -> Figures:
        with self.new_cluster() as cluster:
            first = self.restore(cluster, self.plain)
            require_fingerprint(cluster.cli, self.facts["plain"])
            return self.restore_beside(cluster) | {"first": first}

    def export(self) -> Figures:
        def full(rate: str) -> Figures:
            cluster.cli.set("export.rate", rate)
            figures = self.measure(cluster, lambda: cluster.cli("backup", "create", self.scratch / "exported"))
            if cluster.cli.offline("fingerprint", self.scratch / "exported")["fingerprint"] != self.facts["plain"]:
                raise Failed("the exported full does not have the source's fingerprint")
            shutil.rmtree(self.scratch / "exported")
            return figures

        with self.new_cluster() as cluster:
            restore = self.restore(cluster, self.plain)
            time.sleep(SETTLE_SECONDS)
            return {"restore": restore, "first": full("unlimited"), "second": full("unlimited"), "paced": full("40MiB")}

    def rebuild(self) -> Figures:
        with self.new_cluster() as cluster:
            first = self.restore(cluster, self.plain)
            if self.options.overwritten:
                source.overwrite(cluster.cli.on(self.options.client_cores), self.options, self.options.overwritten)
            expected = fingerprint(cluster.cli) if self.options.overwritten else self.facts["plain"]
            cluster.begin_rebuild()
            figures = self.measure(cluster, lambda: cluster.finish_rebuild(poll_seconds=1))
            cluster[0].stop()
            require_fingerprint(cluster.cli, expected)
        return figures | {"first": first}

    def bucket(self) -> Figures:
        with self.new_bucket() as bucket, self.new_cluster() as cluster:
            figures = self.restore(cluster, bucket.uri, *self.key)
            require_fingerprint(cluster.cli, self.facts["chain"])
        return {"requests": bucket.requests, "mean_delay_ms": bucket.mean_delay_ms, **figures}

    def away(self) -> Figures:
        with self.new_cluster() as cluster:
            cluster[-1].stop()
            wait_until("the death to show", lambda: len(cluster.cli.live_nodes()) < len(cluster))
            figures = self.restore(cluster, self.plain)
            require_fingerprint(cluster.cli, self.facts["plain"])
        return figures

    def beside(self) -> Figures:
        keys = ["--keys", self.options.traffic_keys]
        with self.new_cluster() as cluster:
            generator = cluster.cli.on(self.options.client_cores)
            generator("workload", "load", *keys, "--ranges", 12)
            with traffic_until_stopped(generator, "--payments", *keys, "--rate", self.options.rate,
                                       "--warm-up", f"{WARM_UP_SECONDS}s") as traffic:
                time.sleep(WARM_UP_SECONDS + 15)
                figures = self.restore_beside(cluster)
                return figures | worst_of(traffic.report())

    def lookup(self) -> Figures:
        call = cluster_at().on(self.options.command_cores)
        key = list(call.lines("scan", "--limit", 1, "--from", self.chain, *self.key))[0].split("\t")[0]
        with self.new_bucket() as bucket:
            return {f"{verb}_seconds": round(seconds_of(call.offline, verb, key, "--from", bucket.uri, *self.key), 2)
                    for verb in ("get", "history")}

    def disk(self) -> Figures:
        stored = self.options.nodes * sum(file.stat().st_size for file in self.plain.rglob("*.data"))
        files = [self.scratch / f"disk{number}" for number in range(DISK_WRITERS)]

        def write(file: Path) -> None:
            with mmap.mmap(-1, DISK_WRITE_BYTES, mmap.MAP_PRIVATE) as part:
                part.madvise(mmap.MADV_HUGEPAGE)
                part.write(os.urandom(DISK_WRITE_BYTES))
                with open(os.open(file, os.O_CREAT | os.O_WRONLY | os.O_DIRECT), "wb", buffering=0) as out:
                    for _ in range(stored // DISK_WRITERS // DISK_WRITE_BYTES):
                        out.write(part)
                    os.fdatasync(out)

        with ThreadPoolExecutor(DISK_WRITERS) as writers:
            seconds = seconds_of(lambda: list(writers.map(write, files)))
        for file in files:
            file.unlink()
        return {"disk_mb_per_second": round(stored / MB / seconds),
                "mb_per_second": round(self.facts["bytes"] / MB / seconds)}


def run(options: argparse.Namespace, scratch: Path) -> None:
    keep_compiler_threads()
    os.environ.update(slow_bucket.ENVIRONMENT)
    benchmark = Benchmark(options, scratch)
    show_each(options, ({"step": step, **getattr(benchmark, step)()} for step in options.steps * options.repeats))
