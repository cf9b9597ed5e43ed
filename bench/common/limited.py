"""Three nodes on this machine, each with a limit on all of its memory, the page cache included. It needs root."""

import argparse
import dataclasses
import os
import shutil
from pathlib import Path

from harness.cluster import PORTS_PER_NODE, Node, loopback_addresses
from harness.command_line import ROOT
from harness.waits import Failed

from .probes import drop_from_page_cache
from .product import cluster_at
from .script import cores_in
from .variant import Variant

NODES = 3
LOG_CHARACTERS = 1000
UNDER_LIMIT = ["bash", "-c", 'source "$0"; limited "$@"', ROOT / "bench" / "limited.sh"]


class LimitedNodes:
    def __init__(self, options: argparse.Namespace, directory: Path, variant: Variant = Variant(),
                 number: int = 0) -> None:
        """Clusters that run at the same time need different numbers."""
        addresses = loopback_addresses(options.base_port + number * NODES * PORTS_PER_NODE, NODES)
        # Runs in other network namespaces may use the same ports, and must not share a limit with this one.
        network = os.stat("/proc/self/ns/net").st_ino
        self.directory = directory
        self.cli = dataclasses.replace(cluster_at(*addresses), program=variant.program)
        self.nodes = [
            Node(variant.program, directory / f"node{index}", address,
                 ["--zone", f"zone{index}", "--join", ",".join(addresses), "--memory", options.memory],
                 cores=options.cores.split("/")[index] if options.cores else None,
                 launcher=[*UNDER_LIMIT, f"{network}-{address.rpartition(':')[2]}"],
                 environment={"MEMORY_LIMIT": options.memory_limit, "STILLFRAME_HEAP": options.heap}
                 | variant.environment)
            for index, address in enumerate(addresses)
        ]

    def start_empty(self, index: int) -> None:
        """Starts a node on an empty disk, in place of any that runs."""
        self.erase(index)
        self.nodes[index].start()

    def start_all_empty(self) -> None:
        self.erase_all()
        self.start_all()

    def start_all(self) -> None:
        for node in self.nodes:
            # Pages that an earlier process cached would not count against the limit.
            drop_from_page_cache(node.folder.rglob("*"), sync=True)
            node.start()
        for node in self.nodes:
            node.await_listening()

    def pids(self) -> list[int]:
        return [node.process.pid for node in self.nodes if node.is_running()]

    def require_running(self) -> None:
        for node in self.nodes:
            if not node.is_running():
                raise Failed(f"{node.folder} has stopped with status {node.process.returncode}. Its log ends:\n"
                             f"{node.log.read_text()[-LOG_CHARACTERS:]}")

    def signal_all(self, number: int) -> None:
        for pid in self.pids():
            os.kill(pid, number)

    def move(self, cores: list[str]) -> None:
        """Gives each node other cores. Those that run must be frozen, or a new thread could be missed."""
        for node, own in zip(self.nodes, cores):
            node.cores = own
            for thread in os.listdir(f"/proc/{node.process.pid}/task") if node.is_running() else []:
                os.sched_setaffinity(int(thread), map(int, cores_in(own)))

    def stop_all(self) -> None:
        for node in self.nodes:
            node.stop()

    def erase(self, index: int) -> None:
        self.nodes[index].stop()
        shutil.rmtree(self.nodes[index].folder, ignore_errors=True)

    def erase_all(self) -> None:
        for index in range(NODES):
            self.erase(index)
