"""Rounds in each of which a new user gets rights, loses some, and loses the rest during a fault."""

import contextlib
import dataclasses
import itertools
import json
import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from harness import resp
from harness.faults.local.cluster import Cluster, FaultyNode
from harness.faults.users.clients import STEMS, Clients
from harness.faults.users.judge import LEASE_SECONDS, Change, Record

TRAFFIC_SECONDS = 6
RESTART_SECONDS = 30
# Nodes read their certificates every five seconds.
RELOAD_SECONDS = 10
KEYS_PER_READ = 500


def prefixes(*folders: str) -> list[str]:
    return [stem + folder for stem in STEMS for folder in folders]


class Rounds:
    def __init__(self, cluster: Cluster) -> None:
        self.record = Record()
        self._cluster = cluster
        self._certs = Path(cluster.cli.certs)
        self._by_id = dict(zip(cluster.ids_of(cluster.nodes), cluster.nodes))
        cluster.cli("range", "split", *STEMS)

    def run(self, user: str, fault: Callable[["Rounds", str], None]) -> None:
        cli = self._cluster.cli
        cli.offline("cert", "create", "--dir", self._certs, "--user", user)
        self._change(user, prefixes("read/"), prefixes("write/", "hidden/"))
        with Clients(self.record, user, resp.tls_context(self._certs, f"user.{user}"), cli.addresses):
            time.sleep(TRAFFIC_SECONDS)
            self._change(user, prefixes("read/"), prefixes("write/"))
            self._demand_service(self._cluster.nodes)
            fault(self, user)
            self._cluster.await_health()
            time.sleep(TRAFFIC_SECONDS)

    def finish(self) -> Record:
        """Adds the stored keys and the audit logs to the record."""
        time.sleep(TRAFFIC_SECONDS)  # Refusals that were only counted are logged every five seconds.
        keys = [request.key for request in self.record.requests if request.writes]
        for first in range(0, len(keys), KEYS_PER_READ):
            some = keys[first:first + KEYS_PER_READ]
            [values] = resp.ask(self._cluster.nodes[0].redis_address, resp.tls_context(self._certs), [["MGET", *some]])
            self.record.stored |= set(itertools.compress(some, values))
        for node in self._cluster.nodes:
            for line in (node.folder / "audit.log").read_text().splitlines():
                with contextlib.suppress(json.JSONDecodeError):  # A kill may cut a line short.
                    self.record.audit.append(json.loads(line))
        return self.record

    def plain(self, user: str) -> None:
        self._revoke(user)
        self.record.undisturbed.append(user)

    def cut(self, user: str) -> None:
        """Two nodes that are a range's majority are cut off, and later restarted there."""
        voters = set(self._cluster.status()["meta_voters"])
        pairs = [pair for ids in self._replica_sets() for pair in itertools.combinations(ids, 2) if set(pair) - voters]
        victims = [self._by_id[id_] for id_ in random.choice(pairs)]
        self._cut_off(victims)
        self._revoke(user, self._others(victims))
        time.sleep(LEASE_SECONDS + TRAFFIC_SECONDS)
        for victim in victims:
            victim.stop()
            victim.start()
        time.sleep(RESTART_SECONDS)
        for node in self._cluster.nodes:
            node.host.heal()

    def freeze(self, user: str) -> None:
        victim = self._cluster.metadata_leader()
        victim.send_signal(signal.SIGSTOP)
        self._revoke(user, self._others([victim]))
        time.sleep(LEASE_SECONDS)
        victim.send_signal(signal.SIGCONT)

    def no_metadata(self, user: str) -> None:
        """The metadata group loses its majority for longer than the lease, and users are served once it is back."""
        victims = self._two_voters()
        for victim in victims:
            victim.stop()
        time.sleep(LEASE_SECONDS + TRAFFIC_SECONDS)
        for victim in victims:
            victim.start()
        self._cluster.await_health()
        self._demand_service(self._others(victims))
        self._revoke(user)

    def cut_most(self, user: str) -> None:
        """Two nodes keep the metadata group and take the revocation, while the three others can serve ranges."""
        few = self._two_voters()
        self._cut_off(few)
        self._revoke(user, few)
        time.sleep(LEASE_SECONDS + TRAFFIC_SECONDS)
        for node in self._cluster.nodes:
            node.host.heal()

    def hung_log(self, user: str) -> None:
        """The node that takes the revocation has a pipe that nobody reads for its log, and is then killed."""
        victim = random.choice(self._cluster.nodes)
        log = victim.folder / "audit.log"
        os.mkfifo(victim.folder / "pipe")
        os.link(log, victim.folder / "kept")
        (victim.folder / "pipe").replace(log)
        self._revoke(user, [victim])
        victim.stop()
        (victim.folder / "kept").replace(log)
        victim.start()

    def new_authority(self, user: str) -> None:
        """The manual's three steps. The user keeps its old certificate, and its open connections."""
        new = self._certs.with_name(f"certs-after-{user}")
        hosts = ",".join(node.host.ip for node in self._cluster.nodes)
        self._cluster.cli.offline("cert", "create", "--dir", new, "--hosts", hosts)
        with open(self._certs / "ca.crt", "a") as authorities:
            authorities.write((new / "ca.crt").read_text())
        time.sleep(RELOAD_SECONDS)
        shutil.copytree(new, self._certs, ignore=shutil.ignore_patterns("ca.crt"), dirs_exist_ok=True)
        time.sleep(RELOAD_SECONDS)
        self._demand_service(self._cluster.nodes)
        start = time.monotonic()
        shutil.copy(new / "ca.crt", self._certs)
        time.sleep(RELOAD_SECONDS)
        self.record.changes.append(Change(user, "", [], [], start, time.monotonic(), []))

    def _cut_off(self, victims: list[FaultyNode]) -> None:
        for victim, other in itertools.product(victims, self._others(victims)):
            victim.host.drop_packets_from(other.host)
            other.host.drop_packets_from(victim.host)

    def _two_voters(self) -> list[FaultyNode]:
        """A majority of the metadata group, and of as few ranges as can be."""
        sets = self._replica_sets()
        pairs = itertools.combinations(self._cluster.status()["meta_voters"], 2)
        return [self._by_id[id_] for id_ in min(pairs, key=lambda pair: sum(set(pair) <= ids for ids in sets))]

    def _revoke(self, user: str, through: list[FaultyNode] | None = None) -> None:
        self._change(user, [], [], through)

    def _change(self, user: str, read: list[str], write: list[str], through: list[FaultyNode] | None = None) -> None:
        addresses = [node.address for node in through or self._cluster.nodes]
        options = [f"--read={prefix}" for prefix in read] + [f"--write={prefix}" for prefix in write]
        command, action = ("set", "SetUser") if options else ("revoke", "RevokeUser")
        start = time.monotonic()
        answer = dataclasses.replace(self._cluster.cli, addresses=addresses)("user", command, user, *options)
        unconfirmed = [self._by_id[id_].address for id_ in answer["unconfirmed_nodes"]]
        self.record.changes.append(Change(user, action, read, write, start, time.monotonic(), unconfirmed))

    def _demand_service(self, nodes: list[FaultyNode]) -> None:
        start = time.monotonic()
        time.sleep(TRAFFIC_SECONDS)
        self.record.duties += [(node.address, start, time.monotonic()) for node in nodes]

    def _replica_sets(self) -> list[set[int]]:
        """Of the stems' ranges, which are all but the first."""
        return [set(found["replicas"]) for found in self._cluster.cli("range", "list")["ranges"][1:]]

    def _others(self, some: list[FaultyNode]) -> list[FaultyNode]:
        return [node for node in self._cluster.nodes if node not in some]


FAULTS = {fault.__name__.replace("_", "-"): fault for fault in (
    Rounds.plain, Rounds.hung_log, Rounds.freeze, Rounds.cut, Rounds.cut_most, Rounds.no_metadata,
    Rounds.new_authority)}
