"""Hosts on this machine, with distance and loss between them. It needs root, and a C compiler for router.c.

    network.isolate()
    with Network(3) as net:
        a, b, c = net.hosts
        net.set_zones([[a, net.here], [b], [c]], round_trip_ms=1.5)
        net.set_round_trip([c], net.others(c), 70)
        Node(program, folder, f"{a.ip}:7400", ["--insecure"], launcher=a.launcher)

The calling program is on the host `net.here`, and so is every command that it starts without a launcher.
"""

import ctypes
import dataclasses
import fcntl
import itertools
import mmap
import os
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path

from harness.command_line import STOP_SECONDS, pinned

SUBNET = "192.0.2"
HERE = 254
COMMAND_SECONDS = 600
_INSIDE = "STILLFRAME_ISOLATED"
_HOSTS_MAX = 256
# From linux/if_tun.h.
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_IFF_TUN, _IFF_NO_PI, _IFF_VNET_HDR = 0x1, 0x1000, 0x4000
_TUN_F_CSUM, _TUN_F_TSO4 = 0x1, 0x2


def isolate() -> None:
    """Starts this program again in namespaces of its own, unless it is in them. All that it starts ends with it."""
    if _INSIDE not in os.environ:
        unshare = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvpe("unshare", [*unshare, *sys.orig_argv], {**os.environ, _INSIDE: "1"})
    run("mount -t tmpfs tmpfs /run")  # Where `ip netns` keeps its names.
    run("ip link set lo up")


def run(*command: str) -> None:
    subprocess.run(" ".join(command).split(), check=True, timeout=COMMAND_SECONDS)


@dataclasses.dataclass(frozen=True)
class Host:
    number: int

    @property
    def ip(self) -> str:
        return f"{SUBNET}.{self.number}"

    @property
    def namespace(self) -> str:
        return f"host{self.number}"

    @property
    def launcher(self) -> list[str]:
        """Runs the command after it on this host. `ip netns exec` would hold a copy of every mount."""
        return [] if self.number == HERE else ["nsenter", f"--net=/run/netns/{self.namespace}"]

    @property
    def router_device(self) -> str:
        return f"router{self.number}"


class Link(ctypes.Structure):
    """One direction between two hosts. A change counts from the next packet. The counts include what was lost."""

    _fields_ = [(name, ctypes.c_int64) for name in
                ("delay_micros", "loss_per_million", "packet_bytes_max", "packets", "bytes")]


class Router:
    """Gives each host, whose namespace must exist, a device without an address. A `with` block ends it."""

    def __init__(self, hosts: Iterable[Host], cores: str | None = None, mtu: int = 9000) -> None:
        table_type = Link * _HOSTS_MAX * _HOSTS_MAX
        table = os.memfd_create("links")
        os.ftruncate(table, ctypes.sizeof(table_type))
        self._links = table_type.from_buffer(mmap.mmap(table, 0))
        devices = {host.number: _make_device(host, mtu) for host in hosts}
        self._folder = tempfile.TemporaryDirectory(prefix="stillframe-router-")
        program = Path(self._folder.name, "router")
        subprocess.run(["cc", "-O2", "-o", program, Path(__file__).with_name("router.c")], check=True,
                       timeout=COMMAND_SECONDS)
        arguments = [table, *(f"{number}:{device}" for number, device in devices.items())]
        # A router that waited for a core would add delays of its own.
        self._process = subprocess.Popen(pinned(cores, "nice", "-n", -15, program, *arguments),
                                         pass_fds=[table, *devices.values()])
        for descriptor in (table, *devices.values()):
            os.close(descriptor)

    def link(self, source: Host, target: Host) -> Link:
        return self._links[source.number][target.number]

    def links(self, sources: Iterable[Host], targets: Iterable[Host], both_ways: bool = False) -> list[Link]:
        pairs = set(itertools.product(sources, targets))
        pairs |= {(target, source) for source, target in pairs if both_ways}
        return [self.link(source, target) for source, target in pairs]

    def set_delay(self, sources: Iterable[Host], targets: Iterable[Host], ms: float, both_ways: bool = False) -> None:
        for link in self.links(sources, targets, both_ways):
            link.delay_micros = round(ms * 1000)

    def set_round_trip(self, some: Iterable[Host], others: Iterable[Host], ms: float) -> None:
        self.set_delay(some, others, ms / 2, both_ways=True)

    def set_zones(self, zones: Sequence[Sequence[Host]], round_trip_ms: float) -> None:
        for some, others in itertools.combinations(zones, 2):
            self.set_round_trip(some, others, round_trip_ms)

    def set_loss(self, sources: Iterable[Host], targets: Iterable[Host], share: float, both_ways: bool = True) -> None:
        """A share of 1 cuts the links, and 0 heals them."""
        for link in self.links(sources, targets, both_ways):
            link.loss_per_million = round(share * 1e6)

    def set_packet_limit(self, some: Iterable[Host], others: Iterable[Host], bytes_max: int) -> None:
        """Larger packets vanish, as with a wrong MTU. 0 lifts the limit."""
        for link in self.links(some, others, both_ways=True):
            link.packet_bytes_max = bytes_max

    def close(self) -> None:
        self._process.kill()
        self._process.wait(STOP_SECONDS)
        self._folder.cleanup()

    def __enter__(self) -> "Router":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Network(Router):
    """New hosts, numbered from 1, that reach each other and `here` only through the router. Call isolate() first."""

    def __init__(self, count: int, cores: str | None = None, mtu: int = 9000) -> None:
        self.here = Host(HERE)
        self.hosts = [Host(number + 1) for number in range(count)]
        for host in self.hosts:
            run("ip netns add", host.namespace)
            run(*host.launcher, "ip link set lo up")
        super().__init__([*self.hosts, self.here], cores, mtu)
        for host in (*self.hosts, self.here):
            run(*host.launcher, f"ip address add {host.ip}/24 dev {host.router_device}")

    def others(self, *hosts: Host) -> list[Host]:
        """All other hosts, with `here`."""
        return [host for host in (*self.hosts, self.here) if host not in hosts]

    def close(self) -> None:
        super().close()
        for host in self.hosts:
            run("ip netns delete", host.namespace)

    def __enter__(self) -> "Network":
        return self


def _make_device(host: Host, mtu: int) -> int:
    name = host.router_device
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _IFF_TUN | _IFF_NO_PI | _IFF_VNET_HDR))
    fcntl.ioctl(device, _TUNSETOFFLOAD, _TUN_F_CSUM | _TUN_F_TSO4)
    if host.launcher:
        run(f"ip link set {name} netns {host.namespace}")
    run(*host.launcher, f"ip link set {name} mtu {mtu} txqueuelen 10000 up")
    return device
