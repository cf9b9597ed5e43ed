"""Restarts each node in turn with SIGTERM, under traffic, and prints the longest stalls."""

import argparse
import signal
import time
from pathlib import Path
from typing import Any

from harness.bench.common.load import end_of, lasting, longest_ms, start_of
from harness.bench.common.options import Options
from harness.bench.common.product import local_cluster
from harness.bench.common.report import show
from harness.bench.common.timing import WINDOW_SECONDS, sleep_until
from harness.cluster import LocalCluster
from harness.waits import wait_until

NODES = 3


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(keys=500_000, ranges=48, rate=50_000, warm_up=15, cores=None, base_port=7600, heap="2g", memory="2GiB")
    parser.option("--every", 30, "seconds between restarts")
    parser.option("--restarts", NODES, "how many there are")
    parser.set_defaults(nodes=NODES)
    return parser.parse()


def stop(node: dict[str, Any]) -> None:
    def has_stopped() -> bool:
        try:
            return not Path(f"/proc/{node['pid']}/cmdline").read_bytes()
        except OSError:
            return True

    LocalCluster.kill(node, signal.SIGTERM)
    wait_until("the node stops", has_stopped, pause=0.05)


def run(options: argparse.Namespace, scratch: Path) -> None:
    with local_cluster(options, scratch / "cluster") as local:
        local.cli("workload", "load", "--keys", options.keys, "--ranges", options.ranges)
        lengths = lasting(options.warm_up, options.restarts * options.every + WINDOW_SECONDS)
        with local.cli.started("workload", "run", "--keys", options.keys, "--rate", options.rate, *lengths) as running:
            first = time.time() + options.warm_up + 2 * WINDOW_SECONDS
            stops = [first + number * options.every for number in range(options.restarts)]
            for number, moment in enumerate(stops):
                sleep_until(moment)
                stop(local.nodes[number % NODES])
                local.start()
            report = running.answer()
    rows = [{"second": round(start_of(window) - first), "write_p99_ms": round(window["writes"]["p99_ms"], 1),
             "longest_ms": round(longest_ms(window), 1),
             "sigterms": sum(start_of(window) <= moment < end_of(window) for moment in stops)}
            for window in report["windows"]]
    show(options, {"windows": rows, "errors": report["errors"], "longest_stall_ms": report["longest_stall_ms"]})
