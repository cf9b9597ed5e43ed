"""Runs each benchmark briefly, side by side. Each must end well and print its figures, whose values are not judged."""

import argparse
import contextlib
import os
import queue
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.bench.common.generator import java, with_jdk
from harness.bench.common.options import allowed_cores
from harness.bench.tests.cases import CASES, Case
from harness.command_line import ROOT, STOP_SECONDS, pinned

CASE_SECONDS_MAX = 900
CORES_OF_A_CASE = 4
# Below those that Linux gives to outgoing connections.
PORTS = range(20_000, 32_000, 200)
CHARACTERS_SHOWN = 6000
# Optimised code would cost these short runs far more than it saves.
ENVIRONMENT = {"STILLFRAME_JAVA_OPTS": "-XX:TieredStopAtLevel=1", "STILLFRAME_HEAP": "512m",
               "BENCH": str(ROOT / "bench")}


@contextlib.contextmanager
def free_ports() -> Iterator[int]:
    """Gives the first of a block. Its last stays taken meanwhile, which keeps other cases and other runs out."""
    for first in PORTS:
        with contextlib.ExitStack() as taken:
            try:
                taken.enter_context(socket.create_server(("127.0.0.1", first + PORTS.step - 1)))
                for port in range(first, first + PORTS.step - 1):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first
            return
    sys.exit(f"no block of ports is free in {PORTS}")


def run_script(script: str, cores: list[str], folder: Path) -> int | None:
    """Gives the exit status, or None if it took too long. Whatever it has left running is ended."""
    with free_ports() as port, open(folder / "out", "w") as out, open(folder / "err", "w") as err:
        own = {"PORT": str(port), "TMPDIR": str(folder), "CORES": ",".join(cores)}
        process = subprocess.Popen(pinned(own["CORES"], "bash", "-euo", "pipefail", "-c", script), cwd=folder,
                                   env=os.environ | ENVIRONMENT | own, stdin=subprocess.DEVNULL, stdout=out, stderr=err,
                                   start_new_session=True)
        try:
            return process.wait(CASE_SECONDS_MAX)
        except subprocess.TimeoutExpired:
            return None
        finally:
            with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                os.killpg(process.pid, signal.SIGTERM)
                process.wait(STOP_SECONDS)


def passes(name: str, case: Case, cores: list[str], verbose: bool) -> bool:
    if case.needs and not case.needs():
        print(f"skipped {name}, which needs: {case.needs.__name__}", flush=True)
        return True
    start = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="stillframe-briefly-", ignore_cleanup_errors=True) as folder:
        status = run_script(case.script, cores, Path(folder))
        out, err = (Path(folder, part).read_text() for part in ("out", "err"))
    missing = [figure for figure in case.figures if not re.search(re.escape(figure) + r"\D{0,40}\d", out)]
    passed = status == 0 and not missing
    lines = [f"{'ok' if passed else 'FAILED':7} {name}, in {time.monotonic() - start:.0f} s"]
    if verbose or not passed:
        lines += [f"Exit status {status}. Figures not printed: {missing}", err[-CHARACTERS_SHOWN:], out]
    print("\n".join(lines), flush=True)
    return passed


def build() -> None:
    java()
    with_jdk("bench/simulate --build")


def main() -> None:
    allowed = allowed_cores()
    parser = argparse.ArgumentParser(prog="python3 -m harness.bench.tests", description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: all of {', '.join(CASES)}")
    parser.add_argument("--jobs", type=int, default=max(1, len(allowed) * 3 // 4), help="how many run at once")
    parser.add_argument("--verbose", action="store_true", help="show what passing cases print too")
    parser.add_argument("--build", action="store_true", help="only build the Java programs that the cases need")
    parser.add_argument("--prebuilt", action="store_true", help="run what --build has made")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"there is no case {', '.join(unknown)}")
    if not options.prebuilt:
        build()
    if options.build:
        return
    places: queue.SimpleQueue[list[str]] = queue.SimpleQueue()
    for job in range(options.jobs):
        # The cases that come first, and are the heaviest, share no cores with each other.
        first = sum(divmod(job * CORES_OF_A_CASE, len(allowed)))
        places.put([allowed[(first + index) % len(allowed)] for index in range(CORES_OF_A_CASE)])

    def fails(name: str) -> bool:
        cores = places.get()
        try:
            return not passes(name, CASES[name], cores, options.verbose)
        finally:
            places.put(cores)

    names = options.cases or list(CASES)
    with ThreadPoolExecutor(options.jobs) as threads:
        failed = [name for name, has_failed in zip(names, threads.map(fails, names)) if has_failed]
    if failed:
        sys.exit(f"These benchmarks failed: {' '.join(failed)}")


main()
