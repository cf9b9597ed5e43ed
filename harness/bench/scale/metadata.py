"""Measures the metadata group of a large cluster: its load, `status`, splits, and the death of its leader.

Five real nodes form the metadata group. All others are stand-ins in one process, which hold no data, but report over
real connections. Each has news of five ranges a second, answers a split at once, and refuses every move.

The defaults need 12 GB of memory, 15,000 open files, and the ports from --base-port to 100 + --nodes above it.
"""

import argparse
import subprocess
from pathlib import Path

from harness.bench.common.generator import java_program, with_jdk
from harness.bench.common.options import Options, changed
from harness.bench.common.product import local_cluster
from harness.bench.common.timing import STEP_SECONDS_MAX
from harness.command_line import ROOT
from harness.waits import Failed

REAL_NODES = 5
STAND_IN_PORTS_FROM = 100
JAVA_FLAGS = ["-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10", "-Xmx1500m", "--enable-native-access=ALL-UNNAMED",
              "--sun-misc-unsafe-memory-access=allow", "-cp", ".simulator/classes:.simulator/lib/*"]


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(nodes=1000, seconds=20, heap="2g", base_port=7600)
    parser.option("--ranges", 1_000_000, "at least three times --nodes")
    parser.add_argument("--backups", action="store_true",
                        help="measure the start of four fulls and the lag of continuous backup instead")
    parser.add_argument("--prebuilt", action="store_true", help="run what `bench/simulate --build` has made")
    return parser.parse()


def run(options: argparse.Namespace, scratch: Path) -> None:
    if not options.prebuilt:
        with_jdk("bench/simulate --build")
    with local_cluster(changed(options, nodes=REAL_NODES, memory="128MiB"), scratch / "cluster") as local:
        command = [java_program(), *JAVA_FLAGS, *[f"-Dbackups={scratch}/backups"] * options.backups,
                   "io.stillframe.meta.agent.MetadataBenchmark", options.nodes, options.ranges, options.seconds,
                   options.base_port + STAND_IN_PORTS_FROM, *(f"{node['addr']}={node['pid']}" for node in local.nodes)]
        status = subprocess.run([*map(str, command)], cwd=ROOT, timeout=STEP_SECONDS_MAX).returncode
    if status != 0:
        raise Failed("the stand-ins have stopped with the error above")
