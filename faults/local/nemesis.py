"""Injects one fault after another, and lets the cluster heal in between."""

import itertools
import random
import time

from faults.local import destinations
from faults.local.cluster import HEAL_SECONDS
from faults.local.injector import Injector
from faults.record import AFTER_RESTART_SECONDS
from faults.recorder.drills import DRILLS
from faults.recorder.settings import Settings
from harness.waits import Failed, persist

FAULTS = ["kill", "kill-coordinator", "kill-all", "freeze", "restart", "storm", "empty-disk", "copied-disk",
          "rolled-back-disk", "damaged-log", "damaged-table", "torn-tail", "drain", "lose-node",
          "staggered-start", "reboot-then-kill", "overlap", *DRILLS, *destinations.FAULTS]
ISOLATED_FAULTS = ["cut", "cut-one-way", "cut-one-link", "cut-all", "full-disk", "power-cut", "power-cut-all",
                   "rolled-back-unseen", "cut-zone", "lost-node", "lost-node-command", "dead-then-reboot",
                   "failed-disk", "truncation", "truncation-all", "lossy-node", "late-node", "flapping-node",
                   "unreachable-node"]
# Only when asked for, since libfaketime slows the nodes down for the whole run.
CLOCK_FAULTS = ["clock-jump", "clock-jump-restart", "clock-jump-all"]
# Also only when asked for, so that the usual run stays the same.
FURTHER_FAULTS = ["long-outage", "remove", "paused-command"]
# These leave no majority, so clients may get errors. Wrong answers are never excused.
OUTAGES = {"kill-all", "cut-all", "storm", "power-cut-all", "rolled-back-unseen", "lost-node", "truncation-all",
           "lost-node-command", "dead-then-reboot", "staggered-start", "overlap", "long-outage"}
# Only the victim of one of these may give up its data, and join again under a new id.
DATA_LOSSES = {"empty-disk", "copied-disk", "rolled-back-disk", "rolled-back-unseen", "damaged-log", "damaged-table",
               "lost-node", "lost-node-command", "remove"}


class Nemesis:
    def __init__(self, cluster, kinds, record, new_program, drills, troubled_destinations, faults_per_upgrade):
        self._faults_per_upgrade = faults_per_upgrade
        self._drills = drills
        self._destinations = troubled_destinations
        self._injector = Injector(cluster, record, new_program, drills)
        self._settings = Settings(cluster.cli, record)
        self._new_program = new_program
        self._cluster = cluster
        self._record = record
        self._kinds = [kind for kind in kinds if self._is_possible(kind)]

    def run(self, stop):
        for kind in self._order():
            if stop.wait(random.uniform(1, 3)):
                break
            victims = [] if kind in DRILLS + destinations.FAULTS else self._victims(kind)
            sound = [node for node in self._cluster.nodes if node not in victims or kind not in DATA_LOSSES]
            ids = self._cluster.ids_of(sound)
            names = [node.folder.name for node in victims]
            print(f"{time.strftime('%X')} {time.monotonic():.1f} {kind}: {names}", flush=True)
            if kind in DRILLS:
                self._drills.run(kind)
            elif kind in destinations.FAULTS:
                self._destinations.run(kind)
            elif kind == "lose-node":
                with self._settings.changed("replication.dead-after", "15s"):
                    self._inject(kind, victims)
            else:
                self._inject(kind, victims)
            if self._cluster.ids_of(sound) != ids:
                raise Failed(f"one of the nodes {ids} gave up sound data after {kind}")
            if kind == "restart":
                stop.wait(AFTER_RESTART_SECONDS)
        self._require_upgrade()

    def run_once_aged(self, stop):
        self._cluster.await_collection()
        self.run(stop)

    def _require_upgrade(self) -> None:
        if old := [node.folder.name for node in self._old_nodes()]:
            raise Failed(f"the run ended before {old} were upgraded: give it more --seconds")
        persist(lambda: self._cluster.cli("upgrade", "finalize"), HEAL_SECONDS)

    def _inject(self, kind, victims):
        start = time.monotonic()
        try:
            getattr(self._injector, kind.replace("-", "_"))(victims)
            self._cluster.await_health()
        finally:
            self._record.add("fault", kind=kind, nodes=[node.redis_address for node in victims], start=start,
                             end=time.monotonic(), tolerated=kind not in OUTAGES)

    def _is_possible(self, kind):
        if kind in destinations.FAULTS:
            return destinations.is_possible(kind)
        if kind in ("drain", "remove", "lose-node"):
            return len(self._cluster.nodes) > self._cluster.replicas
        if kind == "paused-command":
            return not self._cluster.cli.certs
        if kind == "dead-then-reboot":
            return len(self._cluster.nodes) >= 4 and not self._cluster.nodes[0].zone
        return kind != "cut-zone" or self._cluster.nodes[0].zone

    def _order(self):
        """While some node runs the old program, upgrades come between the faults. So mixed versions meet faults."""
        for number, kind in enumerate(itertools.cycle(random.sample(self._kinds, len(self._kinds)))):
            if self._old_nodes() and number % self._faults_per_upgrade == 0:
                yield "upgrade"
            yield kind

    def _old_nodes(self):
        return [node for node in self._cluster.nodes if node.program != self._new_program]

    def _victims(self, kind):
        nodes = self._cluster.nodes
        if kind == "upgrade":
            return [random.choice(self._old_nodes())]
        if kind in OUTAGES - DATA_LOSSES or kind == "clock-jump-all":
            return nodes
        if kind == "kill-coordinator":
            return [self._cluster.metadata_leader()]
        if kind == "cut-zone":
            zone = random.choice(nodes).zone
            return [node for node in nodes if node.zone == zone]
        minority = self._cluster.replicas // 2
        several = kind in ("kill", "freeze", "cut", "power-cut")
        return random.sample(nodes, random.randint(1, minority) if several else 1)
