"""The two clusters, their clients, and the faults."""

import base64
import contextlib
import itertools
import json
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import resp
from harness.cluster import PORTS_PER_NODE, Node
from harness.command_line import CommandLine
from harness.faults import frame
from harness.faults.recorder.java import JavaClient
from harness.faults.site import COMMAND_SECONDS, NODES, Site, freeze, kill_and_start
from harness.faults.switchovers.judge import APPLIED, UNKNOWN, Record, Write
from harness.waits import Failed, wait_until

STEMS = [f"{letter}/" for letter in "bdfhkmpr"]
# The first words of the command's lines.
STEPS = ("relaying the source", "pausing", "relaying the last", "committing", "opening", "backing up",
         "taking", "making")
BLOWS = ("kill the command", "kill the command", "freeze the command", "kill a leader", "freeze a node",
         "kill a cluster")
# The key that the Java client increments.
COUNTER = "{counter}"
TURNS_PER_CLIENT = 10**7
SPLIT_SECONDS = 4
COMMANDS_MAX = 6
FAULT_SECONDS = 7
TRAFFIC_SECONDS = 3
BACKUP_SECONDS_MAX = 600


class Sites(contextlib.ExitStack):
    def __init__(self, program: str, folder: Path, port: int) -> None:
        super().__init__()
        self._record = Record()
        self._counts: list[dict[int, int]] = []
        self._folder = folder
        self._certs = folder / "certs"
        self._collection = [folder / "collection", "--key-file", folder / "key"]
        CommandLine(program).offline("backup", "new-key", folder / "key")
        CommandLine(program).offline("cert", "create", "--dir", self._certs, "--hosts", "127.0.0.1")
        CommandLine(program).offline("cert", "create", "--dir", self._certs, "--user", "payer")
        self._source = Site(program, folder / "a", port, self._certs)
        self._standby = Site(program, folder / "b", port + NODES * PORTS_PER_NODE, self._certs)

    def __enter__(self) -> "Sites":
        with contextlib.ExitStack() as starting:
            for node in self._source.nodes + self._standby.nodes:
                starting.enter_context(node)
            cli = self._source.cli
            cli("init")
            cli("range", "split", *STEMS)
            self._set_user()
            cli("schedule", "create", *self._collection, "--full", "@yearly", "--continuous")
            wait_until("the first full", lambda: int(self._source.schedule()["last_success"]) > 0)
            self._standby.cli("init", "--restore", *self._collection, "--follow", "--detach")
            self.push(starting.pop_all())
        return self

    @contextlib.contextmanager
    def traffic(self, both_may_serve: bool = False) -> Iterator[None]:
        stop = threading.Event()
        threads = [threading.Thread(target=self._write_by_redis, args=(site, stop))
                   for site in (self._source, self._standby)]
        threads.append(threading.Thread(target=self._split, args=(stop,)))
        if not both_may_serve:
            threads += [threading.Thread(target=self._read_by_redis, args=(site, stop))
                        for site in (self._source, self._standby)]
        self._counts.append({})
        with JavaClient(self._source.cli, self._on_event, "pay", ",".join(STEMS), str(self._first_turn())):
            wait_until("the Java client's first write", lambda: bool(self._counts[-1]))
            with frame.running(threads, stop):
                yield

    @contextlib.contextmanager
    def calm(self) -> Iterator[None]:
        """It begins once the new cluster keeps up with the Java client."""
        writes = self._record.writes

        def keeps_up() -> bool:
            before = len(writes)
            time.sleep(TRAFFIC_SECONDS)
            return {write.outcome for write in writes[before:] if write.follows} == {APPLIED}

        wait_until("the source to keep up", lambda: keeps_up() and keeps_up(), COMMAND_SECONDS)
        first = len(writes)
        yield
        self._record.calm = slice(first, len(writes))

    def switch_over(self, step: str | None = None, blow: str | None = None) -> None:
        site = random.choice([self._source, self._standby])
        leader = site.leader()
        print(f"{blow} ({'source' if site is self._source else 'standby'}), {step}" if blow else "no fault", flush=True)
        cli = self._source.cli
        words = [cli.program, "switchover", "--to", ",".join(self._standby.cli.addresses), *cli.cluster_options()]
        for _ in range(COMMANDS_MAX if blow else 1):
            with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
                for line in command.stdout or []:
                    if step and blow and step in line:
                        self._strike(blow, command, site, leader)
                        step = None
                    if not line.startswith(" "):
                        print(" ", line.strip(), flush=True)
            if command.returncode == 0:
                self._source, self._standby = self._standby, self._source
                wait_until("every node", lambda: self._source.is_whole() and self._standby.is_whole())
                time.sleep(TRAFFIC_SECONDS)
                return
            time.sleep(random.choice([0, FAULT_SECONDS]))
        raise Failed("the switchover does not end")

    def fail_over(self, blow: str) -> None:
        """The former source comes back too soon, and takes writes until it finds that it has a successor."""
        print(f"failover; {blow}, taking the backups over", flush=True)
        former, site = self._source, self._standby
        time.sleep(TRAFFIC_SECONDS)
        for node in former.nodes:
            node.stop()
        site.cli("job", "promote", site.standby_job()["job"])
        self._source, self._standby = site, former
        self._set_user()
        # No real full can be so early, so this moment is read from the borrowed one.
        before = site.cli("fingerprint")
        site.cli.set("export.rate", "1KiB")  # So that the schedule still shows its loan below.
        self._repeat(site, blow, lambda: ["schedule", "resume", site.schedule()["schedule"], "--take-over"],
                     lambda: not site.schedule()["paused"])
        if "borrowed" not in site.schedule():
            raise Failed(f"no full was borrowed: {site.schedule()}")
        site.cli.set("export.rate", "200MiB")
        self._compare_with_backup(before)
        for node in former.nodes:
            node.start()
        wait_until("the former source", former.is_whole)
        time.sleep(TRAFFIC_SECONDS)
        site.cli("declare-successor")
        wait_until("the former source to stop",
                   lambda: any("stillframe reopen" in warning for warning in former.cli("status")["warnings"]))

    def rejoin(self, blow: str) -> None:
        print(f"{blow}, rejoining", flush=True)
        site = self._standby
        files: list[Path] = []

        def words() -> list[object]:
            files.append(self._folder / f"dropped-{len(self._counts)}-{len(files)}")
            return ["restore", *self._collection, "--follow", "--rejoin", "--dropped", files[-1], "--detach"]

        def follows() -> bool:
            return site.standby_job().get("lag_seconds") is not None

        self._repeat(site, blow, words, follows)
        wait_until("the former source to follow", follows, COMMAND_SECONDS)
        # Only the last whole one counts, since the operator may have deleted the others.
        for line in [file for file in files if file.exists()][-1].read_text().splitlines():
            version = json.loads(line)
            if version.get("value") is not None and (value := base64.b64decode(version["value"])).isdigit():
                self._record.dropped[base64.b64decode(version["key"]).decode()] = int(value)

    def finish(self) -> Record:
        record = self._record
        record.counts = [[count for _, count in sorted(counts.items())] for counts in self._counts]
        marks = [write.mark for write in record.writes]
        record.stored = self._read(marks)
        record.dropped = {mark: record.dropped[mark] for mark in marks if mark in record.dropped}
        record.balance = sum(self._read([stem + "account" for stem in STEMS]).values())
        self._compare_with_backup(self._source.cli("fingerprint"))
        return record

    def _compare_with_backup(self, live: dict[str, str]) -> None:
        saved = self._source.saved_fingerprint(self._collection, live["as_of"], BACKUP_SECONDS_MAX)
        self._record.fingerprints.append((live["fingerprint"], saved))

    def _repeat(self, site: Site, blow: str, words: Callable[[], list[object]], is_done: Callable[[], bool]) -> None:
        """Strikes the first command at some moment, and repeats it until it succeeds or proves to have."""
        leader = site.leader()
        for attempt in range(COMMANDS_MAX):
            line = [str(word) for word in (site.cli.program, *words(), *site.cli.cluster_options())]
            with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
                if attempt == 0:
                    time.sleep(random.uniform(0.5, 3))
                    self._strike(blow, command, site, leader)
                said = command.communicate(timeout=COMMAND_SECONDS)[0]
            wait_until("every node", site.is_whole)
            if command.returncode == 0 or is_done():
                return
            print(" ", said.strip(), flush=True)
            time.sleep(TRAFFIC_SECONDS)
        raise Failed("the command does not succeed")

    def _set_user(self) -> None:
        self._source.cli("user", "set", "payer", *itertools.chain.from_iterable(("--write", stem) for stem in STEMS))

    def _first_turn(self) -> int:
        return len(self._counts) * TURNS_PER_CLIENT

    def _split(self, stop: threading.Event) -> None:
        while not stop.wait(SPLIT_SECONDS):
            with contextlib.suppress(Failed):
                site = random.choice([self._source, self._standby])
                site.cli("range", "split", f"{random.choice(STEMS)}{random.randrange(100)}", timeout=FAULT_SECONDS)

    def _strike(self, blow: str, command: subprocess.Popen[str], site: Site, leader: Node) -> None:
        if blow == "kill the command":
            command.kill()
        elif blow.startswith("freeze"):
            freeze(command if blow == "freeze the command" else random.choice(site.nodes), FAULT_SECONDS)
        else:
            kill_and_start(site.nodes if blow == "kill a cluster" else [leader], FAULT_SECONDS)

    def _read(self, keys: list[str]) -> dict[str, int]:
        return {key: int(value) for key, value in self._source.read(keys).items()}

    def _on_event(self, event: dict[str, Any]) -> None:
        self._record.writes.append(Write(event["mark"], event.get("error", APPLIED).split()[0], follows=True))
        if "count" in event:
            self._counts[-1][event["turn"]] = event["count"]

    def _read_by_redis(self, site: Site, stop: threading.Event) -> None:
        """A cluster that is open beside the other shows an old count."""
        tls = resp.tls_context(self._certs, "read")
        while not stop.wait(0.1):
            least = max(self._counts[-1].copy().values())
            with contextlib.suppress(Failed):
                [count] = resp.ask(random.choice(site.nodes).redis_address, tls, [["GET", COUNTER]])
                self._record.reads.append((least, int(count or 0)))

    def _write_by_redis(self, site: Site, stop: threading.Event) -> None:
        """As a named user, which the standby has only once a switchover has brought it."""
        tls = resp.tls_context(self._certs, "user.payer")
        for number in itertools.count(self._first_turn()):
            if stop.wait(0.05):
                return
            mark = f"{random.choice(STEMS)}{site.cli.addresses[0]}-{number}"
            outcome = UNKNOWN
            with contextlib.suppress(OSError, EOFError):
                with contextlib.closing(resp.Connection(random.choice(site.nodes).redis_address, tls)) as connection:
                    connection.send([["INCR", mark]])
                    reply = connection.receive()
                    outcome = reply.split()[0] if isinstance(reply, resp.Error) else APPLIED
            self._record.writes.append(Write(mark, outcome, follows=False))
