"""The loss of a whole cluster, step by step, and all steps on this machine."""

import argparse
import contextlib
import json
import statistics
import time
from pathlib import Path
from typing import Any

from harness.bench.common.load import ending_between, traffic_until_stopped, write_p99s
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import changed
from harness.bench.common.product import cluster_at, first_schedule
from harness.bench.common.report import note, show
from harness.bench.common.timing import STEP_SECONDS_MAX
from harness.cluster import PORTS_PER_NODE
from harness.command_line import CommandLine
from harness.waits import Failed, wait_until

RANGES_PER_NODE = 16
FULL_SECONDS_MIN = 60
USUAL_EXPORT_RATE = "200MiB"
CLUSTERS = ("source", "standby", "third")


class Drill:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.path = Path(options.notes)
        self.notes: dict[str, Any] = json.loads(self.path.read_text()) if self.path.exists() else {}

    def protect(self) -> None:
        source, standby = self.cluster("source"), self.cluster("standby")
        uri = self.needed("uri")
        source("schedule", "create", uri, "--full", "@yearly", "--continuous")
        wait_until("the first full backup", lambda: int(first_schedule(source)["last_success"]) > 0)
        start = time.monotonic()
        job = standby("init", "--restore", uri, "--follow", "--detach")["job"]
        wait_until("the standby to catch up", lambda: self.lag_seconds(job) < 15, STEP_SECONDS_MAX)
        self.save(job=job, standby_built_seconds=time.monotonic() - start)

    def watch(self) -> None:
        source = self.cluster("source")
        lags = self.lags_for(self.options.seconds)
        # At full speed a small cluster's backup would be over before anyone could cut the power.
        full_bytes = max(job["done_bytes"] for job in source("job", "list")["jobs"])
        rate = full_bytes // len(source.live_nodes()) // FULL_SECONDS_MIN
        full = source("backup", "create", self.needed("uri"), "--rate", max(rate, 1024), "--detach")["job"]
        lags += self.lags_for(FULL_SECONDS_MIN / 4)
        shown = source("job", "show", full)
        if shown["state"] != "running" or shown["done_bytes"] == 0:
            raise Failed(f"the full backup is not under way: {shown}")
        self.save(standby_lag_median_seconds=statistics.median(lags), standby_lag_worst_seconds=max(lags),
                  full_progress=shown["progress"], watched_until_millis=time.time() * 1000)

    def promote(self) -> None:
        """The source is dead, so the standby really is its successor. The third cluster is only a drill's."""
        self.open("standby", ["job", "promote", self.notes["job"]], ["declare-successor"])

    def restore(self) -> None:
        self.open("third", ["init", "--restore", self.needed("uri")])

    def check(self) -> None:
        for name in ("standby", "third"):
            as_of = self.notes[f"{name}_as_of"]
            cluster = self.cluster(name)
            found = cluster("workload", "check", "--record", self.needed("record"), "--restored", "--as-of", as_of)
            if found["keys"] == 0:
                raise Failed("the record has no keys")
            self.save(**{f"{name}_keys_checked": found["keys"], f"{name}_lost_seconds": found["later_seconds"],
                         f"{name}_fingerprint": cluster("fingerprint")["fingerprint"]})
        if self.notes["standby_as_of"] == self.notes["third_as_of"]:
            if self.notes["standby_fingerprint"] != self.notes["third_fingerprint"]:
                raise Failed("the standby and the third cluster are as of the same time, and differ")

    def take_over(self) -> None:
        standby, uri = self.cluster("standby"), self.needed("uri")
        standby("config", "set", "export.rate", self.options.export_rate)
        start = time.monotonic()
        resumed = standby("schedule", "resume", 1, "--take-over")
        took_over = time.monotonic()
        if "borrowed" not in resumed:
            raise Failed(f"no full was borrowed: {resumed}")
        written = int(standby("put", "drill", "after the take-over")["ts"])

        def saved() -> int:
            return int(first_schedule(standby)["last_success"])

        wait_until("a backup of the new write", lambda: saved() >= written, STEP_SECONDS_MAX)
        self.save(take_over_seconds=took_over - start, new_writes_saved_after_seconds=time.monotonic() - start)
        restored = standby.offline("fingerprint", uri)
        if "borrowed" not in first_schedule(standby):
            raise Failed("a real full came first, so lower --export-rate")
        standby("config", "set", "export.rate", USUAL_EXPORT_RATE)
        live = standby("fingerprint", "--as-of", restored["as_of"])
        if int(restored["as_of"]) < written or restored["fingerprint"] != live["fingerprint"]:
            raise Failed(f"the collection restores {restored}, but the cluster has {live}")

    def rejoin(self) -> None:
        source = self.cluster("source")
        start = time.monotonic()

        def has_stopped() -> bool:
            with contextlib.suppress(Failed):
                return any("stillframe reopen" in warning for warning in source("status")["warnings"])
            return False

        wait_until("the former source to stop", has_stopped, STEP_SECONDS_MAX)
        stopped = time.monotonic()
        begun = source("restore", self.needed("uri"), "--follow", "--rejoin", "--dropped",
                       self.path.with_suffix(".dropped"), "--detach")
        saved = time.monotonic()
        wait_until("the former source to catch up", lambda: self.lag_seconds(begun["job"], "source") < 15,
                   STEP_SECONDS_MAX)
        self.save(rejoin_job=begun["job"], source_stopped_after_seconds=stopped - start,
                  dropped_versions=begun["dropped_versions"], dropped_saved_seconds=saved - stopped,
                  rejoined_after_seconds=time.monotonic() - stopped)

    def fail_back(self) -> None:
        source = self.cluster("source")
        as_of = source("job", "promote", self.notes["rejoin_job"])["as_of"]
        held, wanted = source("fingerprint"), self.cluster("standby")("fingerprint", "--as-of", as_of)
        if held["fingerprint"] != wanted["fingerprint"]:
            raise Failed(f"the former source has {held}, but its successor had {wanted}")

    def report(self) -> None:
        for name, until_millis in (("before", self.notes["watched_until_millis"]), ("after", float("inf"))):
            windows = cluster_at().offline("workload", "merge", *self.needed(name).split(","))["windows"]
            p99s = write_p99s(ending_between(windows, 0, until_millis / 1000))
            self.save(**{f"write_p99_{name}_median_ms": statistics.median(p99s),
                         f"write_p99_{name}_worst_ms": max(p99s)})
        show(self.options, self.notes)

    def open(self, name: str, *commands: list[object]) -> None:
        """Times the commands, and then a first scan."""
        cluster = self.cluster(name)
        start = time.monotonic()
        as_of = [cluster(*command)["as_of"] for command in commands][-1]
        cluster("scan", "--limit", 1)
        self.save(**{f"{name}_served_after_seconds": time.monotonic() - start, f"{name}_as_of": as_of})

    def lags_for(self, seconds: float) -> list[float]:
        lags = []
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            lags.append(self.lag_seconds(self.notes["job"]))
            time.sleep(1)
        return lags

    def lag_seconds(self, job: int, name: str = "standby") -> float:
        shown = self.cluster(name)("job", "show", job)
        if shown["state"] != "running":
            raise Failed(f"the standby does not follow: {shown}")
        return float("inf") if shown["lag_seconds"] is None else float(shown["lag_seconds"])

    def cluster(self, name: str) -> CommandLine:
        return cluster_at(self.needed(name))

    def needed(self, option: str) -> str:
        if getattr(self.options, option) is None:
            raise Failed(f"this step needs --{option}")
        return str(getattr(self.options, option))

    def save(self, **figures: object) -> None:
        note(json.dumps(figures))
        self.notes.update(figures)
        self.path.write_text(json.dumps(self.notes))


def run(options: argparse.Namespace, scratch: Path) -> None:
    options.uri = options.uri or scratch / "collection"
    options.notes, options.record, options.before, options.after = (
        scratch / name for name in ("notes.json", "record", "before.json", "after.json"))
    drill = Drill(options)
    traffic = ["--payments", "--keys", options.keys, "--rate", options.rate * options.nodes]
    with contextlib.ExitStack() as running:
        nodes = {}
        for index, name in enumerate(CLUSTERS):
            own = changed(options, base_port=options.base_port + PORTS_PER_NODE * options.nodes * index, cores=None)
            nodes[name] = running.enter_context(Nodes(own, scratch / name, "--zone", "here"))
            setattr(options, name, ",".join(nodes[name].cli.addresses))
        source = drill.cluster("source")
        source("init")
        source("workload", "load", "--keys", options.keys, "--ranges", RANGES_PER_NODE * options.nodes)
        drill.protect()
        with traffic_until_stopped(source, *traffic, "--record", options.record) as before:
            drill.watch()
            nodes["source"].stop_all()
            before.stop()
            drill.promote()
            options.before.write_text(json.dumps(before.report()))
        drill.restore()
        drill.check()
        drill.take_over()
        after = drill.cluster("standby")("workload", "run", *traffic, "--duration", f"{options.seconds}s")
        options.after.write_text(json.dumps(after))
        for node in nodes["source"]:
            node.start()
        drill.rejoin()
        drill.fail_back()
        drill.report()
