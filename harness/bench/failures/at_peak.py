"""Measures what a fault costs the clients of a busy cluster in three zones.

The load is the payments mix, at a share of what two zones can carry. That peak is measured first, unless --rate is
given. Then the fault strikes, and each window's write p99 is printed with the nodes' use of their cores.

  zone-returns  A zone is killed, and started again after --away seconds. Times count from that start
  zone-lost     A zone is killed
  node-starved  A node runs for only 20 ms in every 200
  node-crowded  Two busy processes share each core of a node
  all-restart   All nodes are killed and started. Times count from when `status` first answers

The load always comes from this checkout's client.
"""

import argparse
import contextlib
import dataclasses
import itertools
import time
from pathlib import Path

from harness.bench.common.load import end_of, ending_between, lasting, traffic_until_stopped, write_p99s
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import Options, changed, cores_in
from harness.bench.common.report import Figures, note, show
from harness.bench.common.threads import Usage
from harness.bench.common.timing import WINDOW_SECONDS
from harness.bench.failures import strikes
from harness.bench.failures.zones import NORMAL_P99_MS, STEADY, loaded_zones, own_client
from harness.waits import Failed, persist, wait_until

PEAK_WARM_UP_SECONDS = 20
WHOLE_SECONDS_MAX = 300
FAULTS = ("zone-returns", "zone-lost", "node-starved", "node-crowded", "all-restart")


def parse(parser: Options) -> argparse.Namespace:
    parser.option("--fault", ["zone-returns"], "what happens, one after the other", choices=FAULTS, nargs="+")
    parser.usual(keys=300_000, ranges=700, warm_up=60, heap="2g", memory="1GiB", base_port=7600, client_cores="3-4")
    parser.option("--cores", "0/1/2", "each node's cores, which also gives the number of nodes")
    parser.option("--command-cores", "5", "the cores of other commands")
    parser.option("--share", 0.6, "the load, as a share of the peak")
    parser.option("--rate", None, "the load in operations a second, in place of --share", type=int)
    parser.option("--away", 40, "for how many seconds a zone is away")
    parser.option("--seconds", [60], "for how long to measure each fault, or all", type=int, nargs="+")
    options = parser.parse()
    return changed(options, nodes=len(options.cores.split("/")))


@dataclasses.dataclass(frozen=True)
class Strike:
    quiet_until: float
    struck_at: float
    ended_at: float
    whole_after: float | None


class Cluster:
    def __init__(self, options: argparse.Namespace, nodes: Nodes) -> None:
        self.options, self.nodes = options, nodes
        self.cli = nodes.cli.on(options.command_cores)
        self.shape = ["--keys", options.keys, "--payments", "--skew", 0.9, "--connections", 8 * len(nodes),
                      "--threads", len(cores_in(options.client_cores))]

    def peak_without_a_zone(self) -> int:
        with strikes.killed(*self.nodes.last_zone):
            report = self.cli.on(self.options.client_cores)("workload", "run", *self.shape, "--in-flight", 2048,
                                                            *lasting(PEAK_WARM_UP_SECONDS, WINDOW_SECONDS))
        wait_until("whole ranges", self.is_whole, WHOLE_SECONDS_MAX)
        return round(report["ops_per_second"])

    def is_whole(self) -> bool:
        with contextlib.suppress(Failed):
            status = self.cli("status")
            return status["under_replicated_ranges"] == 0 and all(node["live"] for node in status["nodes"])
        return False

    def watch(self, seconds: int) -> float | None:
        """Prints what the nodes do. Returns after how many seconds the cluster was whole for good, if it was."""
        start, whole_after = time.monotonic(), None
        for end in range(WINDOW_SECONDS, seconds + 1, WINDOW_SECONDS):
            usages = {node.folder.name: Usage([node.process.pid]) for node in self.nodes if node.is_running()}
            while time.monotonic() < start + end:
                whole_after = (whole_after or time.monotonic() - start) if self.is_whole() else None
                time.sleep(0.5)
            for name, usage in usages.items():
                note(f"{end:4} s, {name}, percent of a core running/waiting: {usage.text()}")
        return whole_after

    def strike(self, fault: str) -> contextlib.AbstractContextManager:
        """The effect is measured from when the block is entered."""
        match fault:
            case "zone-returns":
                with strikes.killed(*self.nodes.last_zone):
                    time.sleep(self.options.away)
            case "zone-lost":
                for node in self.nodes.last_zone:
                    node.stop()
            case "node-starved":
                return strikes.starved(self.nodes[-1])
            case "node-crowded":
                return strikes.crowded(self.nodes[-1])
            case "all-restart":
                self.nodes.stop_all()
                for node in self.nodes:
                    node.start()
                persist(lambda: self.cli("status"), WHOLE_SECONDS_MAX)
        return contextlib.nullcontext()


def measure(cluster: Cluster) -> Figures:
    options = cluster.options
    rate = options.rate or round(options.share * cluster.peak_without_a_zone())
    client, struck = own_client(cluster.nodes, options.client_cores), {}
    with traffic_until_stopped(client, *cluster.shape, "--rate", rate, *STEADY) as traffic:
        time.sleep(options.warm_up)
        for fault, seconds in zip(options.fault, itertools.cycle(options.seconds)):
            quiet_until = time.time()
            with cluster.strike(fault):
                struck_at = time.time()
                whole_after = cluster.watch(seconds)
                struck[fault] = Strike(quiet_until, struck_at, time.time(), whole_after)
        report = traffic.report()
    effects = {fault: effect_of(strike, report["windows"]) for fault, strike in struck.items()}
    return {"rate": rate, "errors_in_all": report["errors"], "wrong_answers": report["wrong_answers"], **effects}


def effect_of(strike: Strike, windows: list[Figures]) -> Figures:
    before = ending_between(windows, 0, strike.quiet_until)
    after = ending_between(windows, strike.struck_at, strike.ended_at)
    slow = [window for window in after if not 0 < window["writes"]["p99_ms"] <= NORMAL_P99_MS or window["errors"]]
    slow_until = end_of(slow[-1]) if slow else strike.struck_at
    return {
        "write_p99_ms_before": round(write_p99s(before)[-1], 1) if before else None,
        "write_p99_ms": list(map(round, write_p99s(after))),
        "worst_write_p99_ms": round(max(write_p99s(after)), 1),
        "errors": sum(window["errors"] for window in after),
        "fault_seconds": round(strike.struck_at - strike.quiet_until, 1),
        "normal_after_seconds": None if after[-1] in slow else round(slow_until - strike.struck_at, 1),
        "whole_after_seconds": strike.whole_after and round(strike.whole_after, 1),
    }


def run(options: argparse.Namespace, scratch: Path) -> None:
    with loaded_zones(options, scratch, {"history.retention": "30s"}) as nodes:
        show(options, measure(Cluster(options, nodes)))
