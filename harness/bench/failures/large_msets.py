"""Floods three nodes with MSETs of very many keys, and times small SETs of another range meanwhile.

It prints the slowest small SET, and what each kind of client was answered. See docs/known-issues.md."""

import argparse
import collections
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import resp
from harness.bench.common.options import Options
from harness.bench.common.product import local_cluster
from harness.bench.common.report import show
from harness.bench.failures.redis_writer import Outcome, send_until

LARGE_PAUSE_SECONDS = 0.2
SMALL_PAUSE_SECONDS = 0.02
SMALL = resp.encode([("SET", "small", "1")])


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(base_port=7600, cores=None, heap="1g")
    parser.option("--clients", 12, "clients that send MSETs, each to its own range")
    parser.option("--keys", 500_000, "keys in each MSET")
    parser.option("--seconds", 40, "how long the flood lasts")
    parser.set_defaults(nodes=3)
    return parser.parse()


def mset(tag: str, keys: int) -> bytes:
    return resp.encode([("MSET", *itertools.chain.from_iterable((f"{tag}{key:05x}", "1") for key in range(keys)))])


def answers(outcomes: list[Outcome]) -> dict[str, int]:
    return collections.Counter(outcome.answer for outcome in outcomes)


def run(options: argparse.Namespace, scratch: Path) -> None:
    tags = [f"{{{chr(ord('a') + client)}}}" for client in range(options.clients)]
    # Encoding holds the interpreter's lock, which would delay the small SETs.
    requests = [mset(tag, options.keys) for tag in tags]
    with local_cluster(options, scratch / "cluster") as cluster:
        cluster.cli("range", "split", *tags)
        addresses = cluster.redis_addresses
        end = time.monotonic() + options.seconds
        with ThreadPoolExecutor(len(requests) + len(addresses)) as threads:
            floods = [threads.submit(send_until, end, address, [request], LARGE_PAUSE_SECONDS)
                      for address, request in zip(itertools.cycle(addresses), requests)]
            probes = [threads.submit(send_until, end, address, [SMALL], SMALL_PAUSE_SECONDS) for address in addresses]
        large = [outcome for flood in floods for outcome in flood.result()]
        small = [outcome for probe in probes for outcome in probe.result()]
    show(options, {"slowest_set_seconds": round(max(outcome.seconds for outcome in small), 2),
                   "sets": answers(small), "msets": answers(large)})
