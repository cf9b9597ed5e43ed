"""The main job on data far larger than memory: payments traffic beside a full backup, in each state of a store."""

import argparse
import contextlib
import dataclasses
import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from harness.bench.common.load import CONNECTIONS, UNIFORM, data_of, lasting, start_of, traffic_until_stopped
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import changed
from harness.bench.common.product import cluster_at
from harness.bench.common.report import MB, Figures, note
from harness.bench.common.threads import Usage
from harness.bench.common.timing import STEP_SECONDS_MAX, WINDOW_SECONDS, seconds_of, sleep_until, whole_windows
from harness.bench.main_job.host import HostProbes
from harness.bench.main_job.real_size_report import cpu, details, latencies
from harness.cluster import PORTS_PER_NODE
from harness.command_line import pinned
from harness.waits import Failed, persist, wait_until

NODES = 3
STATES = ("loaded", "rebuilt", "aged", "restored")
STEPS = ("prepare", "measure", "finish")
KEY_CHOICES = {"skewed": ["--skew", 0.9], "uniform": UNIFORM}
MIXES = ("payments", "ledger")
THREADS = 4
ONE_KEY_RECORDED_IN = 64
GAP_SECONDS = 15
WAKE_SECONDS_MAX = 120
LOAD_IN_FLIGHT = 8192
# The generator counts what is still in flight in its last window, so it is stopped just before that ends.
STOP_EARLY_SECONDS = 0.2
WRITES_OF_PAYMENTS = "put=11,insert=4,conditional=4,credit=2,delete=1"
WRITE_SHARE = 0.22
AGED_RETENTION = "30s"


class RealSize:
    """One variant's cluster.

    With --addr the nodes are someone else's, who empties one before 'rebuilt' and all before 'restored'.
    """

    def __init__(self, options: argparse.Namespace, number: int, home: Path, scratch: Path,
                 probes: HostProbes | None) -> None:
        self.options, self.probes = options, probes
        self.variant = options.variant[number]
        self.scratch = scratch / self.variant.name
        self.scratch.mkdir(exist_ok=True)
        self.notes = Path(options.notes or self.scratch / "notes")
        self.notes.mkdir(parents=True, exist_ok=True)
        self.collection = options.uri or str(self.scratch / "backups")
        self.load_note = home / self.variant.name / "loaded.json"
        own = changed(options, nodes=NODES, base_port=options.base_port + number * NODES * PORTS_PER_NODE)
        self.nodes = None if options.addr else Nodes(own, home / self.variant.name, zoned=True,
                                                     program=self.variant.program, environment=self.variant.environment)
        self.cli = (self.nodes.cli if self.nodes else cluster_at(options.addr)).on(options.command_cores)
        self.generator = dataclasses.replace(self.cli, program=options.generator, cores=options.client_cores)
        self.quiet_seconds = whole_windows(options.seconds // 2)
        self.busy_seconds = whole_windows(options.seconds)
        self.data = data_of(options)
        self.was_restarted = False
        self.fulls = 0
        self.frozen_at = 0.0

    def close(self) -> None:
        if self.nodes:
            self.nodes.stop_all()

    def place(self, node_cores: list[str], client_cores: str) -> None:
        self.nodes.move(node_cores)
        self.generator = self.generator.on(client_cores)

    def freeze(self) -> None:
        self.nodes.signal_all(signal.SIGSTOP)
        self.frozen_at = time.time()

    def thaw(self) -> None:
        if self.frozen_at:
            self.nodes.require_running()
            self.nodes.signal_all(signal.SIGCONT)
            self.await_whole()

    def prepare(self, state: str) -> None:
        ways = {"loaded": self.load, "rebuilt": self.rebuild, "aged": self.age, "restored": self.restore}
        self.was_restarted, self.fulls = state == "loaded" and self.is_kept(), 0
        seconds = seconds_of(self.restart if self.was_restarted else ways[state])
        note(f"{self.variant.name} reached the state '{self.label(state)}' in {seconds:.0f} s")

    def label(self, state: str) -> str:
        return "restarted" if self.was_restarted else state

    def run_seconds(self) -> int:
        return self.options.warm_up + self.quiet_seconds + self.busy_seconds + GAP_SECONDS

    def turn_seconds(self) -> int:
        return len(self.options.mixes) * len(self.options.key_choices) * self.run_seconds()

    def measure_each_choice(self, state: str) -> list[Figures]:
        """The generators on other machines keep to the same timetable, so nothing has to pass between them."""
        rows = []
        for mix, choice in itertools.product(self.options.mixes, self.options.key_choices):
            start = self.options.start_at + self.fulls * self.run_seconds() if self.options.start_at else time.time()
            row = {"variant": self.variant.name, "state": self.label(state), "mix": mix, "keys": choice}
            row |= {"full": "later" if self.fulls else "first",
                    "own_generator": self.generator.program != self.options.generator}
            rows.append(row | self.measure(mix, choice, start))
            note(details(rows[-1]))
            self.fulls += 1
        return rows

    def finish(self, state: str) -> None:
        if state == "restored":
            self.check_restore()
        elif state == self.options.save_after:
            self.save()

    def form(self) -> None:
        if self.nodes:
            self.nodes.start_all_empty()
        self.cli("init")
        self.await_whole()
        self.configure()

    def configure(self) -> None:
        for name, value in self.variant.settings.items():
            self.cli.set(name, value)
        self.choose_generator()

    def choose_generator(self) -> None:
        try:
            dataclasses.replace(self.generator, shows_progress=False)("status")
        except Failed as failure:
            if "protocol versions" not in str(failure):
                raise
            note(f"{self.variant.name} speaks another protocol than --generator, so it gets its own generator")
            self.generator = dataclasses.replace(self.generator, program=self.variant.program)

    def await_whole(self) -> None:
        persist(lambda: wait_until("all nodes hold all ranges", self.is_whole), WAKE_SECONDS_MAX, pause=1)

    def is_whole(self) -> bool:
        status = dataclasses.replace(self.cli, shows_progress=False)("status")
        live = [node for node in status["nodes"] if node["live"]]
        return len(live) == NODES and all(node["replicas"] >= status["ranges"] for node in live) and (
            status["under_replicated_ranges"] == 0
        )

    def load(self) -> None:
        self.form()
        self.generator("workload", "load", *self.data, "--ranges", self.options.ranges, "--in-flight", LOAD_IN_FLIGHT)
        self.note_load()

    def shape(self) -> list[object]:
        return [*self.data, "--ranges", self.options.ranges]

    def note_load(self) -> None:
        if self.options.keep:
            self.load_note.write_text(json.dumps({"shape": self.shape(), "settings": list(self.variant.settings)}))

    def is_kept(self) -> bool:
        if not self.load_note.exists():
            return False
        if (shape := json.loads(self.load_note.read_text())["shape"]) != self.shape():
            raise Failed(f"{self.load_note.parent} was loaded with {' '.join(map(str, shape))}. Give that or delete it")
        return True

    def restart(self) -> None:
        self.nodes.start_all()
        self.await_whole()
        earlier = json.loads(self.load_note.read_text())["settings"]
        for setting in self.cli("config", "list")["settings"]:
            if setting["name"] in earlier:
                self.cli.set(setting["name"], setting["default_value"])
        self.note_load()
        self.configure()

    def rebuild(self) -> None:
        if self.nodes:
            self.nodes.replace_last()
        wait_until("a new node has joined", lambda: any(node["id"] > NODES for node in self.cli("status")["nodes"]))
        wait_until("the new node holds all ranges", self.is_whole, STEP_SECONDS_MAX)

    def age(self) -> None:
        self.cli("config", "set", "history.retention", AGED_RETENTION)
        shape = ["--mix", WRITES_OF_PAYMENTS, *KEY_CHOICES["uniform"], "--rate", self.options.rate * WRITE_SHARE]
        self.generator("workload", "run", *shape, *lasting(self.options.warm_up, self.options.age_seconds),
                       *self.recorded_data())

    def save(self) -> None:
        """Takes the backup that 'restored' starts from, and notes what it must hold."""
        self.cli("config", "set", "export.rate", "unlimited")
        self.cli("config", "set", "history.retention", "4h")
        backup = self.cli("backup", "create", self.collection)
        expected = self.cli("fingerprint", "--as-of", backup["as_of"])
        records = [str(record) for record in self.notes.glob("record-*")]
        (self.notes / "saved.json").write_text(json.dumps({**backup, **expected, "records": records}))
        note(f"Saved {backup['done_bytes'] / MB:,.0f} MB in {backup['elapsed_seconds']:.0f} s")

    def restore(self) -> None:
        self.form()
        self.cli("restore", self.collection)
        (self.notes / "restored-at").write_text(self.cli("scan", "--limit", 1)["as_of"])

    def check_restore(self) -> None:
        """It comes after the measurements, since reading everything would warm the nodes."""
        saved = json.loads((self.notes / "saved.json").read_text())
        self.cli("config", "set", "export.rate", "unlimited")
        found = self.cli("fingerprint", "--as-of", (self.notes / "restored-at").read_text())
        if (found["fingerprint"], found["keys"]) != (saved["fingerprint"], saved["keys"]):
            raise Failed(f"the restored cluster has {found}, but the source had {saved}")
        checked = self.cli.offline("workload", "check", self.collection, "--record", ",".join(saved["records"]))
        note(f"The restore is exact: {found['keys']:,} keys by fingerprint, {checked['keys']:,} by the clients' record")

    def recorded_data(self) -> list[object]:
        return ["--record", self.notes / f"record-{time.time_ns()}", "--sample", ONE_KEY_RECORDED_IN, *self.data]

    def measure(self, mix: str, choice: str, start: float) -> Figures:
        """One run of traffic, in which a full backup starts after the first third. The backup is then cancelled."""
        part, parts = map(int, self.options.part.split("/"))
        collection = self.sibling(time.time_ns())
        shape = [f"--{mix}", *KEY_CHOICES[choice], "--rate", self.options.rate // parts]
        shape += ["--connections", math.ceil(CONNECTIONS / parts), "--threads", math.ceil(THREADS / parts)]
        shape += ["--warm-up", "1s", *self.recorded_data()]
        begin = whole_windows(start + self.options.warm_up)
        middle = begin + self.quiet_seconds
        end = middle + self.busy_seconds
        if part == 1:
            self.cli.set("export.rate", self.variant.settings.get("export.rate", self.options.export_rate))
        sleep_until(start)
        with (traffic_until_stopped(self.generator, *shape, seconds_max=self.run_seconds()) as traffic,
              self.watched(begin, middle, end)):
            quiet_cpu = self.watch(begin, middle)
            with self.backup(collection) if part == 1 else contextlib.nullcontext({}) as backup:
                busy_cpu = self.watch(middle, end, STOP_EARLY_SECONDS)
                report = traffic.report()
        return {
            "backup_mb_per_second_per_node": backup.get("rate"),
            "without_backup": latencies(self.windows(report, begin, middle)) | quiet_cpu,
            "with_backup": latencies(self.windows(report, middle, end)) | busy_cpu,
            "leases": [node["leases"] for node in self.cli.live_nodes()],
            "errors": report["errors"],
            "unsent": report["unsent"],
        }

    @contextlib.contextmanager
    def watched(self, begin: int, middle: int, end: int) -> Iterator[None]:
        """Runs the probes and, from the first window on, the user's hook. The cluster stays up until that ends."""
        with contextlib.ExitStack() as running:
            if self.probes:
                running.enter_context(self.probes.running())
            if self.options.hook:
                sleep_until(begin)
                facts = {"VARIANT": self.variant.name, "RUN": self.fulls + 1, "BACKUP_AT": middle, "END_AT": end,
                         "NODE_PIDS": " ".join(map(str, self.nodes.pids() if self.nodes else [])),
                         "STILLFRAME_ADDR": ",".join(self.cli.addresses)}
                running.enter_context(subprocess.Popen(
                    pinned(self.options.command_cores, "bash", "-c", self.options.hook), stdout=sys.stderr,
                    env=os.environ | {name: str(fact) for name, fact in facts.items()}))
            yield

    def watch(self, start: int, end: int, early: float = 0) -> Figures:
        """Waits for these windows to pass, and gives the nodes' CPU in them."""
        sleep_until(start)
        if not self.nodes:
            sleep_until(end - early)
            return {}
        usage = Usage(self.nodes.pids())
        for edge in range(start, end + 1, WINDOW_SECONDS):
            sleep_until(min(edge, end - early))
            self.probes.mark(edge)
        self.nodes.require_running()
        return cpu(dict(usage.cores()[0].most_common()), self.options.rate)

    def windows(self, report: Figures, start: int, end: int) -> list[Figures]:
        own = [window for window in report["windows"] if start <= start_of(window) < end]
        if len(own) * WINDOW_SECONDS < end - start:
            raise Failed("the generator was not ready for the first window. Give a longer --warm-up")
        for window in own if self.probes else []:
            first = window["start_millis"] // 1000
            window["host"] = self.probes.between(first, first + WINDOW_SECONDS)
        return own

    @contextlib.contextmanager
    def backup(self, collection: str) -> Iterator[Figures]:
        """Notes the MB/s that it has checkpointed for each node, since it was asked for."""
        figures: Figures = {}
        with self.cli.started("backup", "create", collection, "--detach") as asking:
            yield figures
            job = asking.answer()["job"]
        backup = self.cli("job", "show", job)
        if backup["state"] != "running":
            raise Failed(f"the backup must outlast the traffic, so give it more data or a lower rate: {backup}")
        self.cli("job", "cancel", job)
        figures["rate"] = round(backup["done_bytes"] / MB / backup["elapsed_seconds"] / NODES, 1)
        if not self.options.uri:
            shutil.rmtree(collection, ignore_errors=True)

    def sibling(self, number: int) -> str:
        """A collection beside the one that is kept."""
        place, mark, settings = self.collection.partition("?")
        return f"{place.rstrip('/')}-{number}{mark}{settings}"
