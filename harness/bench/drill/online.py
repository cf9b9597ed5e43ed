"""Times an online restore from a slow bucket against an offline one, and reads beside it."""

import argparse
import contextlib
import os
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import resp
from harness.bench.common import slow_bucket
from harness.bench.common.load import KEY_BYTES
from harness.bench.common.nodes import Nodes
from harness.bench.common.product import require_fingerprint
from harness.bench.common.report import Figures, show_each
from harness.bench.common.source import Source
from harness.command_line import CommandLine
from harness.waits import Failed

READERS = 128
SETTLE_SECONDS = 5


@contextlib.contextmanager
def new_site(options: argparse.Namespace, scratch: Path, source: Source,
             figures: Figures) -> Iterator[tuple[CommandLine, list[object]]]:
    """Unformed nodes, and the words that name the chain."""
    with (slow_bucket.serving(source.chain, options.delay_ms / 1000, takes_holds=True) as bucket,
          Nodes(options, scratch / "nodes") as nodes):
        time.sleep(SETTLE_SECONDS)
        cli = nodes.cli.on(options.client_cores)
        yield cli, [bucket.uri, *source.key]
        figures["bucket_requests"] = bucket.requests
        require_fingerprint(cli, source.facts["chain"])


def random_key(options: argparse.Namespace) -> str:
    return "acct/" + str(random.randrange(options.keys)).zfill(KEY_BYTES - len("acct/"))


def timed_read(address: str, key: str, due: float) -> float:
    [value] = resp.ask(resp.redis_address(address), None, [["GET", key]])
    if value is None:
        raise Failed(f"{key} was called absent")
    return time.monotonic() - due


def offline(options: argparse.Namespace, scratch: Path, source: Source) -> Figures:
    figures: Figures = {}
    with new_site(options, scratch, source, figures) as (cli, chain):
        start = time.monotonic()
        figures["job_seconds"] = cli("init", "--restore", *chain)["elapsed_seconds"]
        figures["first_read_seconds"] = time.monotonic() - start
    return figures


def online(options: argparse.Namespace, scratch: Path, source: Source) -> Figures:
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
    source = Source(options, scratch, options.uri)

    def measure(way: Callable[..., Figures]) -> Figures:
        figures = way(options, scratch, source)
        return {"restore": way.__name__} | {name: round(figure, 2) for name, figure in figures.items()}

    show_each(options, map(measure, [offline, online] * options.repeats))
