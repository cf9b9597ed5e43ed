"""Switches two clusters over and back under traffic with transfers."""

import argparse
import contextlib
import itertools
import time
from pathlib import Path

from harness import network
from harness.bench.common.load import end_of, traffic_until_stopped
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import changed
from harness.bench.common.report import note, show
from harness.bench.drill.disaster import Drill
from harness.cluster import PORTS_PER_NODE
from harness.command_line import CommandLine
from harness.waits import Failed


def two_sites(options: argparse.Namespace, scratch: Path, running: contextlib.ExitStack) -> list[CommandLine]:
    """The clients and the command are at the first site."""
    count, hosts = options.nodes, []
    if options.site_ms:
        net = running.enter_context(network.Network(2 * count, options.client_cores))
        hosts = net.hosts
        net.set_round_trip(hosts[count:], net.others(*hosts[count:]), options.site_ms)
    cores = itertools.cycle((options.cores or "").split("/"))
    sites = []
    for first in (0, count):
        own = changed(options, base_port=options.base_port + first * PORTS_PER_NODE,
                      cores=options.cores and "/".join(itertools.islice(cores, count)))
        sites.append(running.enter_context(Nodes(own, scratch / f"site{first}", hosts=hosts[first:first + count])))
    return [site.cli.on(options.client_cores) for site in sites]


def run(options: argparse.Namespace, scratch: Path) -> None:
    options.uri, options.notes = options.uri or scratch / "collection", scratch / "notes.json"
    record = scratch / "record"
    with contextlib.ExitStack() as running:
        source, standby = two_sites(options, scratch, running)
        options.source, options.standby = (",".join(site.addresses) for site in (source, standby))
        source("init")
        source("workload", "load", "--keys", options.keys, "--ranges", options.ranges)
        Drill(options).protect()
        pauses, commands, began = [], [], []
        with traffic_until_stopped(source, "--ledger", "--keys", options.keys, "--skew", options.skew,
                                   "--rate", options.rate * options.nodes, "--connections", options.connections,
                                   "--record", record) as traffic:
            time.sleep(options.seconds)
            for _ in range(options.switches):
                start = time.monotonic()
                began.append(time.time())
                pauses.append(source("switchover", "--to", ",".join(standby.addresses))["pause_seconds"])
                commands.append(round(time.monotonic() - start, 1))
                note(f"paused for {pauses[-1]} s")
                source, standby = standby, source
                time.sleep(options.between)
            report = traffic.report()
        for window in report["windows"]:
            begun = sum(moment < end_of(window) for moment in began)
            times = (f"{kind} p50 {window[kind]['p50_ms']:.0f}, p99 {window[kind]['p99_ms']:.0f} ms"
                     for kind in ("reads", "writes"))
            note(f"{begun:2} switches begun: {window['errors']:6} errors; " + "; ".join(times))
        figures = {"pause_seconds": pauses, "command_seconds": commands,
                   "worst_in_each_window_ms": [round(window["writes"]["max_ms"]) for window in report["windows"]],
                   **{name: report[name] for name in ("ops_per_second", "longest_stall_ms", "errors", "wrong_answers")}}
        show(options, figures)
        source("workload", "audit", "--keys", options.keys)
        source("workload", "check", "--record", record, "--restored", "--as-of", source("fingerprint")["as_of"])
    if report["errors"]:
        raise Failed(f"requests failed: {report['errors_by_code']} {report['error_examples']}")
