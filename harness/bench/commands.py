"""The commands in bench/, and the module that each runs.

A module's docstring is its help. It has parse(parser), which returns its options, and run(options, scratch directory).
"""

import importlib
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from types import ModuleType

from harness.bench.common.options import Options
from harness.waits import Failed

SINGLE = {"backup-under-load": "main_job.command", "compare": "compare", "drill": "drill.command"}
# Each is a package, with a module for each subcommand.
GROUPS = {
    "traffic": ("crowded", "transfers", "reads", "scale-up", "tls", "long-run"),
    "backups": ("restores", "continuous", "merged-fulls", "costs"),
    "failures": ("at-peak", "bad-node", "restarts", "overload", "large-msets", "large-packets", "memory-cap"),
    "scale": ("machine", "control", "usage", "plot", "metadata", "dense"),
}
BAD_USAGE = 2


def main(command: str) -> None:
    words = sys.argv[1:]
    if command in SINGLE:
        _run(command, _module(SINGLE[command]), words)
    elif words and words[0] in GROUPS[command]:
        _run(f"{command} {words[0]}", _module(f"{command}.{words[0]}"), words[1:])
    elif words in (["-h"], ["--help"]):
        print(_help(command))
    else:
        print(_help(command), file=sys.stderr)
        sys.exit(BAD_USAGE)


def _module(name: str) -> ModuleType:
    return importlib.import_module("harness.bench." + name.replace("-", "_"))


def _help(group: str) -> str:
    lines = (f"  {name:15}{_module(f'{group}.{name}').__doc__.splitlines()[0]}" for name in GROUPS[group])
    return "\n".join([f"usage: bench/{group} COMMAND [--help] [OPTION...]", "", _module(group).__doc__, "", *lines])


def _run(name: str, module: ModuleType, words: list[str]) -> None:
    options = module.parse(Options(f"bench/{name}", module.__doc__, words))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the servers are stopped on the way out.
    try:
        with tempfile.TemporaryDirectory(prefix="stillframe-bench-", dir=options.dir) as scratch:
            module.run(options, Path(scratch).resolve())
    except Failed as failure:
        sys.exit(f"{name}: {failure}")
    except subprocess.TimeoutExpired as late:
        sys.exit(f"{name}: {late}. BENCH_STEP_SECONDS_MAX sets the limit")
    except KeyboardInterrupt:
        sys.exit(f"{name}: interrupted")
