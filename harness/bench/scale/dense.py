"""Measures nodes that hold thousands of replicas: idle CPU, the stall at a crash, and a restart."""

import argparse
import time
from collections.abc import Iterator
from pathlib import Path

from harness.bench.common.load import UNIFORM, lasting
from harness.bench.common.options import Options
from harness.bench.common.probes import cpu_seconds
from harness.bench.common.product import has_all_replicas, local_cluster, pids_of
from harness.bench.common.report import Figures, show_each
from harness.bench.common.timing import WINDOW_SECONDS, seconds_of
from harness.cluster import LocalCluster
from harness.waits import wait_until

KEYS_PER_RANGE = 50


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(nodes=3, base_port=7600)
    parser.option("--replicas", 4000, "on each node")
    parser.option("--rate", 5000, "operations a second at the crash")
    parser.option("--warm-up", 10, "seconds of that traffic that do not count")
    parser.option("--settle", 45, "seconds before idle CPU is measured")
    parser.option("--seconds", 30, "how long idle CPU is measured, and then the traffic")
    return parser.parse()


def idle_percent(options: argparse.Namespace, pids: list[int]) -> list[float]:
    time.sleep(options.settle)
    before = list(map(cpu_seconds, pids))
    time.sleep(options.seconds)
    return [round(100 * (cpu_seconds(pid) - used) / options.seconds, 1) for pid, used in zip(pids, before)]


def crash_under_traffic(options: argparse.Namespace, local: LocalCluster, keys: list[object]) -> Figures:
    cli = local.cli
    with cli.started("workload", "run", *keys, "--rate", options.rate, *UNIFORM,
                     *lasting(options.warm_up, options.seconds)) as running:
        wait_until("traffic flows", lambda: sum(live["requests_per_second"] for live in cli.live_nodes()) > 100)
        time.sleep(options.warm_up + WINDOW_SECONDS)  # Past the warm-up, however late in a window that began.
        LocalCluster.kill(local.nodes[0])
        return running.answer()


def measure(options: argparse.Namespace, local: LocalCluster) -> Iterator[Figures]:
    cli, ranges = local.cli, options.replicas * options.nodes // 3
    keys = ["--keys", ranges * KEYS_PER_RANGE]
    split_seconds = seconds_of(cli, "workload", "split", *keys, "--ranges", ranges)
    cli("workload", "load", *keys)
    yield {"ranges": ranges, "split_seconds": round(split_seconds, 1),
           "replicas": [node["replicas"] for node in cli.live_nodes()],
           "idle_percent_of_a_core": idle_percent(options, pids_of(local))}

    report = crash_under_traffic(options, local, keys)
    yield {"longest_stall_at_a_crash_ms": report["longest_stall_ms"], "errors": report["errors"]}

    wait_until("the node counts as down", lambda: len(cli.live_nodes()) < options.nodes)
    began = time.monotonic()
    local.start()
    wait_until("every range is whole", lambda: has_all_replicas(cli))
    yield {"whole_after_a_restart_seconds": round(time.monotonic() - began, 1)}


def run(options: argparse.Namespace, scratch: Path) -> None:
    with local_cluster(options, scratch / "cluster") as local:
        show_each(options, measure(options, local))
