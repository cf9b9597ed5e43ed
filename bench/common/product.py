"""The harness as benchmarks use it: long limits, progress on the terminal, and clusters sized by a script's options."""

import argparse
import os
from pathlib import Path

from harness.cluster import LocalCluster
from harness.command_line import LAUNCHER, CommandLine

from .script import STEP_SECONDS_MAX

STILLFRAME = os.environ.get("STILLFRAME", LAUNCHER)
KEY_BYTES = 24
SIZES = ("nodes", "base_port", "heap", "memory", "cores")


def cluster_at(*addresses: str) -> CommandLine:
    return CommandLine(STILLFRAME, list(addresses), os.environ.get("STILLFRAME_CERTS"), shows_progress=True,
                       seconds_max=STEP_SECONDS_MAX, offline_seconds_max=STEP_SECONDS_MAX)


def local_cluster(options: argparse.Namespace, folder: Path, *more: object) -> LocalCluster:
    """It takes those of `SIZES` that the script has."""
    given = {name.replace("_", "-"): getattr(options, name, None) for name in SIZES}
    return LocalCluster(cluster_at(), folder, *(f"--{name}={size}" for name, size in given.items() if size), *more)
