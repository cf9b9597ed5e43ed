"""The harness as benchmarks use it: long limits, progress on the terminal, and clusters sized by their options."""

import argparse
import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from harness.bench.common.timing import STEP_SECONDS_MAX
from harness.cluster import LocalCluster
from harness.command_line import LAUNCHER, CommandLine
from harness.waits import Failed, wait_until

STILLFRAME = os.environ.get("STILLFRAME", LAUNCHER)
SIZES = ("nodes", "base_port", "heap", "memory", "cores")
# A schedule's time that does not come during a run.
NEVER = "0 0 29 2 *"


def cluster_at(*addresses: str) -> CommandLine:
    return CommandLine(STILLFRAME, list(addresses), os.environ.get("STILLFRAME_CERTS"), shows_progress=True,
                       seconds_max=STEP_SECONDS_MAX, offline_seconds_max=STEP_SECONDS_MAX)


@contextlib.contextmanager
def local_cluster(options: argparse.Namespace, folder: Path, *more: object) -> Iterator[LocalCluster]:
    """A formed cluster, with those of `SIZES` that the benchmark has. Its data ends with it."""
    given = {name.replace("_", "-"): getattr(options, name, None) for name in SIZES}
    sizes = (f"--{name}={size}" for name, size in given.items() if size)
    with LocalCluster(cluster_at(), folder, *sizes, *more) as cluster:
        yield cluster
    shutil.rmtree(folder)


def pids_of(cluster: LocalCluster) -> list[int]:
    return [node["pid"] for node in cluster.nodes]


def form(cli: CommandLine, nodes: int) -> None:
    cli("init")
    wait_until("all nodes have joined", lambda: len(cli.live_nodes()) >= nodes)


def has_all_replicas(cli: CommandLine) -> bool:
    return cli("status")["under_replicated_ranges"] == 0


def await_no_jobs(cli: CommandLine) -> None:
    wait_until("the jobs have ended", lambda: all(job["state"] != "running" for job in cli("job", "list")["jobs"]))


def first_schedule(cli: CommandLine) -> dict:
    return cli("schedule", "list")["schedules"][0]


def fingerprint(cli: CommandLine) -> str:
    cli.set("export.rate", "unlimited")
    return cli("fingerprint")["fingerprint"]


def require_fingerprint(cli: CommandLine, expected: str) -> None:
    if (found := fingerprint(cli)) != expected:
        raise Failed(f"the fingerprint is {found}, but the source had {expected}")


def keep_compiler_threads() -> None:
    """For nodes that start later. A compiler thread that ended would take the record of its time with it."""
    given = os.environ.get("STILLFRAME_JAVA_OPTS", "")
    os.environ["STILLFRAME_JAVA_OPTS"] = f"-XX:-UseDynamicNumberOfCompilerThreads {given}"
