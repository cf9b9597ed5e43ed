"""Measures what one bad node, or a far zone, costs the clients. It needs root.

The zones are 1.5 ms apart, and the clients are in the first. They send the ledger's mix, with transfers, beside
continuous backup and throttled fulls. The faults strike in turn, at the last node or zone, and each is then healed.

  lossy        It loses 5% of its packets, each way
  late         It sends 100 ms late
  flapping     Its link is down for 0.5 s in every 2.5
  pausing      It is stopped for 0.5 s in every 2.5
  starved      It runs for 20 ms in every 200
  unreachable  The clients cannot reach it
  far          Its zone is 70 ms from the others
  all-lossy    All nodes lose 2% of their packets, and should keep their leases
  killed       It is killed, and later started again
  killed-meta  So is the metadata leader, whichever node that is
  frozen       It is stopped
  cut          Its link is down
  hiccup       It is stopped once, for 0.3 s, and should keep its leases
  none         Nothing happens

The load always comes from this checkout's client.
"""

import argparse
import contextlib
import dataclasses
import datetime
import re
import shutil
import statistics
import time
from pathlib import Path

from harness import network
from harness.bench.common.load import end_of, ending_between, traffic_until_stopped
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import Options
from harness.bench.common.probes import metrics_page
from harness.bench.common.product import NEVER
from harness.bench.common.report import Figures, note, show_each
from harness.bench.failures import strikes
from harness.bench.failures.zones import NORMAL_P99_MS, STEADY, loaded_zones, own_client
from harness.cluster import Node
from harness.waits import Failed, persist

ZONE_MS = 1.5
SETTLED_SECONDS = 5
METRICS_SECONDS_MAX = 120
SETTINGS = {"history.retention": "30s", "range.merge-after": "24h"}


def parse(parser: Options) -> argparse.Namespace:
    parser.option("--fault", ["lossy", "late", "flapping", "unreachable"], "what happens", nargs="+",
                  choices=re.findall(r"^  (\S+)", __doc__, re.MULTILINE))
    parser.usual(keys=300_000, ranges=700, rate=15_000, warm_up=40, heap="1500m", memory="512MiB", logs=None)
    parser.option("--cores", "0-2/3-5/6-8", "each node's cores, which also gives the number of nodes")
    parser.option("--client-cores", "9-10", "the cores of the load generator and of other commands")
    parser.option("--router-cores", "11", "the router's cores")
    parser.option("--seconds", 15, "for how long each fault lasts")
    parser.option("--return-seconds", 90, "the longest wait for a healed node's leases")
    options = parser.parse()
    network.isolate()
    return options


def heal(net: network.Network) -> None:
    everyone = net.others()
    net.set_loss(everyone, everyone, 0)
    net.set_delay(everyone, everyone, 0)
    net.set_zones([[net.here, *net.hosts[::3]], net.hosts[1::3], net.hosts[2::3]], ZONE_MS)


class Cluster:
    def __init__(self, options: argparse.Namespace, scratch: Path, net: network.Network, nodes: Nodes) -> None:
        self.options, self.scratch, self.net, self.nodes = options, scratch, net, nodes
        self.cli = dataclasses.replace(nodes.cli, cores=options.client_cores, shows_progress=False)

    def take_a_full(self) -> None:
        with contextlib.suppress(Failed):
            self.cli("backup", "create", self.scratch / "full", "--rate", "2MiB")
        shutil.rmtree(self.scratch / "full", ignore_errors=True)

    def metadata_leader(self) -> int:
        status = self.cli("status")
        [address] = [node["addr"] for node in status["nodes"] if node["id"] == status["meta_leader"]]
        return self.cli.addresses.index(address)

    def revocations_since(self, moment: float) -> list[int]:
        """How many ms after that moment each promise was revoked."""
        logs = "".join(node.log.read_text() for node in self.nodes)
        stamps = re.findall(r"^(\S+)Z .* free to elect", logs, re.MULTILINE)
        times = [datetime.datetime.fromisoformat(stamp + "+00:00").timestamp() for stamp in stamps]
        return sorted(round(1000 * (each - moment)) for each in times if each >= moment)

    def leases(self) -> list[int]:
        """From the nodes' metrics, since a command's JVM would delay the clients."""
        try:
            pages = [metrics_page(node.address) for node in self.nodes]
        except OSError as failure:
            raise Failed(f"a node has no metrics: {failure}") from None
        return [round(sum(map(float, re.findall(r"^stillframe_leases (\S+)", page, re.MULTILINE)))) for page in pages]


def strike(net: network.Network, fault: str, node: Node) -> contextlib.AbstractContextManager:
    victim = net.hosts[-1:]
    rest = net.others(*victim)
    match fault:
        case "flapping":
            return strikes.absences(lambda down: net.set_loss(victim, rest, down), 0.5, 2)
        case "pausing":
            return strikes.pausing(node, 0.5, 2)
        case "starved":
            return strikes.starved(node)
        case "killed" | "killed-meta":
            return strikes.killed(node)
        case "frozen":
            return strikes.frozen(node)
        case "hiccup":
            with strikes.frozen(node):
                time.sleep(0.3)
        case "cut":
            net.set_loss(victim, rest, 1)
        case "lossy":
            net.set_loss(victim, rest, 0.05)
        case "late":
            net.set_delay(victim, rest, 100)
        case "unreachable":
            net.set_loss(victim, [net.here], 1)
        case "far":
            net.set_round_trip(net.hosts[2::3], net.others(*net.hosts[2::3]), 70)
        case "all-lossy":
            net.set_loss(net.hosts, net.hosts, 0.02)
    return contextlib.nullcontext()


def undergo(cluster: Cluster, fault: str) -> Figures:
    options, victim = cluster.options, -1
    if fault == "killed-meta":
        victim = cluster.metadata_leader()
        time.sleep(SETTLED_SECONDS)
    before = cluster.leases()
    note(f"{time.strftime('%X')} {fault}, with leases {before}")
    struck = time.time()
    with strike(cluster.net, fault, cluster.nodes[victim]):
        time.sleep(options.seconds)
        ended = time.time()
    heal(cluster.net)
    healed, during, back_after = time.time(), persist(cluster.leases, METRICS_SECONDS_MAX), None
    warnings = cluster.cli("status")["warnings"]
    while back_after is None and time.time() < healed + options.return_seconds:
        if cluster.leases()[victim] >= 0.8 * sum(before) / len(before):
            back_after = round(time.time() - healed)
        time.sleep(1)
    return {"fault": fault, "times": (struck, ended, healed, time.time()), "leases_before": before,
            "leases_during": during, "warnings": warnings, "leases_back_after_seconds": back_after,
            "revoked_after_ms": cluster.revocations_since(struck)}


def effect_of(times: tuple[float, ...], windows: list[Figures]) -> Figures:
    struck, ended, healed, returned = times

    def p99s(some: list[Figures]) -> list[int]:
        return [round(window["write_requests"]["p99_ms"]) for window in some]

    def medians(some: list[Figures]) -> dict[str, float]:
        kinds = [kind for kind, figures in some[0].items() if isinstance(figures, dict) and "p99_ms" in figures]
        return {kind: round(statistics.median(window[kind]["p99_ms"] for window in some), 1) for kind in kinds}

    during = ending_between(windows, struck, ended)
    slow = [window for window in during if not 0 < window["write_requests"]["p99_ms"] <= NORMAL_P99_MS]
    return {
        "median_p99_ms_before": medians(ending_between(windows, struck - SETTLED_SECONDS, struck)),
        "median_p99_ms_settled": medians(ending_between(windows, struck + SETTLED_SECONDS, ended)),
        "slowest_ms": {kind: round(max(window[kind]["max_ms"] for window in during)) for kind in ("reads", "writes")},
        "write_p99_ms": p99s(during),
        "normal_after_seconds": round(end_of(slow[-1]) - struck, 1) if slow else 0,
        "errors": sum(window["errors"] for window in ending_between(windows, struck, returned)),
        "write_p99_ms_once_healed": p99s(ending_between(windows, healed, returned)),
    }


def measure(cluster: Cluster) -> list[Figures]:
    options = cluster.options
    cluster.cli("schedule", "create", cluster.scratch / "continuous", "--full", NEVER, "--continuous")
    shape = ["--keys", options.keys, "--ledger", "--skew", 0.9, "--rate", options.rate, "--connections", 6,
             "--threads", 1, *STEADY]
    with (strikes.repeating(cluster.take_a_full),
          traffic_until_stopped(own_client(cluster.nodes, options.client_cores), *shape) as traffic):
        time.sleep(options.warm_up)
        results = [undergo(cluster, fault) for fault in options.fault]
        windows = traffic.report()["windows"]
    return [result | effect_of(result.pop("times"), windows) for result in results]


def run(options: argparse.Namespace, scratch: Path) -> None:
    with network.Network(len(options.cores.split("/")), options.router_cores) as net:
        heal(net)
        with loaded_zones(options, scratch, SETTINGS, hosts=net.hosts) as nodes:
            show_each(options, measure(Cluster(options, scratch, net, nodes)))
