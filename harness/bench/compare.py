"""Runs one workload against Stillframe, etcd, Apache Ignite, Valkey and PostgreSQL in turn, on the same cores.

Each store is three processes on loopback, keeps three copies, and fsyncs before it acknowledges. What is missing is
fetched into .tools/: etcd with apt-get, Ignite with Maven, and the others with micromamba. PostgreSQL runs only the
transfers. Each peak is taken with as many requests in flight as that store gains by.

A wrong answer gives exit status 1. docs/performance.md explains the rows.
"""

import argparse
import contextlib
import json
import os
import shutil
import time
from pathlib import Path
from typing import Any

from harness.bench.common.generator import Generator, java
from harness.bench.common.load import answers_per_second, bytes_of, start_of, write_p99s
from harness.bench.common.options import Options
from harness.bench.common.report import MB, note
from harness.bench.common.stores import STORES
from harness.bench.common.timing import WINDOW_SECONDS, seconds_of, sleep_until, whole_windows

ROWS = ("peak", "redis", "latency", "loaded", "increments", "backup", "restore", "transfers")
ONLY_FOR_STILLFRAME = ("redis", "loaded")
SETTLE_SECONDS = 2

# A closed loop gives its requests in flight divided by their latency. With too few, it misses the peak.
DOUBLINGS_MAX = 3
GAIN_MIN = 1.03
TRIAL_SECONDS = 3

# Backups beside traffic start no more often than this average rate needs, for the stores that have no throttle.
PACED_MB_PER_SECOND_PER_NODE = 35

FIGURES = {
    "peak_ops": "Peak operations/s",
    "peak_ops_in_flight": "  with so many in flight",
    "redis_ops": "  through the Redis protocol",
    "redis_ops_in_flight": "  with so many in flight",
    "write_p99_ms": "At half of peak: write p99, ms",
    "write_p99_ms_with_backup": "  with backups",
    "ops_with_backup": "  operations/s served meanwhile",
    "backup_mb_per_second_per_node": "  backup MB/s per node",
    "backup_job_mb_per_second_per_node": "  the same while a job runs",
    "loaded_write_p99_ms_alone": "At 80% of peak: write p99, ms",
    "loaded_write_p99_ms": "  with backups",
    "loaded_ops": "  operations/s served",
    "loaded_backup_mb_per_second_per_node": "  backup MB/s per node",
    "loaded_backup_job_mb_per_second_per_node": "  the same while a job runs",
    "increments": "Increments/s on one key",
    "increments_in_flight": "  with so many in flight",
    "backup_mb_per_second": "Unthrottled backup, MB/s",
    "backup_job_mb_per_second": "  without starting the command",
    "restore_mb_per_second": "Restore, MB/s",
    "pay": "Transfers/s between any accounts",
    "pay_in_flight": "  with so many in flight",
    "pay_p99_ms": "  p99 at half of that, ms",
    "charge": "Transfers/s with one fee account",
    "charge_in_flight": "  with so many in flight",
    "charge_p99_ms": "  p99 at half of that, ms",
    "errors": "Errors",
}


def parse(parser: Options) -> argparse.Namespace:
    parser.selection("--systems", list(STORES))
    parser.selection("--rows", ROWS)
    parser.usual(keys=2_000_000, value_bytes=256, seconds=20, heap="4g", memory="3GiB")
    parser.option("--warm-up", 30, "seconds of full traffic that each store gets first")
    parser.option("--ranges", 48, "Stillframe's ranges")
    parser.option("--export-rate", "200MiB", "Stillframe's export.rate beside traffic, which is its default")
    parser.add_argument("--install", action="store_true", help="only fetch and build")
    return parser.parse_placed()


class Measurement:
    """Has a method for each row, which adds to the figures."""

    def __init__(self, options, store, generator):
        self.options, self.store, self.generator = options, store, generator
        self.megabytes = bytes_of(options) / MB
        self.figures = {"errors": 0}
        self.has_backup = False

    def prepare(self):
        self.store.start()
        if not self.store.only_transfers:
            self.generator.load(**self.store.target(), in_flight=8192)
            self.store.after_loading()

    def peak(self):
        self.closed_loop("peak_ops", self.store.target(), self.options.warm_up)

    def redis(self):
        self.closed_loop("redis_ops", self.store.redis_target(), self.options.warm_up // 2)

    def increments(self):
        self.closed_loop("increments", self.store.target() | {"mix": "increment=1"}, SETTLE_SECONDS)

    def latency(self):
        alone, beside, backup_rates = self.open_loop(0.5)
        self.figures["write_p99_ms"] = max(write_p99s(alone))
        self.figures["write_p99_ms_with_backup"] = max(write_p99s(beside))
        self.figures["ops_with_backup"] = answers_per_second(beside)
        self.figures |= backup_rates

    def loaded(self):
        alone, beside, backup_rates = self.open_loop(0.8)
        self.figures["loaded_write_p99_ms_alone"] = max(write_p99s(alone))
        self.figures["loaded_write_p99_ms"] = max(write_p99s(beside))
        self.figures["loaded_ops"] = answers_per_second(beside)
        self.figures |= {"loaded_" + name: rate for name, rate in backup_rates.items()}

    def backup(self):
        self.store.throttle_backups("unlimited")
        if not self.has_backup:
            self.back_up()  # The first runs cold code.
        self.figures["backup_mb_per_second"] = round(self.megabytes / self.back_up())
        if self.store.job_seconds:
            self.figures["backup_job_mb_per_second"] = round(self.megabytes / self.store.job_seconds)

    def restore(self):
        if not self.has_backup:
            self.back_up()
        self.figures["restore_mb_per_second"] = round(self.megabytes / self.store.restore())
        # A key that is missing or damaged is a wrong answer.
        self.generator.run(**self.store.target(), mix="get=1", distribution="uniform", warm_up=0, duration=1, window=1)

    def transfers(self) -> None:
        """It comes last, since its balances would add to the bytes of a backup."""
        self.store.open_bank()
        for kind, in_flight in self.store.transfers_in_flight.items():
            traffic = self.store.target() | {"mix": f"{kind}=1", "distribution": "uniform", "in_flight": in_flight}
            self.closed_loop(kind, traffic, self.options.warm_up if kind == "pay" else SETTLE_SECONDS)
            traffic["in_flight"] = self.figures[f"{kind}_in_flight"]
            self.generator.start(**traffic, rate=self.figures[kind] // 2, warm_up=1, duration=self.options.seconds)
            self.figures[f"{kind}_p99_ms"] = max(write_p99s(self.report()["windows"]))
        if self.store.transfers_in_flight:
            self.generator.audit(**self.store.target(), in_flight=self.store.transfers_in_flight["pay"])

    def back_up(self):
        self.store.delete_backup()
        self.has_backup = True
        return seconds_of(self.store.back_up)

    def closed_loop(self, figure: str, traffic: dict[str, object], warm_up: int) -> None:
        """The figure is of a run of its own, since the best of the trials would be too high by their noise."""
        traffic = {"in_flight": self.store.in_flight, "window": 1} | traffic
        traffic["in_flight"] = self.enough_in_flight(traffic, warm_up)
        self.generator.start(**traffic, warm_up=SETTLE_SECONDS, duration=self.options.seconds)
        self.figures[figure] = self.report()["ops_per_second"]
        self.figures[f"{figure}_in_flight"] = traffic["in_flight"]

    def enough_in_flight(self, traffic: dict[str, Any], warm_up: int) -> int:
        """Doubles the number for as long as the store gains by it, and refuses nothing."""
        self.generator.start(**traffic, warm_up=warm_up, duration=TRIAL_SECONDS)
        in_flight, best = traffic["in_flight"], self.report()["ops_per_second"]
        for _ in range(DOUBLINGS_MAX):
            trial = self.generator.run(**traffic | {"in_flight": 2 * in_flight}, warm_up=1, duration=TRIAL_SECONDS)
            note(f"{best:,} a second with {in_flight:,} in flight, and {trial['ops_per_second']:,} with twice as many")
            if trial["errors"] or trial["ops_per_second"] < best * GAIN_MIN:
                return in_flight
            in_flight, best = 2 * in_flight, trial["ops_per_second"]
        note(f"The store still gained at {in_flight:,} in flight, so its peak may be higher")
        return in_flight

    def open_loop(self, share_of_peak):
        """Gives the windows before backups began, those after, and the backups' MB/s per node."""
        self.store.throttle_backups(self.options.export_rate)
        begin = whole_windows(time.time() + SETTLE_SECONDS + 1)
        middle = begin + whole_windows(self.options.seconds)
        end = middle + whole_windows(self.options.seconds)
        sleep_until(begin - SETTLE_SECONDS - 1)
        rate = round(self.figures["peak_ops"] * share_of_peak)
        timing = {"warm_up": 0, "duration": end - begin, "window": WINDOW_SECONDS}
        in_flight = 2 * self.figures["peak_ops_in_flight"]
        self.generator.start(**self.store.target(), **timing, rate=rate, in_flight=in_flight)
        backup_rates = self.back_up_between(middle, end)
        windows = self.report()["windows"]
        alone = [window for window in windows if start_of(window) < middle]
        return alone, windows[len(alone):], backup_rates

    def back_up_between(self, start, end):
        """The rates leave out a last backup that outlasts the traffic, unless it is the only one."""
        megabytes_per_node = self.megabytes / self.options.nodes
        due, count, seconds = start, 0, {"backup": 0, "backup_job": 0}
        while max(due, time.time()) < end:
            sleep_until(due)
            self.back_up()
            due += megabytes_per_node / PACED_MB_PER_SECOND_PER_NODE
            if time.time() <= end or count == 0:
                count += 1
                seconds["backup"] = max(due, time.time()) - start
                seconds["backup_job"] += self.store.job_seconds or 0
        megabytes = count * megabytes_per_node
        return {f"{name}_mb_per_second_per_node": round(megabytes / took, 1) for name, took in seconds.items() if took}

    def report(self):
        report = self.generator.report()
        self.figures["errors"] += report["errors"]
        return report


def measure(name, options, directory):
    rows = [row for row in options.rows if name == "stillframe" or row not in ONLY_FOR_STILLFRAME]
    rows = [row for row in rows if row == "transfers" or not STORES[name].only_transfers]
    if not rows:
        return {}
    if rows != ["transfers"] and "peak" not in rows:
        rows.insert(0, "peak")  # It includes the warm-up, and the other rates follow from it.
    directory.mkdir()
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        store = stack.enter_context(contextlib.closing(STORES[name](options, directory)))
        generator = stack.enter_context(contextlib.closing(Generator(options, directory)))
        measurement = Measurement(options, store, generator)
        for step in ("prepare", *rows):
            note(f"{name}: {step} took {seconds_of(getattr(measurement, step)):.0f} s")
    os.sync()  # So that this store's writes do not slow the next.
    return measurement.figures


def run(options: argparse.Namespace, scratch: Path) -> None:
    java()
    for name in options.systems:
        STORES[name].install()
    if options.install:
        return
    measured = {name: measure(name, options, scratch / name) for name in options.systems}
    table = {figure: {name: own[figure] for name, own in measured.items() if figure in own} for figure in FIGURES}
    table = {figure: values for figure, values in table.items() if values}
    if options.json:
        print(json.dumps(table))
        return
    print(" " * 36 + "".join(f"{name:>12}" for name in measured))
    for figure, values in table.items():
        print(f"{FIGURES[figure]:36}" + "".join(f"{values[n]:12,}" if n in values else " " * 12 for n in measured))
