"""Load from `stillframe workload`, on keys of its own, so that faults meet a busy cluster and backups take a while."""

import json
import subprocess

from faults.command_line import Failed


class Background:
    def __init__(self, cli, keys, record):
        self._cli = cli
        self._keys = keys
        self._record = record

    def load(self):
        self._cli("workload", "load", "--keys", self._keys, "--ranges", 6, timeout=600)

    def run(self, rate, seconds):
        """It uses the Java client and checks its own answers, so a wrong one is a failure too."""
        options = ["--keys", self._keys, "--rate", rate, "--duration", f"{seconds}s", "--warm-up", "0s", "--json"]
        command = [self._cli.program, "workload", "run", *map(str, options), *self._cli.cluster_options()]
        done = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if done.returncode != 0:
            raise Failed(f"workload run: {done.stderr.strip()[-1000:]}")
        self._record.add("note", what="background operations", count=json.loads(done.stdout)["operations"])
