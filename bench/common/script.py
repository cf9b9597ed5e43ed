"""The frame of a benchmark script: its options, its scratch directory, and how it fails."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.waits import Failed

MB = 1e6
COMMAND_CORES_MIN = 3

# The limit on a wait for anything that may take long, such as a load, a build or a run of traffic.
STEP_SECONDS_MAX = int(os.environ.get("BENCH_STEP_SECONDS_MAX", 3600))


class Options(argparse.ArgumentParser):
    def __init__(self, description):
        super().__init__(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
        self.option("--dir", None, "where to make the scratch directory (default: the system's temporary one)")
        self.add_argument("--json", action="store_true", help="print the summary as one line of JSON")

    def option(self, name, default, meaning, **more):
        shown = "" if default is None else " (default: %(default)s)"
        self.add_argument(name, default=default, help=meaning + shown, **more)

    def selection(self, name, choices):
        """An option that picks some of the choices, which stay in their own order."""

        def parse(text):
            if unknown := set(text.split(",")) - set(choices):
                raise argparse.ArgumentTypeError(f"{', '.join(unknown)} is not among {', '.join(choices)}")
            return [choice for choice in choices if choice in text.split(",")]

        self.option(name, ",".join(choices), "which to measure", type=parse)

    def placement(self):
        """The options that place three servers and a load generator. Parse them with parse_placed()."""
        self.option("--base-port", 7600, "the run takes 40 ports from here", type=int)
        self.option("--cores", None, "each server's cores, such as 0-2/3-5/6-8 (default: the first nine allowed)")
        self.option("--client-cores", None, "the load generator's cores (default: the next six)")
        self.set_defaults(nodes=3, heap="4g", memory="3GiB")

    def parse_placed(self):
        options = self.parse_args()
        allowed = [str(core) for core in sorted(os.sched_getaffinity(0))]
        if len(allowed) < 10 and not (options.cores and options.client_cores):
            self.error("with fewer than 10 cores, say how to share them with --cores and --client-cores")
        options.cores = options.cores or "/".join(",".join(allowed[first:first + 3]) for first in (0, 3, 6))
        options.client_cores = options.client_cores or ",".join(allowed[9:15])
        if options.cores.count("/") != 2:
            self.error("--cores needs three lists, such as 0-2/3-5/6-8")
        options.command_cores = command_cores(options)
        return options


def command_cores(options: argparse.Namespace) -> str:
    """A command's JVM delays whatever it starts beside, so it gets cores of its own if there are enough."""
    clients = cores_in(options.client_cores)
    spare = set(map(str, os.sched_getaffinity(0))) - cores_in(options.cores.replace("/", ",")) - clients
    return ",".join(spare if len(spare) >= COMMAND_CORES_MIN else spare | clients)


def cores_in(text):
    """The cores of a list such as 0-2,5."""
    ranges = [part.split("-") for part in text.split(",")]
    return {str(core) for ends in ranges for core in range(int(ends[0]), int(ends[-1]) + 1)}


def note(message):
    print(message, file=sys.stderr, flush=True)


def seconds_of(action, *arguments):
    start = time.monotonic()
    action(*arguments)
    return time.monotonic() - start


def main(run, options):
    """Calls run(options, scratch directory)."""
    name = Path(sys.argv[0]).name
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the servers are stopped on the way out.
    try:
        with tempfile.TemporaryDirectory(prefix="stillframe-bench-", dir=options.dir) as scratch:
            run(options, Path(scratch).resolve())
    except Failed as failure:
        sys.exit(f"{name}: {failure}")
    except subprocess.TimeoutExpired as late:
        sys.exit(f"{name}: {late}. BENCH_STEP_SECONDS_MAX sets the limit")
    except KeyboardInterrupt:
        sys.exit(f"{name}: interrupted")
