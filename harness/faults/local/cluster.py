"""Node processes on this machine."""

import contextlib
import itertools
import os
import random
import signal
import socket
from collections.abc import Iterator

from harness import network, resp
from harness.cluster import Node
from harness.command_line import CommandLine
from harness.faults.local import disks, isolation
from harness.faults.local.clock import Clock
from harness.faults.local.volume import Volume
from harness.waits import Failed, persist

PORTS_PER_NODE = 3
PORT_TRIES = 1000
HEAL_SECONDS = 120
COLLECTION_SECONDS = 300


class FaultyNode(Node):
    """With a `host` it has a network and a volume of its own."""

    def __init__(self, program, folder, ip, port, host):
        super().__init__(program, folder, f"{ip}:{port}", launcher=host.launcher if host else [],
                         environment={"STILLFRAME_HEAP": os.environ.get("STILLFRAME_HEAP", "1g")})
        self.volume = Volume(folder) if host else None
        self.port = port
        self.host = host
        self.zone = ""
        self.clock = None


class Cluster:
    def __init__(self, program, folder, size, isolated, tls, first_number=1):
        self.nodes = []
        self._router: network.Router | None = None
        for number, port in enumerate(free_ports(size), start=first_number):
            host = isolation.Host(number) if isolated else None
            ip = host.ip if host else "127.0.0.1"
            self.nodes.append(FaultyNode(program, folder / f"node-{number}", ip, port, host))
        self.cli = CommandLine(program, [node.address for node in self.nodes], folder / "certs" if tls else None)

    def arrange(self, zones, cores, own_clocks):
        for number, node in enumerate(self.nodes):
            node.zone = f"zone{number % zones}" if zones else ""
            node.cores = cores[number % len(cores)] if cores else None
            if own_clocks:
                node.clock = Clock(node.folder.with_suffix(".clock"))
                node.environment |= node.clock.environment()

    @contextlib.contextmanager
    def apart(self, round_trip_ms: float) -> Iterator[None]:
        """Puts that distance between the zones, or without zones between all nodes. The recorder is in the first."""
        zones: dict[object, list[network.Host]] = {}
        for node in self.nodes:
            zones.setdefault(node.zone or node, [] if zones else [isolation.RECORDER]).append(node.host)
        with isolation.routed(list(itertools.combinations(itertools.chain(*zones.values()), 2))) as self._router:
            self._router.set_zones(list(zones.values()), round_trip_ms)
            yield

    @contextlib.contextmanager
    def router_at(self, node: FaultyNode) -> Iterator[network.Router]:
        """One that all of the node's packets pass. What a `with` block does to them ends with it."""
        others = [isolation.RECORDER, *(other.host for other in self.nodes if other is not node)]
        with contextlib.ExitStack() as routing:
            router = self._router or routing.enter_context(isolation.routed([(node.host, other) for other in others]))
            for link in router.links([node.host], others, both_ways=True):
                for field in ("delay_micros", "loss_per_million"):
                    routing.callback(setattr, link, field, getattr(link, field))
            yield router

    def configure(self, replicas, memory):
        self.replicas = replicas
        security = ["--insecure"]
        if self.cli.certs:
            hosts = ",".join({node.address.split(":")[0] for node in self.nodes})
            self.cli.offline("cert", "create", "--dir", self.cli.certs, "--hosts", hosts)
            security = ["--certs", self.cli.certs]
        for node in self.nodes:
            node.options = ["--join", ",".join(self.cli.addresses), "--memory", memory, *security,
                            *(["--zone", node.zone] if node.zone else [])]

    def start(self):
        for node in self.nodes:
            node.start()
        persist(lambda: self.cli("init"), HEAL_SECONDS)
        persist(lambda: self.cli("config", "set", "replication.factor", self.replicas), HEAL_SECONDS)
        self.await_health()

    def stop(self):
        for node in self.nodes:
            node.stop()
            disks.forget_position(node.folder)
            if node.volume:
                node.volume.unmount()

    def restart(self) -> None:
        """Every node must be whole before it, and then open all that it wrote as the same node."""
        self.await_health()
        ids = self.ids_of(self.nodes)
        for node in self.nodes:
            node.stop(signal.SIGTERM)
        for node in self.nodes:
            node.start()
        self.await_health()
        if self.ids_of(self.nodes) != ids:
            raise Failed(f"one of the nodes {ids} gave up its data at the last restart")

    def status(self):
        return persist(lambda: self.cli("status"), HEAL_SECONDS)

    def id_of(self, node):
        return self.ids_of([node])[0]

    def ids_of(self, nodes):
        listed = self.status()["nodes"]
        return [max(item["id"] for item in listed if item["addr"] == node.address) for node in nodes]

    def await_new_id(self, node, old_id):
        def require_new_id():
            if self.id_of(node) == old_id:
                raise Failed(f"{node.folder.name} has lost data, but is still node {old_id}")

        persist(require_new_id, HEAL_SECONDS)

    def metadata_leader(self):
        status = self.status()
        addresses = [item["addr"] for item in status["nodes"] if item["id"] == status["meta_leader"]]
        return next(node for node in self.nodes if node.address in addresses)

    def await_health(self, without=None):
        """Waits until every node serves and every range has all its replicas, so that one more fault is survivable."""
        persist(lambda: self._require_health([node for node in self.nodes if node is not without]), HEAL_SECONDS)

    def await_collection(self):
        """Waits until GC has deleted versions on every node, so that its store has been through a whole cycle."""
        def require_collection():
            if not all(item["collected_versions"] for item in self.cli("status")["nodes"]):
                raise Failed("some node has collected nothing")

        persist(require_collection, COLLECTION_SECONDS)

    def require_serving(self, nodes):
        for node in nodes:
            if not node.is_running():
                raise Failed(f"{node.folder.name} has stopped by itself")
            resp.ask(node.redis_address, resp.tls_context(self.cli.certs), [("SF.NOW",)])

    def _require_health(self, nodes):
        self.require_serving(nodes)
        self.require_replicas(nodes)

    def require_replicas(self, nodes):
        require_replicas(self.cli, [node.address for node in nodes], self.replicas)


def require_replicas(cli, addresses, replicas):
    status = cli("status")
    live = {item["id"]: item["addr"] for item in status["nodes"] if item["live"]}
    if (sorted(live.values()) != sorted(addresses) or status["under_replicated_ranges"]
            or status["unavailable_ranges"] or len(live.keys() & set(status["meta_voters"])) < replicas):
        raise Failed(f"the cluster has not healed: {status}")


def free_ports(count):
    """Returns first ports of free runs. They are below those that the kernel gives to outgoing connections."""
    for _ in range(PORT_TRIES):
        base = random.randrange(15_000, 15_400)
        with contextlib.ExitStack() as listeners, contextlib.suppress(OSError):
            for port in range(base, base + count * PORTS_PER_NODE):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return range(base, base + count * PORTS_PER_NODE, PORTS_PER_NODE)
    raise Failed("found no free ports")
