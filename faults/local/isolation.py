"""A private network and private mounts, for partitions and volumes. They vanish when the test ends."""

import os
import subprocess
import sys

_INSIDE = "STILLFRAME_FAULTS_ISOLATED"
_SUBNET = "192.0.2"
COMMAND_SECONDS = 600
RECORDER_IP = f"{_SUBNET}.254"


def enter():
    """Starts this program again in namespaces of its own, unless it is already in them. It needs root."""
    if _INSIDE not in os.environ:
        unshare = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvpe("unshare", [*unshare, *sys.orig_argv], {**os.environ, _INSIDE: "1"})
    _run("mount -t tmpfs tmpfs /run")  # Where `ip netns` keeps its names.
    _run("ip link set lo up")
    _run("ip link add switch type bridge")
    _run(f"ip address add {RECORDER_IP}/24 dev switch")
    _run("ip link set switch up")


class Host:
    """One node's network namespace. The recorder can always reach it."""

    def __init__(self, number):
        name = f"host{number}"
        self.ip = f"{_SUBNET}.{number}"
        self.launcher = f"nsenter --net=/run/netns/{name}"  # `ip netns exec` would hold a copy of every mount.
        _run(f"ip netns add {name}")
        _run(f"ip link add {name} type veth peer name eth0 netns {name}")
        _run(f"ip link set {name} master switch up")
        _run(f"ip -n {name} address add {self.ip}/24 dev eth0")
        _run(f"ip -n {name} link set eth0 up")
        _run(f"ip -n {name} link set lo up")
        self._nft("add table ip faults")
        self._nft("add chain ip faults input { type filter hook input priority 0 ; }")

    def drop_packets_from(self, other):
        self._nft(f"add rule ip faults input ip saddr {other.ip} drop")

    def drop_large_packets_from(self, other: "Host", bytes_max: int) -> None:
        self._nft(f"add rule ip faults input ip saddr {other.ip} meta length gt {bytes_max} drop")

    def drop_calls_from(self, other, port):
        """Cuts the connections that the other host opens, and spares those that this one opens."""
        self._nft(f"add rule ip faults input ip saddr {other.ip} tcp dport {port} drop")

    def heal(self):
        self._nft("flush chain ip faults input")

    def _nft(self, command):
        _run(f"{self.launcher} nft {command}")


def _run(command):
    subprocess.run(command.split(), check=True, timeout=COMMAND_SECONDS)
