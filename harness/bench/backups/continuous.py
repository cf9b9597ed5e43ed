"""Measures what continuous backup costs a local cluster, and how far behind it is.

Runs the same traffic in turns: with no backup, with an incremental job every three seconds, and with --continuous.
Each turn prints the nodes' CPU and disk writes, the files made, the greatest age of the newest restorable moment, and
the write p99. Turns differ by more than rounds add, so a probe also times single writes, and compares the p99 of them
all with that of the ones that met no round. After a turn with backups, the collection must equal the cluster as of
ten seconds before its end.
"""

import argparse
import bisect
import contextlib
import json
import shutil
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from harness import resp
from harness.bench.common.load import LARKSPUR_RATE, data_of, write_p99s
from harness.bench.common.options import Options
from harness.bench.common.probes import cpu_seconds, io_counts
from harness.bench.common.product import NEVER, await_no_jobs, local_cluster, pids_of
from harness.bench.common.report import MB, Figures, note, show_each
from harness.cluster import LocalCluster
from harness.waits import Failed, wait_until

MODES = {"none": None, "jobs": ["--incremental", "*/3 * * * * *"], "continuous": ["--continuous"]}
PROMISE_SECONDS = 10
LOOK_EVERY_SECONDS = 0.1
PROBE_PAUSE_SECONDS = 0.002
ROUND_STARTS_AFTER_SECONDS = 0.1


def parse(parser: Options) -> argparse.Namespace:
    option = parser.option
    parser.selection("--modes", list(MODES))
    parser.usual(keys=1_000_000, nodes=3, base_port=7600, cores=None, client_cores=None, heap="2g", memory="2GiB")
    option("--turns", 1, "how often to go through the modes")
    option("--ranges", 700, "ranges to split the keys into; Larkspur has 233 for each node")
    option("--rate", LARKSPUR_RATE, "operations a second; 0 for an idle cluster")
    option("--seconds", 120, "the length of a turn; the first fold comes after 104")
    option("--warm-up", 60, "the length of a first turn, which does not count")
    option("--full-rate", None, "also run fulls back to back, at this export.rate")
    option("--backups-in", None, "a directory for the collections, best on another disk (default: beside the nodes)")
    return parser.parse()


class Watch:
    """Follows a collection's manifests, without a command that would disturb the nodes."""

    def __init__(self, collection: Path) -> None:
        self.collection = collection
        self.seen: set[Path] = set()
        self.newest = 0
        self.files = 0
        self.busy: list[tuple[float, float]] = []

    def lag_seconds(self) -> float:
        for path in set(self.collection.glob("manifests/*.manifest")) - self.seen:
            manifest, written = json.loads(path.read_text().splitlines()[0]), path.stat().st_mtime
            self.seen.add(path)
            self.files += manifest["files"]
            self.busy.append((int(manifest["as_of"]) / 1e9 + ROUND_STARTS_AFTER_SECONDS, written))
            self.newest = max(self.newest, int(manifest["as_of"]))
        return time.time() - self.newest / 1e9 if self.newest else 0


def probe(address: str, seconds: int) -> list[tuple[float, float]]:
    """When each write began, and how long it took."""
    writes, end = [], time.time() + seconds
    with contextlib.closing(resp.Connection(address)) as connection:
        while (began := time.time()) < end:
            connection.send([("SET", "probe", "x")])
            if (reply := connection.receive()) != "OK":
                raise Failed(f"a probe's write got {reply!r}")
            writes.append((began, time.time() - began))
            time.sleep(PROBE_PAUSE_SECONDS)
    return writes


def compare_probes(writes: list[tuple[float, float]], busy: list[tuple[float, float]]) -> Figures:
    edges: list[float] = []
    for start, end in sorted(busy):
        if edges and start <= edges[-1]:
            edges[-1] = max(edges[-1], end)
        else:
            edges += [start, end]
    between = [took for began, took in writes if bisect.bisect(edges, began) % 2 == 0]

    def p99_ms(times: list[float]) -> float:
        return round(statistics.quantiles(times, n=100)[-1] * 1e3, 2)

    return {
        "share_of_probes_in_rounds": round(1 - len(between) / len(writes), 3),
        "probe_p99_ms": p99_ms([took for _, took in writes]),
        "probe_p99_ms_between_rounds": p99_ms(between),
    }


def latencies(report: Figures) -> Figures:
    windows = write_p99s(report["windows"])
    return {
        "median_window_write_p99_ms": round(statistics.median(windows), 2),
        "worst_window_write_p99_ms": report["worst_window_write_p99_ms"],
        "errors": report["errors"],
    }


class Benchmark:
    def __init__(self, options: argparse.Namespace, backups: Path, local: LocalCluster) -> None:
        self.options = options
        self.backups = backups
        self.cli = local.cli
        self.data = data_of(options)
        self.redis = local.redis_addresses
        self.pids = pids_of(local)

    def run(self) -> Iterator[Figures]:
        self.cli("workload", "load", "--ranges", self.options.ranges, *self.data)
        if self.options.full_rate:
            self.cli("config", "set", "export.rate", self.options.full_rate)
        note("Warming up")
        self.turn("continuous", self.options.warm_up)
        for mode in self.options.modes * self.options.turns:
            yield self.turn(mode, self.options.seconds)

    def turn(self, mode: str, seconds: int) -> Figures:
        collection = self.backups / "collection"
        watch = Watch(collection)
        if how := MODES[mode]:
            schedule = self.cli("schedule", "create", collection, "--full", NEVER, *how)["schedule"]
            wait_until("backups are up to date", lambda: watch.lag_seconds() < 4 and len(watch.seen) > 2, pause=0.2)
        figures = {"mode": mode, **self.measure(watch, seconds)}
        if how:
            moment = time.time_ns() - PROMISE_SECONDS * 10**9
            self.cli("schedule", "drop", schedule)
            self.require_exact(collection, moment)
        await_no_jobs(self.cli)
        shutil.rmtree(collection, ignore_errors=True)
        shutil.rmtree(self.backups / "fulls", ignore_errors=True)
        return figures

    def measure(self, watch: Watch, seconds: int) -> Figures:
        (cpu, written), files, began = self.usage(), watch.files, time.monotonic()
        with ProcessPoolExecutor(len(self.redis)) as pool:
            probes = [pool.submit(probe, address, seconds) for address in self.redis if self.options.rate]
            lags, report = self.traffic(watch, seconds)
            writes = [write for finished in probes for write in finished.result()]
        node_seconds = (time.monotonic() - began) * self.options.nodes
        cpu_after, written_after = self.usage()
        return {
            "cores_per_node": round((cpu_after - cpu) / node_seconds, 3),
            "written_mb_per_second_per_node": round((written_after - written) / MB / node_seconds, 2),
            "files_per_second_per_node": round((watch.files - files) / node_seconds, 2),
            "median_lag_seconds": round(statistics.median(lags), 1),
            "worst_lag_seconds": round(max(lags), 1),
            **(latencies(report) | compare_probes(writes, watch.busy) if report else {}),
        }

    def traffic(self, watch: Watch, seconds: int) -> tuple[list[float], Figures]:
        if not self.options.rate:
            return self.look(watch, seconds), {}
        arguments = ["--rate", self.options.rate, "--duration", f"{seconds}s", *self.data]
        with self.cli.on(self.options.client_cores).started("workload", "run", *arguments) as running:
            return self.look(watch, seconds), running.answer()

    def look(self, watch: Watch, seconds: int) -> list[float]:
        lags, end, fulls = [], time.monotonic() + seconds, self.backups / "fulls"
        fulls_started = 0
        while time.monotonic() < end:
            if self.options.full_rate and len(list(fulls.glob("manifests/*.manifest"))) == fulls_started:
                self.cli("backup", "create", fulls, "--detach")
                fulls_started += 1
            lags.append(watch.lag_seconds())
            time.sleep(LOOK_EVERY_SECONDS)
        return lags

    def usage(self) -> tuple[float, int]:
        """The nodes' CPU-seconds, and the bytes that they have written to disk."""
        return cpu_seconds(*self.pids), io_counts(*self.pids)["write_bytes"]

    def require_exact(self, collection: Path, moment: int) -> None:
        saved = self.cli.offline("fingerprint", collection, "--as-of", moment)
        held = self.cli("fingerprint", "--as-of", moment)
        if saved != held:
            raise Failed(f"the collection has {saved}, but the cluster had {held}")


def run(options: argparse.Namespace, scratch: Path) -> None:
    with tempfile.TemporaryDirectory(dir=options.backups_in or scratch) as backups:
        with local_cluster(options, scratch / "nodes") as local:
            show_each(options, Benchmark(options, Path(backups).resolve(), local).run())
