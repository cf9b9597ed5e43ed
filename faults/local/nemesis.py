"""Injects one fault after another, and lets the cluster heal in between."""

import itertools
import random
import shutil
import signal
import time

from faults.command_line import Failed
from faults.local import disks
from faults.local.cluster import HEAL_SECONDS

FAULTS = ["kill", "kill-coordinator", "kill-all", "freeze", "restart", "storm", "empty-disk", "copied-disk",
          "rolled-back-disk", "damaged-log", "damaged-table", "torn-tail", "drain"]
ISOLATED_FAULTS = ["cut", "cut-one-way", "cut-one-link", "cut-all", "full-disk", "power-cut", "power-cut-all",
                   "rolled-back-unseen"]
# These leave no majority, so clients may get errors. Wrong answers are never excused.
OUTAGES = {"kill-all", "cut-all", "storm", "power-cut-all", "rolled-back-unseen"}
# Only the victim of one of these may give up its data, and join again under a new id.
DATA_LOSSES = {"empty-disk", "copied-disk", "rolled-back-disk", "rolled-back-unseen", "damaged-log", "damaged-table"}


class Nemesis:
    def __init__(self, cluster, kinds, record, new_program):
        self._new_program = new_program
        self._cluster = cluster
        self._record = record
        self._kinds = [kind for kind in kinds if kind != "drain" or len(cluster.nodes) > cluster.replicas]

    def run(self, stop):
        for kind in self._order():
            if stop.wait(random.uniform(1, 3)):
                return
            victims = self._victims(kind)
            sound = [node for node in self._cluster.nodes if node not in victims or kind not in DATA_LOSSES]
            ids = self._cluster.ids_of(sound)
            start = time.monotonic()
            print(f"{time.strftime('%X')} {start:.1f} {kind}: {[node.folder.name for node in victims]}", flush=True)
            try:
                getattr(self, kind.replace("-", "_"))(victims)
                self._cluster.await_health()
            finally:
                self._record.add("fault", kind=kind, nodes=[node.redis_address for node in victims], start=start,
                                 end=time.monotonic(), tolerated=kind not in OUTAGES)
            if self._cluster.ids_of(sound) != ids:
                raise Failed(f"one of the nodes {ids} gave up sound data after {kind}")

    def _order(self):
        """While some node runs the old program, every second fault is an upgrade. So mixed versions meet faults."""
        for kind in itertools.cycle(random.sample(self._kinds, len(self._kinds))):
            if self._old_nodes():
                yield "upgrade"
            yield kind

    def _old_nodes(self):
        return [node for node in self._cluster.nodes if node.program != self._new_program]

    def _victims(self, kind):
        nodes = self._cluster.nodes
        if kind == "upgrade":
            return [random.choice(self._old_nodes())]
        if kind in OUTAGES - DATA_LOSSES:
            return nodes
        if kind == "kill-coordinator":
            return [self._cluster.metadata_leader()]
        minority = self._cluster.replicas // 2
        several = kind in ("kill", "freeze", "cut", "power-cut")
        return random.sample(nodes, random.randint(1, minority) if several else 1)

    def kill(self, victims, change_disk=lambda folder: None):
        for node in victims:
            node.send_signal(signal.SIGKILL)
        for node in victims:
            node.stop()
            change_disk(node.folder)
        _let_it_last()
        for node in victims:
            node.start()

    kill_coordinator = kill_all = kill

    def power_cut(self, victims):
        for node in victims:
            disks.forget_position(node.folder)
        if pattern := disks.await_file_change(random.choice(victims).folder, seconds=5):
            self._record.add("note", what=f"power cut at a change of {pattern}")
        for node in victims:
            node.send_signal(signal.SIGKILL)
            node.volume.cut_power()
        for node in victims:
            node.stop()
            node.volume.unmount()
            node.volume.mount()
        self.kill(victims)

    power_cut_all = power_cut

    def freeze(self, victims):
        for node in victims:
            node.send_signal(signal.SIGSTOP)
        _let_it_last()
        for node in victims:
            node.send_signal(signal.SIGCONT)

    def restart(self, victims):
        for node in victims:
            node.stop(signal.SIGTERM)
            node.start()

    def upgrade(self, victims):
        for node in victims:
            node.program = self._new_program
        self.restart(victims)
        if not self._old_nodes():
            self._cluster.cli.program = str(self._new_program)

    def storm(self, victims):
        """Short freezes and kills that overlap, so that they strike during elections and recovery."""
        for _ in range(10):
            node = random.choice(victims)
            if random.random() < 0.3:
                node.stop()
                node.start()
            else:
                node.send_signal(random.choice([signal.SIGSTOP, signal.SIGCONT]))
            time.sleep(random.uniform(0, 1.5))
        for node in victims:
            node.send_signal(signal.SIGCONT)

    def drain(self, victims):
        cli, node_id = self._cluster.cli, self._cluster.id_of(*victims)
        cli("node", "drain", node_id, timeout=HEAL_SECONDS)
        cli("node", "drain", node_id, "--undo")

    def empty_disk(self, victims):
        self._lose_data(*victims, disks.erase)

    def copied_disk(self, victims):
        self._old_disk(*victims, disks.copy_back)

    def rolled_back_disk(self, victims):
        self._old_disk(*victims, disks.roll_back)

    def rolled_back_unseen(self, victims):
        """Only one peer sees the node go past its snapshot, and that peer is down when the node returns from it."""
        [node] = victims
        old_id = self._cluster.id_of(node)
        witness, *unaware = random.sample([other for other in self._cluster.nodes if other is not node],
                                          len(self._cluster.nodes) - 1)
        for other in unaware:
            other.stop()
        node.send_signal(signal.SIGSTOP)
        node.volume.take_snapshot()
        node.send_signal(signal.SIGCONT)
        time.sleep(8)
        witness.stop()
        node.stop()
        if random.random() < 0.5:
            disks.forget_position(node.folder)
        node.volume.roll_back()
        for other in (node, *unaware):
            other.start()
        for other in (node, *unaware):
            other.await_listening()
        time.sleep(12)
        witness.start()
        self._cluster.await_new_id(node, old_id)

    def _old_disk(self, node, put_back):
        saved = node.folder.with_suffix(".saved")
        self.kill([node], lambda folder: shutil.copytree(folder, saved))
        self._cluster.await_health()
        _let_it_last()
        self._lose_data(node, lambda folder: put_back(saved, folder))
        shutil.rmtree(saved)

    def _lose_data(self, node, change_disk):
        old_id = self._cluster.id_of(node)
        self.kill([node], change_disk)
        self._cluster.await_new_id(node, old_id)

    def torn_tail(self, victims):
        self.kill(victims, disks.tear_log_tail)

    def damaged_log(self, victims):
        self._damage(*victims, disks.damage_log)

    def damaged_table(self, victims):
        self._damage(*victims, disks.damage_table)

    def _damage(self, node, damage):
        old_id = self._cluster.id_of(node)
        self.kill([node], damage)
        self._keep_running(node, seconds=15)
        if self._cluster.id_of(node) == old_id:
            # Nothing has read that byte yet. If it stayed, a later fault could be the second on the same data.
            self._record.add("note", what="damage not met within 15 s")
            self.empty_disk([node])

    def full_disk(self, victims):
        [node] = victims
        node.volume.fill()
        time.sleep(15)
        node.volume.free()
        self._keep_running(node, seconds=3)

    def _keep_running(self, node, seconds):
        """A node may stop over a bad disk. This starts it again, as a service manager would."""
        for _ in range(seconds):
            time.sleep(1)
            if not node.is_running():
                self._record.add("note", what="node stopped over its disk")
                node.start()

    def cut(self, victims):
        for victim, other in self._links(victims):
            victim.host.drop_packets_from(other.host)
            other.host.drop_packets_from(victim.host)
        self._heal_later()

    def cut_one_way(self, victims):
        outward = random.random() < 0.5
        for victim, other in self._links(victims):
            caller, callee = (victim, other) if outward else (other, victim)
            callee.host.drop_calls_from(caller.host, callee.port)
        self._heal_later()

    def cut_one_link(self, victims):
        victim, other = random.choice(self._links(victims))
        victims.append(other)  # The clients of each cannot reach the other's ranges.
        victim.host.drop_packets_from(other.host)
        self._heal_later()

    def cut_all(self, victims):
        for node, other in itertools.permutations(victims, 2):
            if random.random() < 0.7:
                node.host.drop_packets_from(other.host)
        self._heal_later()

    def _links(self, victims):
        return [(victim, other) for victim in victims for other in self._cluster.nodes if other not in victims]

    def _heal_later(self):
        _let_it_last()
        for node in self._cluster.nodes:
            node.host.heal()


def _let_it_last():
    time.sleep(random.uniform(2.5, 7))
