"""Overloads a cluster under steady traffic, and prints that traffic's figures for each five seconds.

  zone   freezes every node of one zone with SIGSTOP
  burst  adds a second load generator, which offers --burst-rate more operations a second

Choose a --rate that the cluster carries with room to spare.
"""

import argparse
import os
import time
from pathlib import Path

from harness.bench.common.load import answers_per_second, lasting, start_of
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import Options
from harness.bench.common.report import Figures, show
from harness.bench.common.timing import WINDOW_SECONDS, sleep_until, whole_windows
from harness.bench.failures import strikes
from harness.bench.failures.zones import loaded_zones

IN_FLIGHT = 262_144


def parse(parser: Options) -> argparse.Namespace:
    parser.add_argument("trouble", choices=["zone", "burst"])
    parser.usual(nodes=6, keys=500_000, ranges=600, rate=100_000, warm_up=15, cores=None, client_cores=None, logs=None,
                 base_port=7600, heap=os.environ.get("STILLFRAME_HEAP", "3g"), memory="1GiB")
    parser.option("--burst-rate", 400_000, "operations a second of the burst")
    parser.option("--seconds", 20, "how long the trouble lasts")
    parser.option("--after", 25, "seconds to watch afterwards")
    parser.option("--clients", 48, "in each generator")
    parser.add_argument("--redis", action="store_true", help="send the traffic through the Redis protocol")
    return parser.parse()


def measure(options: argparse.Namespace, nodes: Nodes) -> Figures:
    def traffic(rate: int, warm_up: int, seconds: int) -> list[object]:
        redis = ["--redis", ",".join(node.redis_address for node in nodes)] if options.redis else []
        return ["workload", "run", "--keys", options.keys, "--skew", 0.9, "--rate", rate, "--in-flight", IN_FLIGHT,
                "--connections", options.clients, *lasting(warm_up, seconds), *redis]

    client, reports = nodes.cli.on(options.client_cores), {}
    seconds = 2 * WINDOW_SECONDS + options.seconds + options.after
    with client.started(*traffic(options.rate, options.warm_up, seconds)) as running:
        begins = whole_windows(time.time() + options.warm_up) + 2 * WINDOW_SECONDS
        sleep_until(begins)
        if options.trouble == "zone":
            with strikes.frozen(*nodes.last_zone):
                time.sleep(options.seconds)
        else:
            reports["burst"] = client(*traffic(options.burst_rate, 0, options.seconds - WINDOW_SECONDS))
        reports["steady"] = running.answer()
    return {name: {"windows": [row_of(window, begins) for window in report["windows"]],
                   "errors": report["errors_by_code"], "longest_stall_ms": report["longest_stall_ms"]}
            for name, report in reports.items()}


def row_of(window: Figures, begins: int) -> Figures:
    return {"second": round(start_of(window) - begins), "answers_per_second": answers_per_second([window]),
            "errors": window["errors"], "read_p99_ms": round(window["reads"]["p99_ms"]),
            "write_p50_ms": round(window["writes"]["p50_ms"]), "write_p99_ms": round(window["writes"]["p99_ms"])}


def run(options: argparse.Namespace, scratch: Path) -> None:
    flags = os.environ.get("STILLFRAME_JAVA_OPTS", f"-Xms{options.heap} -XX:+AlwaysPreTouch")
    with loaded_zones(options, scratch, {}, environment={"STILLFRAME_JAVA_OPTS": flags}) as nodes:
        show(options, measure(options, nodes))
