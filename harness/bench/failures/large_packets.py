"""Times writes while one of three nodes loses large packets. It needs root.

The first node loses them to and from the others. For each client it prints the writes that were slow or failed, by the
second of the fault in which they began. See docs/known-issues.md."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import resp
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import Options
from harness.bench.common.report import Figures, show
from harness.bench.failures.redis_writer import send_until
from harness.cluster import Node
from harness.faults.local import isolation

NODES = 3
PACKET_BYTES_MAX = 1400
VALUE_BYTES = (10, 3000)
KEYS = "abcdef"
PAUSE_SECONDS = 0.05
SLOW_SECONDS = 2


def parse(parser: Options) -> argparse.Namespace:
    parser.option("--clients", 3, "connections to each node for each size of value")
    parser.option("--seconds", 90, "how long the fault lasts")
    parser.usual(heap="1g")
    options = parser.parse()
    isolation.enter()
    return options


def write(node: Node, value_bytes: int, start: float, seconds: int) -> Figures:
    requests = [resp.encode([("SET", key, "v" * value_bytes)]) for key in KEYS]
    outcomes = send_until(start + seconds, node.redis_address, requests, PAUSE_SECONDS)
    return {"writes": len(outcomes),
            "slow": [f"at {sent_at - start:.0f} s: {answer} after {taken:.1f} s" for sent_at, answer, taken in outcomes
                     if taken > SLOW_SECONDS or answer != "OK"]}


def run(options: argparse.Namespace, scratch: Path) -> None:
    hosts = [isolation.Host(number + 1) for number in range(NODES)]
    with Nodes(options, scratch, hosts=hosts) as nodes:
        nodes.form()
        nodes.cli("range", "split", *KEYS)
        for node in nodes:
            resp.ask(node.redis_address, None, [("SET", key, "v") for key in KEYS])
        lossy, *others = hosts
        for other in others:
            lossy.drop_large_packets_from(other, PACKET_BYTES_MAX)
            other.drop_large_packets_from(lossy, PACKET_BYTES_MAX)
        start = time.monotonic()
        with ThreadPoolExecutor(NODES * len(VALUE_BYTES) * options.clients) as threads:
            writers = {f"{size} bytes through node {number}":
                       [threads.submit(write, node, size, start, options.seconds) for _ in range(options.clients)]
                       for number, node in enumerate(nodes, 1) for size in VALUE_BYTES}
    show(options, {name: [client.result() for client in clients] for name, clients in writers.items()})
