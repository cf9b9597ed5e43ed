"""A cluster that `stillframe local` runs."""

import contextlib
import os
import signal

from faults.command_line import CommandLine, redis_address


class LocalCluster:
    def __init__(self, program, folder, base_port, size):
        self.cli = CommandLine(program, [])
        self._folder = folder
        self._options = ("--base-port", base_port, "--nodes", size)

    def start(self):
        """Starts the nodes that are not running."""
        self.nodes = self.cli.offline("local", "start", "--dir", self._folder, *self._options)["nodes"]
        self.cli.addresses = [node["addr"] for node in self.nodes]
        self.redis_addresses = [redis_address(address) for address in self.cli.addresses]
        return self

    @staticmethod
    def kill(node):
        os.kill(node["pid"], signal.SIGKILL)

    def bytes_in(self, part):
        """The size of the files of all nodes' `log` or `store`."""
        total = 0
        for path in self._folder.glob(f"*/data/{part}/**/*"):
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    def close(self):
        self.cli.offline("local", "stop", "--dir", self._folder)
