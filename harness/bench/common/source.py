"""Backups to restore: a plain full, and an encrypted full with incrementals. A cluster of one node makes them."""

import argparse
import json
import time
from pathlib import Path

from harness.bench.common.load import UNIFORM, bytes_of, data_of, lasting
from harness.bench.common.options import Options, changed
from harness.bench.common.product import local_cluster
from harness.bench.common.report import Figures
from harness.command_line import CommandLine

CHANGES_PER_SECOND = 50_000
CHANGING_SECONDS_MIN = 20


def add_options(parser: Options) -> None:
    parser.option("--incrementals", 24, "how many follow the encrypted full")
    parser.option("--changed", 0.12, "the writes in all of them, as a share of the keys")
    parser.option("--delay-ms", 30, "what the bucket adds to each request")


class Source:
    """It is made unless the folder has it from an earlier run. `facts` has its bytes and its two fingerprints."""

    def __init__(self, options: argparse.Namespace, scratch: Path, folder: str | Path | None) -> None:
        folder = Path(folder or scratch / "source").resolve()
        self.plain, self.chain = folder / "plain", folder / "chain"
        self.key = ["--key-file", folder / "key"]
        if not (folder / "facts.json").exists():
            folder.mkdir(parents=True, exist_ok=True)
            (folder / "facts.json").write_text(json.dumps(self._make(options, scratch)))
        self.facts = json.loads((folder / "facts.json").read_text())

    def _make(self, options: argparse.Namespace, scratch: Path) -> Figures:
        with local_cluster(changed(options, nodes=1, cores=None), scratch / "alone") as cluster:
            cli = cluster.cli
            cli.set("export.rate", "unlimited")
            cli.offline("backup", "new-key", self.key[1])
            cli("workload", "load", *data_of(options), "--ranges", 8)
            cli("backup", "create", self.plain)
            cli("backup", "create", self.chain, *self.key)
            start = time.time_ns()
            overwrite(cli, options, options.changed)
            period = (time.time_ns() - start) // options.incrementals
            for number in range(1, options.incrementals + 1):
                cli("backup", "create", self.chain, *self.key, "--incremental", "--as-of", start + number * period)
        return {"bytes": bytes_of(options),
                "plain": cli.offline("fingerprint", self.plain)["fingerprint"],
                "chain": cli.offline("fingerprint", self.chain, *self.key)["fingerprint"]}


def overwrite(cli: CommandLine, options: argparse.Namespace, share: float) -> None:
    writes = options.keys * share
    seconds = max(CHANGING_SECONDS_MIN, round(writes / CHANGES_PER_SECOND))
    cli("workload", "run", *data_of(options), "--mix", "put=1", *UNIFORM, "--rate", max(1, round(writes / seconds)),
        *lasting(0, seconds))
