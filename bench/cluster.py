"""Drives a running cluster through the command line, for the scripts in this folder."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

STILLFRAME = os.environ.get("STILLFRAME", str(Path(__file__).resolve().parent.parent / "bin" / "stillframe"))


class Failed(Exception):
    pass


@contextlib.contextmanager
def started(*arguments):
    """Runs a command beside the caller. Gives a function that waits for the command's answer."""
    command = [STILLFRAME, *map(str, arguments), "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:

        def answer():
            output, _ = process.communicate()
            if process.returncode != 0:
                raise Failed(f"this failed: {' '.join(command)}\n{output[:2000]}")
            return json.loads(output)

        try:
            yield answer
        finally:
            process.terminate()


def stillframe(*arguments):
    with started(*arguments) as answer:
        return answer()


def wait_until(what, condition, seconds=600, pause=1.0):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Failed(f"gave up after {seconds} s of waiting until {what}")
        time.sleep(pause)


class Cluster:
    def __init__(self, addresses):
        self.addresses = addresses

    def __call__(self, *arguments):
        return stillframe(*arguments, "--addr", self.addresses)

    def started(self, *arguments):
        return started(*arguments, "--addr", self.addresses)

    def set(self, name, value):
        self("config", "set", name, value)

    def live_nodes(self):
        return [node for node in self("status")["nodes"] if node["live"]]

    def seconds_for(self, *arguments):
        """How long the command takes, its own start included."""
        start = time.monotonic()
        self(*arguments)
        return time.monotonic() - start
