"""Shows a node's CPU for an operation, and the tail of writes, at Larkspur's load on cold data.

Three nodes serve the payments mix on uniform keys, with ten times as much data as their caches hold. The rows are:

alone   nothing else runs
full    the cluster exports a full backup
stolen  the same, while a quarter of each node's cores is taken away in bursts of 1 to 20 ms. It needs root
large   another range takes seven values of 4 MiB a second
scans   another range is scanned at 500 MB/s
floor   floor.c runs in the nodes' place: alone, and with stolen cores if that row is chosen too

CPU is in microseconds an operation, over all nodes, by kind of thread. It needs a C compiler.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness.bench.common.load import CONNECTIONS, LARKSPUR_RATE, UNIFORM, data_of, start_of, traffic_until_stopped
from harness.bench.common.native import compiled
from harness.bench.common.nodes import Nodes
from harness.bench.common.options import Options, cores_in
from harness.bench.common.probes import io_counts
from harness.bench.common.product import has_all_replicas
from harness.bench.common.report import MB, Figures, note
from harness.bench.common.threads import Usage
from harness.bench.common.timing import WINDOW_SECONDS, sleep_until, whole_windows
from harness.bench.traffic.steal import stolen
from harness.command_line import pinned
from harness.waits import Failed, wait_until

NODES = 3
STOLEN_SHARE = 0.25
KINDS_SHOWN = 9
# With a heap of 1 GiB, these leave 224 MiB for the cache of values, and 128 MiB for the page cache.
MEMORY, MACHINE_MIB = "512MiB", "1664"
# Shorter keys sort apart from the accounts, and these splits give them ranges of their own.
LARGE_DATA = ["--keys", 9, "--key-bytes", 6, "--value-bytes", 4 << 20]
SCANNED_DATA = ["--keys", 100_000, "--key-bytes", 11]
SPLITS = ["acct/00", "acct/000001", "acct/1"]


def parse(parser: Options) -> argparse.Namespace:
    parser.usual(keys=10_000_000, rate=LARKSPUR_RATE, warm_up=30)
    parser.option("--windows", 3, "how many windows of five seconds to measure in each row")
    parser.option("--export-rate", "36MiB", "each node's export.rate")
    parser.option("--backups", None, "a directory for the backups (default: beside the nodes' data)")
    parser.selection("--rows", ["alone", "full", "stolen", "large", "scans", "floor"])
    parser.set_defaults(heap="1g", memory=MEMORY)
    return parser.parse_placed()


def steal_cores(options: argparse.Namespace) -> contextlib.AbstractContextManager:
    return stolen(cores_in(options.cores), STOLEN_SHARE)


class Product:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options, self.scratch = options, scratch
        library = compiled(Path(__file__).with_name("small-machine.c"), scratch, "-shared", "-fPIC")
        self.nodes = Nodes(options, scratch, environment={"MACHINE_MIB": MACHINE_MIB, "LD_PRELOAD": str(library)})
        self.cli = self.nodes.cli.on(options.command_cores)
        self.generator = self.cli.on(options.client_cores)

    def run(self, rows: list[str]) -> dict[str, Figures]:
        with self.nodes:
            self.load()
            with traffic_until_stopped(self.generator, "--payments", *UNIFORM, "--rate", self.options.rate,
                                       *data_of(self.options), "--connections", CONNECTIONS) as traffic:
                time.sleep(self.options.warm_up)
                measured = {row: self.measure(row) for row in rows}
                time.sleep(1)
                report = traffic.report()
        if report["errors"] or report["unsent"]:
            note(f"{report['errors']:,} operations failed, and {report['unsent']:,} were never sent")
        for figures in measured.values():
            start = figures.pop("start")
            own = [window for window in report["windows"] if start_of(window) >= start - 1]
            for kind, figure in (("write", "p50_ms"), ("write", "p99_ms"), ("read", "p50_ms"), ("read", "p99_ms")):
                figures[f"{kind}_{figure}"] = [window[kind + "s"][figure] for window in own[:self.options.windows]]
            figures["not_served_in_any_row"] = report["errors"] + report["unsent"]
        return measured

    def load(self) -> None:
        self.nodes.form()
        wait_until("whole ranges", lambda: has_all_replicas(self.cli))
        self.cli("range", "split", *SPLITS)
        self.cli.set("export.rate", self.options.export_rate)
        for row, data in (("large", LARGE_DATA), ("scans", SCANNED_DATA)):
            if row in self.options.rows:
                self.generator("workload", "load", *data)
        self.generator("workload", "load", "--keys", self.options.keys, "--ranges", 48)

    def measure(self, row: str) -> Figures:
        note(f"Measuring '{row}'")
        figures: Figures = {}
        seconds = self.options.windows * WINDOW_SECONDS
        with getattr(self, row)(figures):
            figures["start"] = whole_windows(time.time())
            sleep_until(figures["start"])
            usage, read_before = Usage(self.nodes.pids()), self.bytes_read()
            sleep_until(figures["start"] + seconds)
            figures["cpu_us"] = micros_by_kind(usage, self.options.rate)
            figures["disk_bytes_read"] = round((self.bytes_read() - read_before) / seconds / self.options.rate)
        return figures

    def bytes_read(self) -> int:
        return io_counts(*self.nodes.pids())["read_bytes"]

    def alone(self, _: Figures) -> contextlib.AbstractContextManager:
        return contextlib.nullcontext()

    @contextlib.contextmanager
    def full(self, figures: Figures) -> Iterator[None]:
        """It starts just before a window, so that its first seconds are measured too."""
        collection = Path(self.options.backups or self.scratch, f"backup-{time.time_ns()}")
        sleep_until(whole_windows(time.time() + 1) - 1)
        job = self.cli("backup", "create", collection, "--detach")["job"]
        yield
        backup = self.cli("job", "show", job)
        if backup["state"] != "running":
            raise Failed(f"the backup must outlast the row, so give it more --keys or fewer --windows: {backup}")
        self.cli("job", "cancel", job)
        figures["backup_mb_per_second"] = round(backup["scanned_bytes"] / MB / backup["elapsed_seconds"] / NODES, 1)

    @contextlib.contextmanager
    def stolen(self, figures: Figures) -> Iterator[None]:
        with steal_cores(self.options), self.full(figures):
            yield

    def large(self, figures: Figures) -> contextlib.AbstractContextManager:
        return self.neighbour(figures, *LARGE_DATA, "--mix", "put=1", "--rate", 7)

    def scans(self, figures: Figures) -> contextlib.AbstractContextManager:
        return self.neighbour(figures, *SCANNED_DATA, "--mix", "scan=1", "--batch", 1000, "--rate", 1900,
                              "--in-flight", 16)

    @contextlib.contextmanager
    def neighbour(self, figures: Figures, *shape: object) -> Iterator[None]:
        with traffic_until_stopped(self.cli, *shape, *UNIFORM, "--threads", 2, "--warm-up", "1s") as traffic:
            time.sleep(4)
            yield
            figures["neighbour_per_second"] = traffic.report()["ops_per_second"]


def micros_by_kind(usage: Usage, rate: int) -> dict[str, float]:
    return {kind: round(cores * 1e6 / rate, 1) for kind, cores in usage.cores()[0].most_common()}


def measure_floor(options: argparse.Namespace, scratch: Path) -> Figures:
    program = compiled(Path(__file__).with_name("floor.c"), scratch, "-pthread", "-lm")
    ports = [options.base_port + index for index in range(NODES)]
    with contextlib.ExitStack() as running:
        def start(cores: str, *words: object) -> subprocess.Popen:
            process = running.enter_context(subprocess.Popen(pinned(cores, program, *words), stdout=subprocess.PIPE))
            running.callback(process.kill)
            return process

        nodes = [start(cores, "node", scratch / f"floor{index}.log", *ports[index:], *ports[:index])
                 for index, cores in enumerate(options.cores.split("/"))]
        load = start(options.client_cores, "load", options.rate, CONNECTIONS, options.windows, *ports)
        time.sleep(3)
        usage = Usage([node.pid for node in nodes])
        time.sleep(options.windows * WINDOW_SECONDS - 2)
        cpu = micros_by_kind(usage, options.rate)
        tails = [float(line) for line in load.communicate()[0].split()]
    if not tails:
        raise Failed("a process of the floor has stopped")
    return {"cpu_us": cpu, "write_p99_ms": tails}


def describe(row: str, figures: Figures) -> str:
    rest = dict(figures)
    tails, cpu = rest.pop("write_p99_ms"), rest.pop("cpu_us")
    kinds = ", ".join(f"{kind} {micros}" for kind, micros in list(cpu.items())[:KINDS_SHOWN])
    others = "".join(f"; {name} {statistics.median(value) if isinstance(value, list) else value:.4g}"
                     for name, value in rest.items() if value)
    return (f"{row}: worst write p99 {max(tails):.1f} ms of {' '.join(f'{tail:.1f}' for tail in tails)}{others}\n"
            f"  CPU {sum(cpu.values()):.1f} us: {kinds}")


def run(options: argparse.Namespace, scratch: Path) -> None:
    rows = [row for row in options.rows if row != "floor"]
    measured = Product(options, scratch).run(rows) if rows else {}
    if "floor" in options.rows:
        measured["floor"] = measure_floor(options, scratch)
        if "stolen" in rows:
            with steal_cores(options):
                measured["floor, stolen"] = measure_floor(options, scratch)
    print(json.dumps(measured) if options.json else "\n".join(describe(*row) for row in measured.items()))
