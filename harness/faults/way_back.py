"""Upgrades real nodes under transfers and continuous backup, takes them back, and upgrades them for good.

Usage: python3 -m harness.faults.way_back PREVIOUS_STILLFRAME [STILLFRAME]
"""

import argparse
import collections
import contextlib
import dataclasses
import itertools
import json
import random
import shutil
import signal
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from harness import resp
from harness.cluster import Node
from harness.command_line import LAUNCHER, CommandLine
from harness.faults.local.cluster import free_ports
from harness.waits import Failed, persist, wait_until

ACCOUNTS = [f"account/{number:02}" for number in range(20)]
PATIENCE_SECONDS = 120
STARTED = time.monotonic()


def say(step: str) -> None:
    print(f"[{time.monotonic() - STARTED:4.0f} s] {step}", flush=True)


def require(holds: object, what: str) -> None:
    if not holds:
        raise Failed(f"expected {what}")


class Cluster:
    def __init__(self, program: Path, folder: Path, size: int) -> None:
        addresses = [f"127.0.0.1:{port}" for port in free_ports(size)]
        self.cli = CommandLine(program, addresses, seconds_max=PATIENCE_SECONDS)
        self.nodes = [Node(program, folder / f"node-{number}", address,
                           ["--join", ",".join(addresses), "--memory", "512MiB"],
                           environment={"STILLFRAME_HEAP": "512m"}) for number, address in enumerate(addresses)]

    @contextlib.contextmanager
    def formed(self, *options: object) -> Iterator["Cluster"]:
        try:
            for node in self.nodes:
                node.start()
            for node in self.nodes:
                node.await_listening()
            self.cli("init", *options)
            yield self
        finally:
            for node in self.nodes:
                node.stop()

    def restart(self, node: Node, program: Path, number: int = signal.SIGTERM) -> None:
        """The node must open all that it wrote, as the same node."""
        identity = node.folder / "data" / "identity.json"
        token = json.loads(identity.read_text())["token"]
        node.stop(number)
        node.program = program
        node.start()
        await_ready(node)
        require(json.loads(identity.read_text())["token"] == token, f"{node.folder.name} to keep its data")

    def roll(self, program: Path) -> None:
        """The last node is killed, so that the other release must replay its log."""
        for node in self.nodes:
            self.restart(node, program, signal.SIGKILL if node is self.nodes[-1] else signal.SIGTERM)


def await_ready(node: Node) -> None:
    host, port = node.address.split(":")

    def is_ready() -> bool:
        require(node.is_running(), f"{node.folder.name} to run; see {node.log}")
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{host}:{int(port) + 2}/readyz", timeout=5):
            return True
        return False

    wait_until(f"{node.folder.name} is ready", is_ready, PATIENCE_SECONDS, pause=0.2)


class Teller(threading.Thread):
    """Each transfer writes its receipt, so the receipts of any right state explain its balances."""

    def __init__(self, nodes: list[Node]) -> None:
        super().__init__(daemon=True)
        self.acknowledged: dict[str, int] = {}
        self._nodes = nodes

    def run(self) -> None:
        for number in itertools.count():
            payer, payee = random.sample(ACCOUNTS, 2)
            receipt = f"receipt/{number:08}"
            transfer = ("SF.TXN", "INCRBY", payer, "-1", "INCRBY", payee, "1", "PUT", receipt, f"{payer} {payee}")
            with contextlib.suppress(Failed, OSError):
                connection = resp.Connection(random.choice(self._nodes).redis_address)
                with contextlib.closing(connection):
                    connection.send([transfer, ("SET", f"session/{number}", "x", "EX", "5")])
                    reply = connection.receive()
                    if isinstance(reply, list):
                        self.acknowledged[receipt] = int(reply[0])
                    connection.receive()
            time.sleep(0.01)

    def audit(self, cli: CommandLine, through: int | None = None) -> None:
        """The cluster must have whole transfers, and all that were acknowledged so far, or through that timestamp."""
        owed = {receipt for receipt, at in self.acknowledged.copy().items() if through is None or at <= through}
        rows = dict(line.rstrip("\n").split("\t") for line in cli.lines("scan", *cli.cluster_options()))
        balances: collections.Counter[str] = collections.Counter()
        for payer, payee in (value.split() for key, value in rows.items() if key.startswith("receipt/")):
            balances.update({payer: -1, payee: 1})
        require(owed and owed <= rows.keys(), f"all {len(owed)} receipts, and not all but {len(owed - rows.keys())}")
        require(all(int(rows.get(account, 0)) == balances[account] for account in ACCOUNTS), "balances to match them")
        say(f"  all {len(owed)} acknowledged transfers are there, and none is cut")


@dataclasses.dataclass
class Trial:
    previous: Path
    program: Path
    folder: Path
    cluster: Cluster
    teller: Teller

    def __post_init__(self) -> None:
        self.old = self.cluster.cli
        self.new = dataclasses.replace(self.old, program=self.program)
        self.scheduled = [self.folder / "scheduled", "--key-file", self.folder / "key"]
        self.by_hand = [self.folder / "by-hand"]

    def prepare(self) -> None:
        say("Start transfers and continuous backup on the previous release")
        self.old("range", "split", ACCOUNTS[7], ACCOUNTS[14], "receipt/", "session/")
        self.old.offline("backup", "new-key", self.folder / "key")
        self.old("schedule", "create", *self.scheduled, "--full", "*/30 * * * * *", "--continuous", "--merge",
                 "--fingerprint", "--keep", "1m")
        self.teller.start()
        self.old("backup", "create", *self.by_hand)
        self.require_status(finalized=False, can_go_back=True)

    def upgrade(self) -> None:
        say("Upgrade node by node")
        first, *others = self.cluster.nodes
        self.cluster.restart(first, self.program)
        require(self.new("upgrade", "hold")["held"], "a hold")
        require_refusal(self.new, "still run", "upgrade", "finalize")
        for node in others:
            self.cluster.restart(node, self.program)
        self.require_status(finalized=False, can_go_back=True, held=True)

    def use_the_new_release(self) -> None:
        say("Back up, merge, restore, import, split and replace a disk on this release")
        self.new("backup", "create", *self.by_hand, "--fingerprint", "--with-history")
        self.new("range", "split", ACCOUNTS[3])
        self.new("range", "merge", ACCOUNTS[7])
        self.new("restore", *self.by_hand, "--prefix", "account/", "--into", "copy/")
        self.new("backup", "create", *self.by_hand, "--incremental")
        self.new("restore", *self.by_hand, "--prefix", "copy/", "--replace", "--as-of", self.newest(self.by_hand))
        (self.folder / "rows.csv").write_text("key,value\nimported/a,1\nimported/b,2\n")
        self.new("import", self.folder / "rows.csv")
        self.new("backup", "create", *self.by_hand, "--incremental")
        self.new.offline("backup", "merge", *self.by_hand)
        self.new.offline("backup", "pin", *self.by_hand, "--id", self.backups(self.by_hand)[0]["id"])
        self.new("user", "set", "ann", "--read", "account/")
        for setting in self.new("config", "list")["settings"]:
            self.use_unless_refused("config", "set", setting["name"], "--", setting["value"])
        node = self.cluster.nodes[1]
        node.stop()
        shutil.rmtree(node.folder)
        node.start()
        await_ready(node)
        wait_until("the copies", lambda: not self.new("status")["under_replicated_ranges"], PATIENCE_SECONDS)
        since = self.newest(self.scheduled)
        wait_until("a scheduled full", lambda: any(
            int(backup["as_of"]) > since and backup["kind"] == "full" for backup in self.backups(self.scheduled)))
        for collection in self.scheduled, self.by_hand:
            self.new.offline("backup", "verify", *collection)

    def go_back(self) -> None:
        say("Go back node by node")
        saved = self.newest(self.scheduled)
        self.cluster.roll(self.previous)
        self.teller.audit(self.old)
        require(self.old("get", "imported/b") and self.old("user", "list")["users"], "the import and the user")
        say("Restore on the previous release what this one has backed up")
        self.restore(self.previous, self.scheduled, saved)
        self.restore(self.previous, self.by_hand, self.newest(self.by_hand))
        self.old("backup", "create", *self.by_hand, "--incremental")
        require(self.newest(self.scheduled) > saved, "the schedule to go on")
        for collection in self.scheduled, self.by_hand:
            self.old.offline("backup", "verify", *collection)

    def finalize(self) -> None:
        say("Upgrade again, and finalize")
        self.cluster.roll(self.program)
        self.require_status(finalized=False, can_go_back=True, held=True)
        node = self.cluster.nodes[0]
        node.stop()
        require_refusal(self.new, "down", "upgrade", "finalize")
        node.start()
        await_ready(node)
        self.new("upgrade", "finalize")
        node.stop()
        node.program = self.previous
        node.start()
        wait_until("the previous release refuses the directory", lambda: not node.is_running(), PATIENCE_SECONDS)
        self.cluster.restart(node, self.program)
        self.require_status(finalized=True, can_go_back=False)
        self.teller.audit(self.old)
        since = max(self.teller.acknowledged.copy().values())
        wait_until("a later backup", lambda: self.newest(self.scheduled) > since, PATIENCE_SECONDS)
        self.restore(self.program, self.scheduled, self.newest(self.scheduled))

    def use_unless_refused(self, *words: object) -> None:
        try:
            self.new.discard(*words[:2], *self.new.cluster_options(), *words[2:])
        except Failed as refusal:
            require("upgrade finalize" in str(refusal), f"no such failure as: {refusal}")

    def restore(self, program: Path, collection: list, as_of: int) -> None:
        folder = Path(tempfile.mkdtemp(prefix="restored-", dir=self.folder))
        with Cluster(program, folder, 1).formed("--restore", *collection, "--as-of", as_of) as restored:
            self.teller.audit(restored.cli, through=as_of)

    def backups(self, collection: list) -> list[dict]:
        return self.old.offline("backup", "list", *collection)["backups"]

    def newest(self, collection: list) -> int:
        return max(int(backup["as_of"]) for backup in self.backups(collection))

    def require_status(self, **wanted: bool) -> None:
        status = persist(lambda: self.new("upgrade", "status"), PATIENCE_SECONDS)
        require(wanted.items() <= status.items(), f"{wanted}, and not {status}")


def require_refusal(cli: CommandLine, reason: str, *words: str) -> None:
    try:
        cli(*words)
    except Failed as refusal:
        require(reason in str(refusal), f"'{reason}' in: {refusal}")
    else:
        raise Failed(f"{' '.join(words)} was not refused")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("previous", type=Path, help="the previous release's bin/stillframe")
    parser.add_argument("stillframe", type=Path, nargs="?", default=LAUNCHER)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="way-back-"))
    say(f"Working in {folder}, which stays if a step fails")
    CommandLine(options.stillframe).discard("--version")
    with Cluster(options.previous, folder, 3).formed() as cluster:
        trial = Trial(options.previous, options.stillframe, folder, cluster, Teller(cluster.nodes))
        trial.prepare()
        trial.upgrade()
        trial.use_the_new_release()
        trial.go_back()
        trial.finalize()
    shutil.rmtree(folder)
    say("Passed")


if __name__ == "__main__":
    main()
