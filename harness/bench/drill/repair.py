"""Destroys two nodes under load, and has `range repair` bring their ranges back."""

import argparse
import time
from pathlib import Path

from harness.bench.common.product import cluster_at
from harness.bench.common.report import MB, show
from harness.bench.drill.disaster import RANGES_PER_NODE
from harness.faults.majorities.clients import Clients
from harness.faults.majorities.judge import decoded
from harness.faults.majorities.run import Losses
from harness.waits import Failed, wait_until


def run(options: argparse.Namespace, scratch: Path) -> None:
    with Losses(cluster_at(), scratch, options.base_port, options.nodes, options.heap, options.memory) as losses:
        cluster = losses.cli
        losses.form()
        cluster("workload", "load", "--keys", options.keys, "--ranges", RANGES_PER_NODE * options.nodes)
        losses.protect()
        losses.await_health()
        ranges = {decoded(found["start"]): found["bytes"] for found in cluster("range", "list")["ranges"]}
        stems = [start + "+" for start in ranges]
        traffic = ["workload", "run", "--payments", "--keys", options.keys, "--rate", options.rate * options.nodes]
        clients = Clients([node.redis_address for node in losses.nodes], stems)
        with cluster.started(*traffic, "--duration", "1h"), clients:
            time.sleep(options.seconds)
            victims, _ = losses.choose()
            lost_at = time.monotonic()
            losses.destroy(victims)
            report = losses.repair(victims)
            repaired_at = time.monotonic()
            wait_until("a write to every range", lambda: clients.served_since(repaired_at) == set(stems))
        judge = losses.judge(clients.writes, stems)
    if judge.violations:
        raise Failed("; ".join(judge.violations[:10]))
    gone = [node.redis_address for node in victims.values()]
    healthy = [write for write in clients.writes if write.address not in gone and len(write.stems) == 1
               and not judge.is_repaired(write.stems[0]) and not judge.was_held(write.stems[0])]
    figures = {"spans": len(report["spans"]),
               "repaired_mb": round(sum(size for start, size in ranges.items() if judge.is_repaired(start)) / MB),
               "every_key_served_after_seconds": round(repaired_at - lost_at, 1),
               "acknowledged_writes": sum(write.timestamp is not None for write in clients.writes),
               "lost_writes": judge.lost, "named_transactions": len(report["transactions"]),
               "failed_writes_in_healthy_ranges": sum(write.timestamp is None for write in healthy)}
    show(options, figures)
