"""Three nodes on this machine, each with a limit on all of its memory, the page cache included. It needs root."""

import argparse
import shutil
from pathlib import Path

from harness.cluster import Node, loopback_addresses
from harness.command_line import ROOT

from .product import STILLFRAME, cluster_at

NODES = 3
UNDER_LIMIT = ["bash", "-c", 'source "$0"; limited "$@"', ROOT / "bench" / "limited.sh"]


class LimitedNodes:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        addresses = loopback_addresses(options.base_port, NODES)
        self.directory = directory
        self.cli = cluster_at(*addresses)
        self.nodes = [
            Node(STILLFRAME, directory / f"node{index}", address,
                 ["--zone", f"zone{index}", "--join", ",".join(addresses), "--memory", options.memory],
                 cores=options.cores.split("/")[index] if options.cores else None,
                 launcher=[*UNDER_LIMIT, address.rpartition(":")[2]],
                 environment={"MEMORY_LIMIT": options.memory_limit, "STILLFRAME_HEAP": options.heap})
            for index, address in enumerate(addresses)
        ]

    def start_empty(self, index: int) -> None:
        """Starts a node on an empty disk, in place of any that runs."""
        self.erase(index)
        self.nodes[index].start()

    def start_all_empty(self) -> None:
        self.erase_all()
        for node in self.nodes:
            node.start()
        for node in self.nodes:
            node.await_listening()

    def erase(self, index: int) -> None:
        self.nodes[index].stop()
        shutil.rmtree(self.nodes[index].folder, ignore_errors=True)

    def erase_all(self) -> None:
        for index in range(NODES):
            self.erase(index)
