"""Shows what the one order of reads and writes costs.

hot, warm, even  78% gets and 22% puts at a fixed rate, with a skew of 0.99, 0.9 and none
peak             the hot keys, as fast as they go
multi-hot        four multi-gets of ten keys to each put, as fast as they go; multi-even has no skew
puts             only puts, on a cluster of one node

The range loops' CPU, under 'ranges', is disturbed less than a rate by other work on the machine.
"""

import argparse
import itertools
from collections.abc import Iterator
from pathlib import Path

from harness.bench.common.load import UNIFORM, data_of
from harness.bench.common.options import Options, changed
from harness.bench.common.product import local_cluster, pids_of
from harness.bench.common.report import Figures, show_each
from harness.bench.traffic.sampling import sampled

MULTI_GETS = ["--mix", "multiget=80,put=20", "--in-flight", 256]


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(keys=200_000, rate=20_000, warm_up=8, seconds=10, heap="4g", memory="3GiB")
    parser.selection("--traffic", ["peak", "hot", "warm", "even", "multi-hot", "multi-even", "puts"])
    return parser.parse_placed()


def measure(names: list[str], options: argparse.Namespace, folder: Path) -> Iterator[Figures]:
    shapes = {
        "hot": ["--rate", options.rate],
        "warm": ["--rate", options.rate, "--skew", 0.9],
        "even": ["--rate", options.rate, *UNIFORM],
        "peak": [],
        "multi-hot": MULTI_GETS,
        "multi-even": [*MULTI_GETS, *UNIFORM],
        "puts": ["--mix", "put=1", *UNIFORM],
    }
    if not names:
        return
    with local_cluster(options, folder) as local:
        client = local.cli.on(options.client_cores)
        client("workload", "load", *data_of(options), "--ranges", 48)
        for name in names:
            yield {"traffic": name} | sampled(client, pids_of(local), [*data_of(options), *shapes[name]],
                                              options.warm_up, options.seconds, settle=options.seconds / 3)


def run(options: argparse.Namespace, scratch: Path) -> None:
    alone = changed(options, nodes=1, cores=options.cores.replace("/", ","))
    show_each(options, itertools.chain(
        measure([name for name in options.traffic if name != "puts"], options, scratch / "three"),
        measure([name for name in options.traffic if name == "puts"], alone, scratch / "one")))
