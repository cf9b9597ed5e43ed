"""Injects one fault after another, and lets the cluster heal in between."""

import itertools
import random
import time

from harness.faults.local import destinations
from harness.faults.local.injector import Injector
from harness.faults.local.upgrade import FINALIZE, STEPS
from harness.faults.record import AFTER_RESTART_SECONDS
from harness.faults.recorder.drills import DRILLS
from harness.faults.recorder.settings import Settings
from harness.waits import Failed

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
    def __init__(self, cluster, kinds, record, drills=None, troubled_destinations=None, upgrade=None):
        self._drills = drills
        self._destinations = troubled_destinations
        self._upgrade = upgrade
        self._steps_left = upgrade.steps() if upgrade else []
        self._injector = Injector(cluster, record, upgrade and upgrade.old_program, drills)
        self._settings = Settings(cluster.cli, record)
        self._cluster = cluster
        self._record = record
        self._kinds = [kind for kind in kinds if self._is_possible(kind)]

    def run(self, stop, aged=False, each_once=False):
        """With `each_once` it ends the run itself, once every kind has struck and a fault has followed the upgrade."""
        if aged:
            self._cluster.await_collection()
        try:
            for kind in self._order(each_once):
                if stop.wait(random.uniform(1, 3)):
                    if each_once or self._steps_left:
                        raise Failed(f"the run ended before {self._steps_left or kind}: give it more --seconds")
                    break
                self._strike(kind)
                if kind == "restart":
                    stop.wait(AFTER_RESTART_SECONDS)
        finally:
            if each_once:
                stop.set()

    def _strike(self, kind):
        victims = [] if kind in DRILLS + destinations.FAULTS else self._victims(kind)
        sound = [node for node in self._cluster.nodes if node not in victims or kind not in DATA_LOSSES]
        ids = self._cluster.ids_of(sound)
        names = [node.folder.name for node in victims]
        print(f"{time.strftime('%X')} {time.monotonic():.1f} {kind}: {names}", flush=True)
        if kind in DRILLS:
            self._drills.run(kind)
        elif kind in destinations.FAULTS:
            self._destinations.run(kind)
        elif kind == FINALIZE:
            self._upgrade.finalize()
        elif kind == "lose-node":
            with self._settings.changed("replication.dead-after", "15s"):
                self._inject(kind, victims)
        else:
            self._inject(kind, victims)
        if self._cluster.ids_of(sound) != ids:
            raise Failed(f"one of the nodes {ids} gave up sound data after {kind}")

    def _inject(self, kind, victims):
        start = time.monotonic()
        is_outage = self._upgrade.is_outage() if kind in STEPS else kind in OUTAGES
        try:
            if kind in STEPS:
                self._upgrade.restart(kind, victims)
            else:
                getattr(self._injector, kind.replace("-", "_"))(victims)
            self._cluster.await_health()
        finally:
            self._record.add("fault", kind=kind, nodes=[node.redis_address for node in victims], start=start,
                             end=time.monotonic(), tolerated=not is_outage)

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

    def _order(self, each_once):
        for number, kind in enumerate(itertools.cycle(random.sample(self._kinds, len(self._kinds)))):
            if each_once and number >= len(self._kinds) and not self._steps_left:
                return
            if self._steps_left and number % self._upgrade.faults_per_step == 0:
                yield self._steps_left[0]
                del self._steps_left[0]
            yield kind

    def _victims(self, kind):
        nodes = self._cluster.nodes
        if kind in STEPS:
            return self._upgrade.victims(kind)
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
