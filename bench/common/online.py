"""For `bench/drill online`: times an online restore from a slow bucket against an offline one, and reads beside it."""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from harness import resp
from harness.cluster import Node, loopback_addresses
from harness.command_line import CommandLine
from harness.waits import Failed

from . import slow_bucket
from .product import KEY_BYTES, STILLFRAME, cluster_at, local_cluster
from .script import note

INCREMENTALS = 24
CHANGED_SHARE = 0.12
CHANGING_SECONDS = 20
READERS = 128
SETTLE_SECONDS = 5

Figures = dict[str, Any]


def make_chain(options: argparse.Namespace, scratch: Path, source: Path) -> None:
    """An encrypted full and a day's hourly incrementals."""
    source.mkdir(parents=True)
    key, chain = ["--key-file", source / "key"], source / "chain"
    alone = argparse.Namespace(**vars(options) | {"nodes": 1, "cores": None})
    with local_cluster(alone, scratch / "alone") as cluster:
        cli = cluster.cli
        cli.set("export.rate", "unlimited")
        cli.offline("backup", "new-key", source / "key")
        cli("workload", "load", "--keys", options.keys, "--ranges", 8)
        cli("backup", "create", chain, *key)
        start = time.time_ns()
        cli("workload", "run", "--keys", options.keys, "--mix", "put=1", "--distribution", "uniform", "--warm-up", "0s",
            "--rate", round(options.keys * CHANGED_SHARE / CHANGING_SECONDS), "--duration", f"{CHANGING_SECONDS}s")
        period = (time.time_ns() - start) // INCREMENTALS
        for number in range(1, INCREMENTALS + 1):
            cli("backup", "create", chain, *key, "--incremental", "--as-of", start + number * period)
    shutil.rmtree(scratch / "alone")
    (source / "fingerprint").write_text(cli.offline("fingerprint", chain, *key)["fingerprint"])


def _serve(folder: Path, delay_seconds: float, pipe: Connection) -> None:
    with slow_bucket.serving(folder, delay_seconds, takes_holds=True) as bucket:
        pipe.send(bucket.uri)
        pipe.recv()
        pipe.send(bucket.requests)


@contextlib.contextmanager
def new_site(options: argparse.Namespace, scratch: Path, source: Path,
             figures: Figures) -> Iterator[tuple[CommandLine, list[object]]]:
    """Unformed nodes, and the words that name the chain. The bucket has its own process, to delay no reader."""
    ours, theirs = multiprocessing.Pipe()
    bucket = multiprocessing.Process(target=_serve, args=(source / "chain", options.delay_ms / 1000, theirs),
                                     daemon=True)
    bucket.start()
    addresses = loopback_addresses(options.base_port, options.nodes)
    cores = options.cores.split("/") if options.cores else [None]
    with contextlib.ExitStack() as running:
        running.callback(shutil.rmtree, scratch / "nodes")
        for number, address in enumerate(addresses):
            running.enter_context(Node(STILLFRAME, scratch / "nodes" / str(number), address,
                                       ["--join", ",".join(addresses), "--memory", options.memory],
                                       cores[number % len(cores)], environment={"STILLFRAME_HEAP": options.heap}))
        time.sleep(SETTLE_SECONDS)
        cli = cluster_at(*addresses).on(options.client_cores)
        yield cli, [ours.recv(), "--key-file", source / "key"]
        ours.send("stop")
        figures["bucket_requests"] = ours.recv()
        cli.set("export.rate", "unlimited")
        if cli("fingerprint")["fingerprint"] != (source / "fingerprint").read_text():
            raise Failed("the restored cluster differs from the collection")


def random_key(options: argparse.Namespace) -> str:
    return "acct/" + str(random.randrange(options.keys)).zfill(KEY_BYTES - len("acct/"))


def timed_read(address: str, key: str, due: float) -> float:
    [value] = resp.ask(resp.redis_address(address), None, [["GET", key]])
    if value is None:
        raise Failed(f"{key} was called absent")
    return time.monotonic() - due


def offline(options: argparse.Namespace, scratch: Path, source: Path) -> Figures:
    figures: Figures = {}
    with new_site(options, scratch, source, figures) as (cli, chain):
        start = time.monotonic()
        figures["job_seconds"] = cli("init", "--restore", *chain)["elapsed_seconds"]
        figures["first_read_seconds"] = time.monotonic() - start
    return figures


def online(options: argparse.Namespace, scratch: Path, source: Path) -> Figures:
    """Reads are timed from when they were due. One that was faster than the bucket was of a loaded key."""
    figures: Figures = {}
    with new_site(options, scratch, source, figures) as (cli, chain), ThreadPoolExecutor(READERS) as readers:
        start = time.monotonic()
        job = cli("init", "--restore", *chain, "--online")["job"]
        figures["command_seconds"] = time.monotonic() - start
        with cli.started("job", "wait", job) as waiting:
            reads = [readers.submit(timed_read, cli.addresses[0], random_key(options), time.monotonic())]
            reads[0].result()
            figures["first_read_seconds"] = time.monotonic() - start
            new_key = random_key(options) + "+"
            writes = [["SET", new_key, "1", "NX"], ["DEL", new_key]]
            if resp.ask(resp.redis_address(cli.addresses[0]), None, writes) != ["OK", 1]:
                raise Failed("the first write was not applied")
            figures["first_write_seconds"] = time.monotonic() - start
            due = time.monotonic()
            while waiting.process.poll() is None:
                reads.append(readers.submit(timed_read, random.choice(cli.addresses), random_key(options), due))
                due += 1 / options.reads
                time.sleep(max(0.0, due - time.monotonic()))
            figures["job_seconds"] = waiting.answer()["elapsed_seconds"]
        slow = sorted(read.result() for read in reads if read.result() >= options.delay_ms / 1000)
        figures |= {"reads": len(reads), "closed_reads": len(slow)}
        figures |= {f"closed_{name}_seconds": slow[int(share * (len(slow) - 1) + 0.5)]
                    for name, share in (("median", 0.5), ("p99", 0.99), ("worst", 1)) if slow}
    return figures


def run(options: argparse.Namespace, scratch: Path) -> None:
    os.environ.update(slow_bucket.ENVIRONMENT)
    source = Path(options.uri).resolve() if options.uri else scratch / "source"
    if not (source / "fingerprint").exists():
        make_chain(options, scratch, source)
    results = []
    for way in [offline, online] * options.repeats:
        figures = way(options, scratch, source)
        results.append({"restore": way.__name__} | {name: round(figure, 2) for name, figure in figures.items()})
        (note if options.json else print)(json.dumps(results[-1]))
    if options.json:
        print(json.dumps(results))
