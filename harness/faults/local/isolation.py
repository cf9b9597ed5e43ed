"""A private network and private mounts, for partitions and volumes. They vanish when the test ends."""

import contextlib
from collections.abc import Iterator

from harness import network
from harness.network import run

RECORDER = network.Host(network.HERE)


def enter():
    """Starts this program again in namespaces of its own, unless it is already in them. It needs root."""
    network.isolate()
    run("ip link add switch type bridge")
    run(f"ip address add {RECORDER.ip}/24 dev switch")
    run("ip link set switch up")


class Host(network.Host):
    """One node's network namespace, on a switch with the recorder."""

    def __init__(self, number):
        super().__init__(number)
        name = self.namespace
        run(f"ip netns add {name}")
        run(f"ip link add {name} type veth peer name eth0 netns {name}")
        run(f"ip link set {name} master switch up")
        run(f"ip -n {name} address add {self.ip}/24 dev eth0")
        run(f"ip -n {name} link set eth0 up")
        run(f"ip -n {name} link set lo up")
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
        run(*self.launcher, "nft", command)


@contextlib.contextmanager
def routed(pairs: list[tuple[network.Host, network.Host]]) -> Iterator[network.Router]:
    """Within a `with` block, the packets between the hosts of each pair pass a router, and not the switch."""
    hosts = {host for pair in pairs for host in pair}
    with network.Router(hosts, mtu=1500) as router:
        for host in hosts:
            run(*host.launcher, "sysctl -q net.ipv4.conf.all.rp_filter=0",
                f"net.ipv4.conf.{host.router_device}.rp_filter=0")
        for pair in pairs:
            for source, target in (pair, pair[::-1]):
                run(*source.launcher, f"ip route add {target.ip} dev {source.router_device} src {source.ip}")
        yield router
