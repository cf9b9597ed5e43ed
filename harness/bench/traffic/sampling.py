"""One run of traffic, with the CPU that the nodes and the generator use for it."""

import time
from collections.abc import Callable

from harness.bench.common.load import lasting
from harness.bench.common.report import Figures
from harness.bench.common.threads import Usage
from harness.command_line import CommandLine

KINDS_SHOWN = 7


def sampled(client: CommandLine, pids: list[int], shape: list[object], warm_up: int, seconds: int, settle: float,
            pass_time: Callable[[float], None] = time.sleep) -> Figures:
    """The generator starts to measure at a window's edge, so the first `settle` seconds of CPU are left out."""
    with client.started("workload", "run", *shape, *lasting(warm_up, seconds)) as run:
        time.sleep(warm_up)
        pass_time(settle)
        nodes, generator = Usage(pids), Usage([run.process.pid])
        pass_time(max(1, seconds - settle))
        cores, generator_cores, threads = nodes.cores()[0], generator.cores()[0].total(), nodes.text()
        report = run.answer()
    micros = 1e6 / report["ops_per_second"]
    return {
        "ops_per_second": report["ops_per_second"],
        "errors": report["errors"],
        **{figure: {kind: times[figure] for kind, times in report["kinds"].items()} for figure in ("p50_ms", "p99_ms")},
        "cpu_us": round(cores.total() * micros, 1),
        "cpu_us_by_thread": {kind: round(used * micros, 2) for kind, used in cores.most_common(KINDS_SHOWN)},
        "generator_cpu_us": round(generator_cores * micros, 1),
        "percent_of_a_core_running/waiting": threads,
    }
