"""A second cluster that follows the run's backups while its own nodes are killed, and is promoted at the end."""

import random
import time
from pathlib import Path

from harness.cluster import LocalCluster
from harness.command_line import CommandLine
from harness.faults.record import CLIENT_PREFIXES, Writer
from harness.faults.recorder.jobs import PATIENCE_SECONDS
from harness.faults.recorder.restores import scan
from harness.resp import ask
from harness.waits import Failed, persist


class Standby:
    def __init__(self, program: str, folder: Path, base_port: int, record: Writer) -> None:
        self._cluster = LocalCluster(CommandLine(program), folder, "--base-port", base_port, "--heap", "512m")
        self._cli = self._cluster.cli
        self._record = record
        self._job = 0

    def follow(self, uri: str) -> None:
        self._cluster.start()
        self._job = self._cli("restore", uri, "--follow", "--detach")["job"]

    def crash(self) -> None:
        """Kills one node or all, and starts them again."""
        nodes = self._cluster.nodes
        for node in random.sample(nodes, random.choice([1, 1, len(nodes)])):
            self._cluster.kill(node)
        time.sleep(2)
        self._cluster.start()
        self._record.add("note", what="standby crash")

    def promote(self, last_backup: int) -> None:
        start = time.monotonic()
        as_of = int(persist(lambda: self._cli("job", "promote", self._job), PATIENCE_SECONDS)["as_of"])
        if as_of != last_backup:
            raise Failed(f"the standby opened at {as_of}, and the last backup is as of {last_backup}")
        for prefix in CLIENT_PREFIXES:
            rows = scan(lambda commands: ask(self._cluster.redis_addresses[0], None, commands), prefix)
            self._record.add("restore", prefix=prefix, as_of=as_of, state="complete", start=start, end=time.monotonic(),
                             rows=[(key, value) for key, value, _ in rows])
        self._record.add("note", what="standby promoted")

    def stop(self) -> None:
        self._cluster.close()
