"""Measures the peak rate of puts as each node gets more cores.

The nodes take the first cores that this process may use, and the load generator takes the rest. To leave the disk out,
give --dir /dev/shm.
"""

import argparse
from pathlib import Path

from harness.bench.common.load import UNIFORM, data_of
from harness.bench.common.options import Options, allowed_cores, changed
from harness.bench.common.product import local_cluster, pids_of
from harness.bench.common.report import Figures, show_each
from harness.bench.traffic.sampling import sampled

CLIENT_CORES_MIN = 2


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(nodes=1, keys=1_000_000, ranges=48, warm_up=10, seconds=10, heap="4g", memory="3GiB", base_port=7600)
    parser.option("--node-cores", [2, 4, 8, 16], "each node's cores, in each step", type=int, nargs="+")
    parser.option("--mix", "put=1", "as for `stillframe workload run`")
    parser.option("--in-flight", 3072, "requests unanswered at once, for each core of a node")
    options = parser.parse()
    if options.nodes * max(options.node_cores) + CLIENT_CORES_MIN > len(allowed_cores()):
        parser.error(f"--node-cores must leave the load generator at least {CLIENT_CORES_MIN} cores")
    return options


def measure(count: int, options: argparse.Namespace, folder: Path) -> Figures:
    allowed = allowed_cores()
    cores = "/".join(",".join(allowed[node * count:(node + 1) * count]) for node in range(options.nodes))
    clients = allowed[options.nodes * count:]
    with local_cluster(changed(options, cores=cores), folder) as local:
        client = local.cli.on(",".join(clients))
        client("workload", "load", *data_of(options), "--ranges", options.ranges)
        traffic = [*data_of(options), "--mix", options.mix, *UNIFORM,
                   "--threads", min(len(clients), options.nodes * count + 2),
                   "--in-flight", options.in_flight * count * options.nodes]
        figures = sampled(client, pids_of(local), traffic, options.warm_up, options.seconds, settle=2)
    return {"cores": count, "generator_cores": len(clients)} | figures


def run(options: argparse.Namespace, scratch: Path) -> None:
    show_each(options, (measure(count, options, scratch / "cluster") for count in options.node_cores))
