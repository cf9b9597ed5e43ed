"""Records and sums up what machines use.

  usage record [METRICS_URL]        prints a line of JSON about this machine and its node every two seconds
  usage sum FROM TO FILE...         sums up such lines, one file for each machine, between two Unix times
  usage tail WORK FROM TO FILE...   says when half, 90% and all of the machines had done their part of a phase, what
                                    they did until 90% had, and how the last ones differ. WORK is 'scanned', for the
                                    bytes that exports read, or 'received', for those of a restore
"""

import argparse
import collections
import json
import math
import os
import re
import statistics
import time
import urllib.request
from pathlib import Path

from harness.bench.common.options import Options
from harness.waits import Failed

PERIOD_SECONDS = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
THREADS_SHOWN = 14
LAST_SHOWN = 6
SECTOR_BYTES = 512
METRICS = re.compile(r"^stillframe_(export_scanned|slow_write|write_stage_seconds_(sum|count)|leases|replicas)")
# A node goes on with a trickle of such work after its part of a phase, so this share counts as all.
DONE_SHARE = 0.99


def read_stat(path):
    """A task's name without its number, and its CPU seconds so far."""
    head, _, tail = path.read_text().rpartition(")")
    name, fields = head.partition("(")[2], tail.split()
    return re.sub(r"[-#/:]\d.*|\d+$", "", name), (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def tcp_packets():
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return sum(int(counts[names.index(name)]) for name in ("InSegs", "OutSegs"))


def network_bytes() -> dict[str, int]:
    """Of the busiest interface but loopback, since a tunnel's bytes pass two."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {name: max((int(row[column]) for row in rows if row[0] != "lo"), default=0)
            for name, column in (("received", 1), ("sent", 9))}


def disk_use() -> dict[str, float]:
    """Of the disk that has been written most."""
    disks = [list(map(int, stat.read_text().split())) for stat in Path("/sys/block").glob("*/stat")]
    disk = max(disks, key=lambda fields: fields[6])
    return {"read": disk[2] * SECTOR_BYTES, "written": disk[6] * SECTOR_BYTES, "disk_seconds": disk[9] / 1000}


def node_metrics(url: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(url, timeout=1) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:
        return {}  # The node is down or late.
    pairs = (line.removeprefix("stillframe_").rsplit(" ", 1) for line in lines if METRICS.match(line))
    return {name: round(float(value), 3) for name, value in pairs}


def sample():
    threads = collections.Counter()
    java_seconds = {}
    resident_bytes = 0
    for process in Path("/proc").glob("[0-9]*"):
        try:
            name, seconds = read_stat(process / "stat")
            if name != "java":
                threads[name] += seconds
                continue
            java_seconds[process.name] = seconds
            resident_bytes += int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
            for task in process.glob("task/*/stat"):
                name, seconds = read_stat(task)
                threads["java:" + name] += seconds
        except OSError:
            continue  # It has ended meanwhile.
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {
        "time": round(time.time(), 2),
        "cores": os.cpu_count(),
        "busy_seconds": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
        "stolen_seconds": steal / TICKS_PER_SECOND,
        "tcp_packets": tcp_packets(),
        **network_bytes(),
        **disk_use(),
        "java_resident_bytes": resident_bytes,
        "java_seconds": java_seconds,
        "thread_seconds": {name: round(seconds, 2) for name, seconds in threads.items() if seconds >= 0.1},
    }


def record(metrics_url: str | None = None) -> None:
    while True:
        line = {**sample(), "metrics": node_metrics(metrics_url) if metrics_url else {}}
        print(json.dumps(line, separators=(",", ":")), flush=True)
        time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)


def samples_of(file: str, start: float, end: float) -> list[dict]:
    samples = map(json.loads, Path(file).read_text().splitlines())
    return [sample for sample in samples if start <= sample["time"] <= end]


def rates(file, start, end):
    """One machine's use, in cores and GiB, or None if it has no samples from then."""
    samples = samples_of(file, start, end)
    if len(samples) < 2:
        return None
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    threads = collections.Counter(last["thread_seconds"]) - collections.Counter(first["thread_seconds"])
    processes = collections.Counter(last["java_seconds"]) - collections.Counter(first["java_seconds"])
    return {
        "busy cores": (last["busy_seconds"] - first["busy_seconds"]) / seconds,
        "stolen cores": (last["stolen_seconds"] - first["stolen_seconds"]) / seconds,
        "Java GiB resident": max(sample["java_resident_bytes"] for sample in samples) / 2**30,
        "Java cores": processes.total() / seconds,
        "busiest Java process": max(processes.values(), default=0) / seconds,
        "1,000 TCP packets a second": (last["tcp_packets"] - first["tcp_packets"]) / seconds / 1000,
        **{f"MB/s {name}": (last[name] - first[name]) / seconds / 1e6
           for name in ("sent", "received", "read", "written")},
        "share of time on disk": (last["disk_seconds"] - first["disk_seconds"]) / seconds,
        **{"  " + name: used / seconds for name, used in threads.items()},
    }


def sum_up(start, end, *files):
    machines = list(filter(None, (rates(file, float(start), float(end)) for file in files)))
    columns = {name: [machine.get(name, 0) for machine in machines] for machine in machines for name in machine}
    totals = [name for name in columns if not name.startswith(" ")]
    threads = sorted(columns.keys() - totals, key=lambda name: -sum(columns[name]))[:THREADS_SHOWN]
    print(f"{len(machines):4} machines {'mean':>20} {'most':>7}")
    for name in totals + threads:
        print(f"{name:26} {statistics.mean(columns[name]):7.2f} {max(columns[name]):7.2f}")


def work_done(work: str, sample: dict) -> float | None:
    return sample["metrics"].get("export_scanned_bytes_total") if work == "scanned" else sample[work]


def finish(work: str, file: str, start: float, end: float) -> tuple[float, float]:
    """When a machine had done its part, to within a period, and the bytes of that part."""
    samples = samples_of(file, start - PERIOD_SECONDS, end + PERIOD_SECONDS)
    done = [(sample["time"], work_done(work, sample)) for sample in samples if work_done(work, sample) is not None]
    before, part = done[0][1], done[-1][1] - done[0][1]
    return next(at for at, count in done if count - before >= DONE_SHARE * part), part


def slow_write_stages(files: list[str], start: float, end: float) -> dict[str, float]:
    """The mean milliseconds that the slowest 1% of writes spent in each stage."""
    rises = collections.Counter()
    for file in files:
        metrics = [sample["metrics"] for sample in samples_of(file, start, end) if sample["metrics"]]
        if metrics:
            rises.update(collections.Counter(metrics[-1]) - collections.Counter(metrics[0]))
    return {name.split('"')[1]: 1000 * seconds / rises["slow_writes_total"]
            for name, seconds in rises.items() if name.startswith("slow_write_stage")}


def tail(work: str, start: float, end: float, files: list[str]) -> None:
    machines = sorted((*finish(work, file, start, end), file) for file in files)
    half, most, last = (machines[math.ceil(share * len(machines)) - 1][0] for share in (0.5, 0.9, 1))
    print(f"Half by {half - start:.0f} s, 90% by {most - start:.0f} s, all by {last - start:.0f} s,"
          f" and the phase ended at {end - start:.0f} s")
    print(f"The median machine {work} {statistics.median(part for _, part, _ in machines) / 1e6:.0f} MB. The last:")
    for at, part, file in machines[-LAST_SHOWN:]:
        use = rates(file, start, at) or collections.Counter()
        print(f"  {at - start:5.0f} s {part / 1e6:7.0f} MB {use['busy cores']:5.2f} cores busy"
              f" {use['stolen cores']:5.2f} stolen  {file}")
    print("Until 90% had finished:")
    sum_up(start, most, *files)
    for stage, millis in slow_write_stages(files, start, most).items():
        print(f"slowest 1% of writes: {stage:12} {millis:7.1f} ms")


def parse(parser: Options) -> argparse.Namespace:
    parser.add_argument("words", nargs="+", metavar="WORD")
    return parser.parse()


def run(options: argparse.Namespace, _: Path) -> None:
    match options.words:
        case ["record", *url] if len(url) <= 1:
            record(*url)
        case ["tail", "scanned" | "received" as work, start, end, *files] if files:
            tail(work, float(start), float(end), files)
        case ["sum", start, end, *files] if files:
            sum_up(start, end, *files)
        case _:
            raise Failed(f"these are its forms:\n{__doc__}")
