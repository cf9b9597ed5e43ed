"""Turns the windows of a run at real size into its figures, and those into text."""

import statistics

from harness.bench.common.load import longest_ms
from harness.bench.common.report import Figures

# Threads that no request waits for. All others count as serving, so that a new kind of thread cannot hide its cost.
UPKEEP_THREADS = ("Z", "GC ", "G1 ", "Shenandoah", "C1", "C2", "VM ", "rocksdb", "store-flush", "store-compact",
                  "store-tidy", "export", "backup-", "jobs", "audit", "sizer")

HEADING = """\
In ms, beside the full. A p99 is the worst window's, and the probes are of that window. CPU is us an operation.
                   write p99 read     median longest backup     CPU     sync probe  late steal    not
          full    full alone  p99 write read   stall   MB/s serving all   p99  max   max     % served"""


def latencies(windows: list[Figures]) -> Figures:
    def each(kind: str, figure: str) -> list[float]:
        return [window[kind][figure] for window in windows]

    return {
        "write_p50_ms": statistics.median(each("writes", "p50_ms")),
        "read_p50_ms": statistics.median(each("reads", "p50_ms")),
        "median_window_write_p99_ms": statistics.median(each("writes", "p99_ms")),
        "worst_window_write_p99_ms": max(each("writes", "p99_ms")),
        "worst_window_write_request_p99_ms": max(each("write_requests", "p99_ms")),
        "worst_window_read_p99_ms": max(each("reads", "p99_ms")),
        "longest_stall_ms": max(each("writes", "max_ms") + each("reads", "max_ms")),
        "windows": [
            {"start": window["start_millis"] // 1000, "write_p99_ms": window["writes"]["p99_ms"],
             "longest_ms": longest_ms(window), **window.get("host", {})}
            for window in windows
        ],
    }


def cpu(cores_by_kind: dict[str, float], rate: int) -> Figures:
    """In microseconds an operation, over all nodes."""
    micros = {kind: cores * 1e6 / rate for kind, cores in cores_by_kind.items()}
    return {
        "cpu_us": round(sum(micros.values()), 1),
        "serving_cpu_us": round(sum(used for kind, used in micros.items() if not kind.startswith(UPKEEP_THREADS)), 1),
        "cpu_us_by_thread": {kind: round(used, 1) for kind, used in micros.items() if used >= 0.1},
    }


def details(row: Figures) -> str:
    """Every window of one run, with a bar where the full began."""
    quiet, busy = row["without_backup"], row["with_backup"]
    lines = [f"{row['variant']}, {row['state']}, {row['full']} full; leases on each node: {row['leases']}"]
    for figure in [name for name in busy["windows"][0] if name != "start"]:
        parts = ("".join(f" {window[figure]:6.1f}" for window in part["windows"]) for part in (quiet, busy))
        lines.append(f"  {figure:13}{' |'.join(parts)}")
    threads = ", ".join(f"{kind} {used}" for kind, used in busy.get("cpu_us_by_thread", {}).items())
    return "\n".join(lines + [f"  CPU beside the full, us: {threads}"] * bool(threads))


def table(rows: list[Figures]) -> str:
    lines, title = [HEADING], None
    for row in rows:
        if title != (title := f"{row['state']}, {row['mix']}, {row['keys']}:"):
            lines.append(title)
        lines.append(_line(row))
    if apart := sorted({row["variant"] for row in rows if row["own_generator"]}):
        lines.append(f"With their own generator, for their protocol: {', '.join(apart)}")
    return "\n".join(lines)


def _line(row: Figures) -> str:
    quiet, busy = row["without_backup"], row["with_backup"]
    worst = max(busy["windows"], key=lambda window: window["write_p99_ms"])
    cells = [
        (busy["worst_window_write_p99_ms"], 6, 1), (quiet["worst_window_write_p99_ms"], 5, 1),
        (busy["worst_window_read_p99_ms"], 4, 1), (busy["write_p50_ms"], 5, 1), (busy["read_p50_ms"], 4, 1),
        (busy["longest_stall_ms"], 7, 0), (row["backup_mb_per_second_per_node"], 6, 0),
        (busy.get("serving_cpu_us"), 7, 0), (busy.get("cpu_us"), 3, 0),
        (worst.get("sync_p99_ms"), 5, 1), (worst.get("sync_max_ms"), 4, 0), (worst.get("late_max_ms"), 5, 1),
        (worst.get("steal_percent"), 5, 1), (row["errors"] + row["unsent"], 6, 0),
    ]
    figures = (f"{'-':>{width}}" if value is None else f"{value:{width}.{places}f}" for value, width, places in cells)
    return f"{row['variant']:9} {row['full']:5} {' '.join(figures)}"
