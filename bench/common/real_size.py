"""The main job on data far larger than memory: payments traffic beside a full backup, in each state of a store."""

import argparse
import itertools
import json
import math
import statistics
import time
from pathlib import Path
from typing import Any

from harness.waits import Failed, wait_until

from .limited import NODES, LimitedNodes
from .product import KEY_BYTES, cluster_at
from .script import MB, STEP_SECONDS_MAX, note, seconds_of

Figures = dict[str, Any]

STATES = ("loaded", "rebuilt", "aged", "restored")
STEPS = ("prepare", "measure", "finish")
KEY_CHOICES = {"skewed": ["--skew", 0.9], "uniform": ["--distribution", "uniform"]}
MIXES = ("payments", "ledger")
CONNECTIONS = 170
THREADS = 4
ONE_KEY_RECORDED_IN = 64
WINDOW_SECONDS = 5
WARM_UP_SECONDS = 30
GAP_SECONDS = 15
WRITES_OF_PAYMENTS = "put=11,insert=4,conditional=4,credit=2,delete=1"
WRITE_SHARE = 0.22
AGED_RETENTION = "30s"


class RealSize:
    """With --addr the nodes are someone else's, who empties one before 'rebuilt' and all before 'restored'."""

    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options = options
        self.notes = Path(options.notes or scratch / "notes")
        self.notes.mkdir(parents=True, exist_ok=True)
        self.collection = options.uri or str(scratch / "backups")
        self.nodes = None if options.addr else LimitedNodes(options, scratch)
        self.cli = self.nodes.cli if self.nodes else cluster_at(options.addr)
        self.generator = self.cli.on(options.client_cores)
        self.quiet_seconds = options.seconds // 2
        self.data = ["--keys", options.keys, "--key-bytes", KEY_BYTES, "--value-bytes", options.value_bytes]

    def run(self) -> list[Figures]:
        rows = []
        try:
            for state in self.options.states:
                if "prepare" in self.options.steps:
                    self.prepare(state)
                if "measure" in self.options.steps:
                    rows += self.measure_each_choice(state)
                if "finish" in self.options.steps:
                    self.finish(state)
        finally:
            if self.nodes:
                self.nodes.erase_all()
        return rows

    def prepare(self, state: str) -> None:
        ways = {"loaded": self.load, "rebuilt": self.rebuild, "aged": self.age, "restored": self.restore}
        note(f"Reached the state '{state}' in {seconds_of(ways[state]):.0f} s")

    def measure_each_choice(self, state: str) -> list[Figures]:
        """The generators on other machines keep to the same timetable, so nothing has to pass between them."""
        rows = []
        start = self.options.start_at or time.time()
        for mix, choice in itertools.product(self.options.mixes, self.options.key_choices):
            rows.append({"state": state, "mix": mix, "keys": choice, **self.measure(mix, choice, start)})
            note(json.dumps(rows[-1]))
            start += WARM_UP_SECONDS + self.quiet_seconds + self.options.seconds + GAP_SECONDS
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
        wait_until("all nodes have joined", self.is_whole)

    def is_whole(self) -> bool:
        status = self.cli("status")
        live = [node for node in status["nodes"] if node["live"]]
        return len(live) == NODES and all(node["replicas"] >= status["ranges"] for node in live) and (
            status["under_replicated_ranges"] == 0
        )

    def load(self) -> None:
        self.form()
        self.generator("workload", "load", *self.data, "--ranges", self.options.ranges)

    def rebuild(self) -> None:
        if self.nodes:
            self.nodes.start_empty(NODES - 1)
        wait_until("a new node has joined", lambda: any(node["id"] > NODES for node in self.cli("status")["nodes"]))
        wait_until("the new node holds all ranges", self.is_whole, STEP_SECONDS_MAX)

    def age(self) -> None:
        self.cli("config", "set", "history.retention", AGED_RETENTION)
        shape = ["--mix", WRITES_OF_PAYMENTS, *KEY_CHOICES["uniform"], "--rate", self.options.rate * WRITE_SHARE]
        with self.start_traffic(self.options.age_seconds, *shape) as traffic:
            traffic.answer()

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

    def start_traffic(self, seconds: int, *shape: object) -> Any:
        arguments = [*shape, "--warm-up", f"{WARM_UP_SECONDS}s", "--duration", f"{seconds}s"]
        arguments += ["--record", self.notes / f"record-{time.time_ns()}", "--sample", ONE_KEY_RECORDED_IN]
        return self.generator.started("workload", "run", *arguments, *self.data)

    def measure(self, mix: str, choice: str, start: float) -> Figures:
        """One run of traffic, in which a full backup starts after the first third. The backup is then cancelled."""
        part, parts = map(int, self.options.part.split("/"))
        shape = [f"--{mix}", *KEY_CHOICES[choice], "--rate", self.options.rate // parts]
        shape += ["--connections", math.ceil(CONNECTIONS / parts), "--threads", math.ceil(THREADS / parts)]
        backup_start = start + WARM_UP_SECONDS + WINDOW_SECONDS + self.quiet_seconds
        sleep_until(start)
        with self.start_traffic(self.quiet_seconds + self.options.seconds, *shape) as traffic:
            job = self.start_backup(backup_start) if part == 1 else None
            report = traffic.answer()
        windows = report["windows"]
        quiet = [window for window in windows if window["start_millis"] + window["millis"] <= backup_start * 1000]
        return {
            "backup_mb_per_second_per_node": self.end_backup(job) if job else math.nan,
            "without_backup": latencies(quiet),
            "with_backup": latencies(windows[len(quiet):]),
            "ops_per_second": report["ops_per_second"],
            "errors": report["errors"],
            "unsent": report["unsent"],
        }

    def start_backup(self, start: float) -> str:
        self.cli("config", "set", "export.rate", self.options.export_rate)
        sleep_until(start)
        return self.cli("backup", "create", self.sibling(time.time_ns()), "--detach")["job"]

    def end_backup(self, job: str) -> float:
        """Gives the MB/s that it has checkpointed for each node, since it was asked for."""
        backup = self.cli("job", "show", job)
        if backup["state"] != "running":
            raise Failed(f"the backup must outlast the traffic, so give it more data or a lower rate: {backup}")
        self.cli("job", "cancel", job)
        return round(backup["done_bytes"] / MB / backup["elapsed_seconds"] / NODES, 1)

    def sibling(self, number: int) -> str:
        """A collection beside the one that is kept."""
        place, mark, settings = self.collection.partition("?")
        return f"{place.rstrip('/')}-{number}{mark}{settings}"


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def latencies(windows: list[Figures]) -> Figures:
    def each(kind: str, figure: str) -> list[float]:
        return [window[kind][figure] for window in windows]

    return {
        "write_p50_ms": statistics.median(each("writes", "p50_ms")),
        "median_window_write_p99_ms": statistics.median(each("writes", "p99_ms")),
        "worst_window_write_p99_ms": max(each("writes", "p99_ms")),
        "worst_window_write_request_p99_ms": max(each("write_requests", "p99_ms")),
        "worst_window_read_p99_ms": max(each("reads", "p99_ms")),
        "longest_stall_ms": max(each("writes", "max_ms") + each("reads", "max_ms")),
    }


def table(rows: list[Figures]) -> str:
    lines = [
        "                   worst-window p99, ms: no backup     with backup   longest    backup",
        "state     mix       keys             write    read   write    read     stall  MB/s/node  not served",
    ]
    for row in rows:
        quiet, busy = row["without_backup"], row["with_backup"]
        tails = [part[f"worst_window_{kind}_p99_ms"] for part in (quiet, busy) for kind in ("write", "read")]
        lines.append(
            f"{row['state']:10}{row['mix']:10}{row['keys']:14}{''.join(f' {tail:7.1f}' for tail in tails)}"
            f"{busy['longest_stall_ms']:10.0f}{row['backup_mb_per_second_per_node']:11.1f}"
            f"{row['errors'] + row['unsent']:10,}"
        )
    return "\n".join(lines)
