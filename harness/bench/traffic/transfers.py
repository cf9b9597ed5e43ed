"""Shows how many transfers three nodes make, and what each costs them in CPU.

pay      between any two accounts, as fast as the nodes take them
charge   the same, and each also credits one fee account
skewed   between accounts of which a few are very hot
steady   charges at a fixed rate
backup   the same, while full backups follow one another
crowd    the same again, from so many clients that the nodes' loops work in turns
ledger   gets and writes of every kind at a fixed rate, with a fifth of the writes being transfers
put, get of single keys, for comparison

CPU is in microseconds a transfer, over all nodes, by kind of thread. At the end the money must add up.
"""

import argparse
import time
from pathlib import Path

from harness.bench.common.load import UNIFORM, data_of
from harness.bench.common.options import Options
from harness.bench.common.product import local_cluster, pids_of
from harness.bench.common.report import Figures, show_each
from harness.bench.traffic.sampling import sampled
from harness.cluster import LocalCluster

SETTLE_SECONDS = 4


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(keys=1_000_000, ranges=48, rate=40_000, warm_up=30, seconds=10, heap="4g", memory="3GiB")
    parser.option("--in-flight", 2048, "how many transfers are under way at once")
    parser.selection("--traffic", ["pay", "charge", "skewed", "steady", "backup", "crowd", "ledger", "put", "get"])
    return parser.parse_placed()


def measure(name: str, options: argparse.Namespace, local: LocalCluster, collection: Path) -> Figures:
    def pass_time(seconds: float) -> None:
        end = time.monotonic() + seconds
        while name in ("backup", "crowd") and time.monotonic() < end:
            local.cli("backup", "create", collection)
        time.sleep(max(0.0, end - time.monotonic()))

    peak = ["--in-flight", options.in_flight]
    traffic = {
        "pay": ["--mix", "pay=1", *UNIFORM, *peak],
        "charge": ["--mix", "charge=1", *UNIFORM, *peak],
        "skewed": ["--mix", "pay=1", "--skew", 0.99, *peak],
        "steady": ["--mix", "charge=1", *UNIFORM, "--rate", options.rate],
        "backup": ["--mix", "charge=1", *UNIFORM, "--rate", options.rate],
        "crowd": ["--mix", "charge=1", *UNIFORM, "--rate", options.rate, "--connections", 80],
        "ledger": ["--ledger", "--skew", 0.9, "--rate", options.rate, "--connections", 80],
        "put": ["--mix", "put=1", *UNIFORM, *peak],
        "get": ["--mix", "get=1", *UNIFORM, *peak],
    }[name]
    warm_up = options.warm_up if name == options.traffic[0] else SETTLE_SECONDS
    return {"traffic": name} | sampled(local.cli.on(options.client_cores), pids_of(local), data_of(options) + traffic,
                                       warm_up, options.seconds, SETTLE_SECONDS, pass_time)


def run(options: argparse.Namespace, scratch: Path) -> None:
    with local_cluster(options, scratch / "cluster") as local:
        generator = local.cli.on(options.client_cores)
        generator("workload", "load", *data_of(options), "--ranges", options.ranges)
        show_each(options, (measure(name, options, local, scratch / "backups") for name in options.traffic))
        generator("workload", "audit", "--keys", options.keys)
