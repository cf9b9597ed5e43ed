"""Nodes that are started one by one, for what `stillframe local` cannot do: zones, hosts, limits and late forming."""

import argparse
import contextlib
import dataclasses
import os
import shutil
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.bench.common import product
from harness.bench.common.options import cores_in
from harness.bench.common.probes import drop_from_page_cache
from harness.cluster import Node, loopback_addresses
from harness.network import Host
from harness.waits import Failed, wait_until

ZONES = 3
HOST_PORT = 7400
LOG_CHARACTERS = 3000
# Until every node has heard of a setting, or a new process is past its start.
SETTLE_SECONDS = 5
UNDER_LIMIT = ["bash", "-c", 'source "$0"; limited "$@"', Path(__file__).with_name("limited.sh")]


class Nodes(Sequence[Node]):
    """A `with` block starts them, unformed, and erases them at its end.

    They are on the hosts if there are any, and otherwise on loopback. Of the options they take `base_port`, `nodes`,
    `cores`, `heap`, `memory`, `memory_limit` and `logs`, where the benchmark has them. The list of cores repeats.
    """

    def __init__(self, options: argparse.Namespace, folder: Path, *settings: object, zoned: bool = False,
                 hosts: Sequence[Host] = (), program: str | Path = product.STILLFRAME,
                 environment: dict[str, str] | None = None) -> None:
        given = {name: value for name, value in vars(options).items() if value}
        addresses = ([f"{host.ip}:{HOST_PORT}" for host in hosts]
                     or loopback_addresses(options.base_port, options.nodes))
        cores = given["cores"].split("/") if "cores" in given else [None]
        settings += ("--join", ",".join(addresses[:ZONES] if zoned else addresses), *["--insecure"] * bool(hosts))
        settings += ("--memory", given["memory"]) if "memory" in given else ()
        environment = {"STILLFRAME_HEAP": options.heap} | (environment or {})
        self.folder = folder
        self.cli = dataclasses.replace(product.cluster_at(*addresses), program=program)
        self._nodes = [
            Node(program, folder / f"node{index}", address, [*settings, *["--zone", f"zone{index % ZONES}"] * zoned],
                 cores[index % len(cores)], hosts[index].launcher if hosts else [], dict(environment),
                 Path(given.get("logs", folder), f"node{index}.log"))
            for index, address in enumerate(addresses)
        ]
        for node in self if "memory_limit" in given else []:
            # Runs in other network namespaces may use the same ports, and must not share a limit with this one.
            node.launcher += [*UNDER_LIMIT, f"{os.stat('/proc/self/ns/net').st_ino}-{node.address.split(':')[1]}"]
            node.environment.setdefault("MEMORY_LIMIT", options.memory_limit)

    def __len__(self) -> int:
        return len(self._nodes)

    def __getitem__(self, index: Any) -> Any:
        return self._nodes[index]

    def __enter__(self) -> "Nodes":
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self.erase_all)
            self.start_all_empty()
            on_failure.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.erase_all()

    @property
    def last_zone(self) -> list[Node]:
        return self[ZONES - 1::ZONES]

    def form(self) -> None:
        product.form(self.cli, len(self))

    def start_all(self) -> None:
        for node in self:
            # Pages that an earlier process cached would not count against a limit.
            drop_from_page_cache(node.folder.rglob("*"), sync=True)
            node.start()
        for node in self:
            node.await_listening()

    def start_all_empty(self) -> None:
        self.erase_all()
        self.start_all()

    def replace_last(self) -> None:
        """Starts it on an empty disk."""
        _erase(self[-1])
        self[-1].start()

    def begin_rebuild(self) -> None:
        """Replaces the last node. The copies crawl until finish_rebuild(), so that its start is not measured."""
        self.cli.set("replication.transfer-rate", "256KiB")
        time.sleep(SETTLE_SECONDS)
        self.replace_last()
        time.sleep(SETTLE_SECONDS)
        wait_until("the loss to show", lambda: not product.has_all_replicas(self.cli))

    def finish_rebuild(self, poll_seconds: float) -> None:
        self.cli.set("replication.transfer-rate", "unlimited")
        wait_until("whole ranges", lambda: product.has_all_replicas(self.cli), pause=poll_seconds)

    def pids(self) -> list[int]:
        return [node.process.pid for node in self if node.is_running()]

    def require_running(self) -> None:
        for node in self:
            if not node.is_running():
                raise Failed(f"{node.folder} has stopped with status {node.process.returncode}. Its log ends:\n"
                             f"{node.log.read_text()[-LOG_CHARACTERS:]}")

    def signal_all(self, number: int) -> None:
        for pid in self.pids():
            os.kill(pid, number)

    def move(self, cores: list[str]) -> None:
        """Gives each node other cores. Those that run must be frozen, or a new thread could be missed."""
        for node, own in zip(self, cores):
            node.cores = own
            for thread in os.listdir(f"/proc/{node.process.pid}/task") if node.is_running() else []:
                os.sched_setaffinity(int(thread), map(int, cores_in(own)))

    def stop_all(self) -> None:
        for node in self:
            node.stop()

    def erase_all(self) -> None:
        for node in self:
            _erase(node)


def _erase(node: Node) -> None:
    node.stop()
    shutil.rmtree(node.folder, ignore_errors=True)
