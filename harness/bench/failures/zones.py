"""A loaded cluster in three zones, for the faults that strike under traffic."""

import argparse
import contextlib
import dataclasses
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.bench.common.nodes import Nodes
from harness.command_line import LAUNCHER, CommandLine

NORMAL_P99_MS = 50
# An open loop that no stall holds back, until it is stopped.
STEADY = ["--in-flight", 131072, "--warm-up", "1s", "--window", "1s"]


@contextlib.contextmanager
def loaded_zones(options: argparse.Namespace, scratch: Path, settings: dict[str, str], **more: Any) -> Iterator[Nodes]:
    with Nodes(options, scratch, zoned=True, **more) as nodes:
        nodes.form()
        for name, value in settings.items():
            nodes.cli.set(name, value)
        client = nodes.cli.on(options.client_cores)
        client("workload", "split", "--keys", options.keys, "--ranges", options.ranges)
        client("workload", "load", "--keys", options.keys)
        nodes.require_running()
        yield nodes


def own_client(nodes: Nodes, cores: str) -> CommandLine:
    """This checkout's, since earlier releases report only every five seconds."""
    return dataclasses.replace(nodes.cli, program=LAUNCHER, cores=cores)
