"""A cluster under traffic and continuous backup, of which nodes are destroyed and replaced."""

import collections
import contextlib
import itertools
import random
import shutil
import signal
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.cluster import Node, loopback_addresses
from harness.command_line import CommandLine
from harness.faults.majorities.clients import Write
from harness.faults.majorities.judge import Judge, State
from harness.resp import ask
from harness.waits import Failed, persist, wait_until

REPAIR_SECONDS_MAX = 900
REMOVED_EXIT_STATUS = 3
FALL_BEHIND_SECONDS = 12


class Losses(contextlib.AbstractContextManager):
    def __init__(self, cli: CommandLine, folder: Path, base_port: int, count: int, heap: str, memory: str) -> None:
        self.cli = cli
        self.collection = folder / "collection"
        self.reports: list[dict[str, Any]] = []
        cli.addresses = loopback_addresses(base_port, count)
        options: list[object] = ["--join", ",".join(cli.addresses), "--memory", memory]
        self.nodes = [Node(cli.program, folder / f"node{number}", address, options,
                           environment={"STILLFRAME_HEAP": heap}) for number, address in enumerate(cli.addresses)]

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            node.stop()

    def form(self) -> None:
        for node in self.nodes:
            node.start()
        for node in self.nodes:
            node.await_listening()
        self.cli("init")
        self.await_health()

    def protect(self) -> None:
        self.cli("schedule", "create", self.collection, "--full", "@yearly", "--continuous")
        wait_until("the first full", lambda: int(self.cli("schedule", "list")["schedules"][0]["last_success"]) > 0)

    def await_health(self) -> None:
        def require() -> None:
            status = self.cli("status")
            if status["under_replicated_ranges"] or sum(node["live"] for node in status["nodes"]) < len(self.nodes):
                raise Failed(f"the cluster is not whole: {status}")

        persist(require, REPAIR_SECONDS_MAX)

    def choose(self) -> tuple[dict[int, Node], Node]:
        """The two nodes that share the most ranges, by id, and the third node of one of those ranges."""
        by_address = {node.address: node for node in self.nodes}
        by_id = {node["id"]: by_address[node["addr"]] for node in self.cli.live_nodes()}
        sets = [sorted(found["replicas"]) for found in self.cli("range", "list")["ranges"]]
        pairs = [pair for replicas in sets for pair in itertools.combinations(replicas, 2)]
        pair = collections.Counter(random.sample(pairs, len(pairs))).most_common(1)[0][0]
        third = random.choice([id_ for ids in sets if set(pair) < set(ids) for id_ in ids if id_ not in pair])
        return {id_: by_id[id_] for id_ in pair}, by_id[third]

    def destroy(self, victims: dict[int, Node], behind: Node | None = None) -> None:
        """With `behind`, that survivor first misses more writes than the backup does."""
        if behind:
            behind.stop()
            time.sleep(FALL_BEHIND_SECONDS)
        for node in victims.values():
            node.send_signal(signal.SIGKILL)
        for node in victims.values():
            node.stop()
        if behind:
            behind.start()
            behind.await_listening()

    def repair(self, victims: dict[int, Node], interrupted: bool = False,
               options: Sequence[str] = ()) -> dict[str, Any]:
        command = ["range", "repair", "--lost", ",".join(map(str, victims)), "--destroyed", *options]
        if interrupted:
            with self.cli.started(*command):
                time.sleep(random.uniform(4, 8))
            node = random.choice([node for node in self.nodes if node.is_running()])
            node.stop()
            node.start()
            node.await_listening()
        self.reports.append(self.cli(*command, timeout=REPAIR_SECONDS_MAX))
        return self.reports[-1]

    def bring_back(self, victims: dict[int, Node]) -> None:
        """They start on their old disks, and must stop by themselves. Their machines then join with empty ones."""
        for node in victims.values():
            node.start()
        wait_until("the lost nodes to stop", lambda: not any(node.is_running() for node in victims.values()), 120)
        for node in victims.values():
            if node.process is None or node.process.returncode != REMOVED_EXIT_STATUS:
                raise Failed(f"{node.folder.name} did not say that it was removed")
            shutil.rmtree(node.folder)
            node.start()
        self.await_health()

    def judge(self, writes: list[Write], stems: list[str]) -> Judge:
        """Call it once nothing is written any more."""
        judge = Judge(self.reports)
        judge.check(writes, {key: found for stem in stems for key, found in self._scan(stem).items()})
        judge.violations += self._faults_of_chain(judge)
        return judge

    def _scan(self, stem: str) -> State:
        address = next(node for node in self.nodes if node.is_running()).redis_address
        state: State = {}
        start = f"{stem}/"
        while start:
            _, start, rows = ask(address, None, [["SF.SCAN", start, f"{stem}0", "LIMIT", "1000"]])[0]
            state |= {key: (value, int(timestamp)) for key, value, timestamp, *_ in rows}
        return state

    def _faults_of_chain(self, judge: Judge) -> list[str]:
        own = self.cli("fingerprint", timeout=REPAIR_SECONDS_MAX)

        def listing() -> dict[str, Any]:
            return self.cli.offline("backup", "list", self.collection)

        wait_until("backups to go on", lambda: int(listing()["restorable"][-1]["to"]) >= int(own["as_of"]), 120)
        saved = self.cli.offline("fingerprint", self.collection, "--as-of", own["as_of"])
        found = listing()
        return [fault for fault, holds in {
            "the backups differ from the cluster": saved["fingerprint"] == own["fingerprint"],
            "the backups have a gap outside the repairs' windows": not judge.gaps(found),
            "a new full was taken": sum(backup["kind"] != "incremental" for backup in found["backups"]) == 1,
        }.items() if not holds]
