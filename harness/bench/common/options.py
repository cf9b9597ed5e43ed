"""The options of a benchmark, and the lists of cores that they name."""

import argparse
import os
from collections.abc import Sequence
from typing import Any

COMMAND_CORES_MIN = 3
USUAL = {
    "keys": "how many keys to load",
    "value_bytes": "the size of a value",
    "ranges": "ranges to split the keys into",
    "nodes": "nodes in the cluster",
    "base_port": "each node takes 10 ports from here",
    "cores": "each node's cores, such as 0-2/3-5/6-8",
    "client_cores": "the load generator's cores, such as 9-12",
    "heap": "each node's Java heap",
    "memory": "each node's memory for the store",
    "memory_limit": "all the memory that a node may use, the page cache included. It needs root; '' for no limit",
    "rate": "operations a second",
    "warm_up": "seconds of traffic before anything is measured",
    "seconds": "how long to measure each figure",
    "repeats": "how often to take each step",
    "logs": "a folder in which to keep the nodes' logs",
}


class Options(argparse.ArgumentParser):
    def __init__(self, command: str, description: str, words: list[str]) -> None:
        super().__init__(command, description=description, formatter_class=argparse.RawDescriptionHelpFormatter,
                         conflict_handler="resolve")
        self.words = words
        self.option("--dir", None, "where to make the scratch directory (default: the system's temporary one)")
        self.add_argument("--json", action="store_true", help="print the summary as one line of JSON")

    def option(self, name: str, default: object, meaning: str, **more: Any) -> None:
        """Its type is by default that of a numeric default."""
        shown = "" if default is None else " (default: %(default)s)"
        kind = {"type": type(default)} if isinstance(default, int | float) else {}
        self.add_argument(name, default=default, help=meaning + shown, **kind | more)

    def usual(self, **defaults: object) -> None:
        """Adds those of `USUAL` that are named."""
        for name, default in defaults.items():
            self.option("--" + name.replace("_", "-"), default, USUAL[name])

    def selection(self, name: str, choices: Sequence[str]) -> None:
        """An option that picks some of the choices, which stay in their own order."""

        def parse(text: str) -> list[str]:
            if unknown := set(text.split(",")) - set(choices):
                raise argparse.ArgumentTypeError(f"{', '.join(unknown)} is not among {', '.join(choices)}")
            return [choice for choice in choices if choice in text.split(",")]

        self.option(name, ",".join(choices), "which to measure", type=parse)

    def parse(self) -> argparse.Namespace:
        return self.parse_args(self.words)

    def parse_placed(self) -> argparse.Namespace:
        """Adds the options that place three servers and a load generator, which always get cores of their own."""
        self.option("--base-port", 7600, "the run takes 40 ports from here")
        self.option("--cores", None, "each server's cores, such as 0-2/3-5/6-8 (default: the first nine allowed)")
        self.option("--client-cores", None, "the load generator's cores (default: the next six)")
        self.set_defaults(nodes=3)
        options, allowed = self.parse(), allowed_cores()
        if len(allowed) < 10 and not (options.cores and options.client_cores):
            self.error("with fewer than 10 cores, say how to share them with --cores and --client-cores")
        options.cores = options.cores or "/".join(",".join(allowed[first:first + 3]) for first in (0, 3, 6))
        options.client_cores = options.client_cores or ",".join(allowed[9:15])
        if options.cores.count("/") != 2:
            self.error("--cores needs three lists, such as 0-2/3-5/6-8")
        options.command_cores = command_cores(options)
        return options


def changed(options: argparse.Namespace, **changes: object) -> argparse.Namespace:
    return argparse.Namespace(**vars(options) | changes)


def allowed_cores() -> list[str]:
    return [str(core) for core in sorted(os.sched_getaffinity(0))]


def command_cores(options: argparse.Namespace) -> str:
    """A command's JVM delays whatever it starts beside, so it gets cores of its own if there are enough."""
    clients = cores_in(options.client_cores)
    spare = set(allowed_cores()) - cores_in(options.cores) - clients
    return ",".join(spare if len(spare) >= COMMAND_CORES_MIN else spare | clients)


def cores_in(text: str) -> set[str]:
    """The cores of a list such as 0-2,5, or of several such as 0-2/3-5."""
    ranges = (part.split("-") for part in text.replace("/", ",").split(","))
    return {str(core) for ends in ranges for core in range(int(ends[0]), int(ends[-1]) + 1)}
