"""The steps that the controller of a large run takes.

Each step prints a line of JSON with its name, times and results. Keep these lines in one file for `bench/scale plot`. A
difference between fingerprints gives exit status 1.
"""

import argparse
import contextlib
import json
import statistics
import time
from pathlib import Path

from harness.bench.common import product
from harness.bench.common.options import Options
from harness.bench.common.report import MB
from harness.waits import Failed, wait_until

QUEUES_FILL_SECONDS = 5
JOB_FIGURES = ("job", "as_of", "elapsed_seconds", "done_bytes", "bytes", "scanned_bytes", "versions")
NODE_FIGURES = ("replicas", "leases", "requests_per_second", "write_p99_micros")


@contextlib.contextmanager
def step(name):
    result = {"step": name, "start": round(time.time(), 1)}
    try:
        yield result
    finally:
        print(json.dumps({**result, "end": round(time.time(), 1)}), flush=True)


def figures_of(job, nodes):
    rate = job["done_bytes"] / MB / job["elapsed_seconds"] / nodes
    return {**{name: job[name] for name in JOB_FIGURES}, "mb_per_second_per_node": round(rate, 1)}


def spread_of(values):
    return {"least": min(values), "median": statistics.median(values), "most": max(values), "count": len(values)}


def form(cluster, options):
    """Forms the cluster, waits for all its nodes, and spreads empty ranges over them."""
    with step("form"):
        product.form(cluster, options.nodes)
        cluster.set("history.retention", options.retention)
    with step("split"):
        cluster("workload", "split", "--keys", options.keys, "--ranges", options.ranges or 1)


def quiet(cluster, options):
    """Marks a time of traffic alone."""
    with step("no backup"):
        time.sleep(options.seconds)


def back_up(cluster, options, name, *flags):
    cluster.set("export.rate", options.export_rate)
    nodes = len(cluster.live_nodes())
    with step(name) as result:
        result.update(figures_of(cluster("backup", "create", options.uri, *flags), nodes))


def survey(cluster, _):
    """Shows who leads the metadata group, and how evenly the nodes are used."""
    with step("survey") as result:
        status = cluster("status")
        address = {node["id"]: node["addr"] for node in status["nodes"]}
        live = [node for node in status["nodes"] if node["live"]]
        result.update(meta_leader=address[status["meta_leader"]])
        result.update(meta_voters=[address[voter] for voter in status["meta_voters"]])
        result.update({name: status[name] for name in ("ranges", "under_replicated_ranges", "unavailable_ranges")})
        result.update({name: spread_of([node[name] for node in live]) for name in NODE_FIGURES})


def full(cluster, options):
    """Takes a full backup."""
    back_up(cluster, options, options.name or "full")


def incremental(cluster, options):
    """Takes an incremental backup."""
    back_up(cluster, options, options.name or "incremental", "--incremental")


def slow(cluster, options):
    """Lets a full backup crawl beside other jobs while ranges change, and then speeds it up."""
    cluster.set("export.rate", options.crawl_rate)
    with step("slow full") as result:
        job = cluster("backup", "create", options.uri, "--detach")["job"]
        wait_until("the backup has its timestamp", lambda: cluster("job", "show", job)["as_of"] != "0")
        time.sleep(QUEUES_FILL_SECONDS)
        # The other jobs only fill the queues. Their timestamps are later, so they protect nothing that the first needs.
        fillers = [cluster("backup", "create", uri, "--detach")["job"] for uri in options.filler_uri]
        time.sleep(QUEUES_FILL_SECONDS)
        result["queued_at_first"] = exports(cluster, "queued")
        result.update(cluster("workload", "reshape", "--duration", f"{options.seconds}s"))
        result.update(queued_at_last=exports(cluster, "queued"), running=exports(cluster, "running"))
        result["history_held_seconds"] = cluster("job", "show", job)["history_held_seconds"]
        for filler in fillers:
            cluster("job", "cancel", filler)
        cluster.set("export.rate", options.export_rate)
        result["sped_up_at"] = round(time.time(), 1)
        result.update(figures_of(cluster("job", "wait", job), len(cluster.live_nodes())))
    # A finished backup holds its history for only one retention, and later steps fingerprint that moment.
    cluster.set("history.retention", "4h")


def exports(cluster, state):
    return spread_of([node["exports"][state] for node in cluster.live_nodes()])


def fingerprint(cluster, options):
    """Hashes the cluster, as of --as-of if that is given, and compares the hash with --expect."""
    cluster.set("export.rate", options.export_rate)
    with step("fingerprint") as result:
        compare(result, cluster("fingerprint", *as_of_flags(options)), options)


def fingerprint_backup(cluster, options):
    """The same for the backups at --uri."""
    with step("fingerprint of the backup") as result:
        compare(result, cluster.offline("fingerprint", options.uri, *as_of_flags(options)), options)


def as_of_flags(options):
    return ["--as-of", options.as_of] if options.as_of else []


def compare(result, found, options):
    result.update(fingerprint=found["fingerprint"], keys=found["keys"])
    if options.expect not in (None, found["fingerprint"]):
        raise Failed(f"the fingerprint is {found['fingerprint']}, and not {options.expect}")


def restore(cluster, options):
    """Forms an empty cluster, and restores into it."""
    product.form(cluster, options.nodes)
    with step("restore") as result:
        result.update(figures_of(cluster("restore", options.uri, *as_of_flags(options)), options.nodes))


STEPS = {each.__name__.replace("_", "-"): each
         for each in (form, survey, quiet, full, incremental, slow, fingerprint, fingerprint_backup, restore)}


def parse(parser: Options) -> argparse.Namespace:
    parser.epilog = "steps:\n" + "\n".join(f"  {name:20}{each.__doc__}" for name, each in STEPS.items())
    parser.add_argument("steps", nargs="+", choices=STEPS, metavar="STEP", help="taken in the order given")
    parser.add_argument("--addr", required=True, help="some of the cluster's nodes, as HOST:PORT,...")
    parser.add_argument("--uri", help="the collection of backups")
    parser.add_argument("--filler-uri", nargs="+", default=[], help="others, for the jobs that 'slow' cancels")
    parser.add_argument("--retention", default="4h", help="the history that 'form' keeps (default: %(default)s)")
    parser.add_argument("--nodes", type=int, default=3, help="how many nodes to wait for")
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--ranges", type=int)
    parser.add_argument("--export-rate", default="200MiB", help="for each node (default: %(default)s)")
    parser.add_argument("--crawl-rate", default="1MiB", help="the same, while 'slow' crawls (default: %(default)s)")
    parser.add_argument("--seconds", type=int, default=60, help="how long 'quiet' lasts, and 'slow' crawls")
    parser.add_argument("--name", help="what to call a backup in the output")
    parser.add_argument("--as-of", help="a timestamp")
    parser.add_argument("--expect", help="a fingerprint")
    return parser.parse()


def run(options: argparse.Namespace, _: Path) -> None:
    for name in options.steps:
        STEPS[name](product.cluster_at(options.addr), options)
