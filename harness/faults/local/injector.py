"""Each kind of fault. A method breaks its victims and then starts to mend them."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator

from harness import network, resp
from harness.faults.local import disks, isolation
from harness.faults.local.cluster import HEAL_SECONDS, FaultyNode
from harness.faults.local.tripwire import tripwire
from harness.faults.recorder import java, keyspace
from harness.faults.recorder.reshaper import Reshaper
from harness.faults.recorder.settings import Settings
from harness.waits import Failed, persist, wait_until

# Its peers must have missed it for three seconds.
DEAD_BEFORE_REBOOT_SECONDS = 8
# Longer than the receipts of writes last.
LONG_OUTAGE_SECONDS = 40
REPLAY_SECONDS = 12
BAD_NODE_SECONDS = 15
PROBATION_SECONDS = 330
LEASE_MOVE_SECONDS = 30


class Injector:
    def __init__(self, cluster, record, old_program, drills):
        self._cluster = cluster
        self._record = record
        self._old_program = old_program
        self._drills = drills
        self._lease_moves = record.keep("moving")

    def kill(self, victims, change_disk=lambda folder: None, lasts=None):
        for node in victims:
            node.send_signal(signal.SIGKILL)
        for node in victims:
            node.stop()
            change_disk(node.folder)
        (lasts or _let_it_last)()
        for node in victims:
            node.start()

    kill_coordinator = kill_all = kill

    def long_outage(self, victims: list[FaultyNode]) -> None:
        """Every node dies with splits and merges to replay, and once more while it replays them."""
        reshaper = Reshaper(self._cluster.cli, self._record)
        for _ in range(2):
            reshaper.split()
            reshaper.merge()
        cli, stem = self._cluster.cli, f"replay/{keyspace.unique()}/"
        keys, boundary = [stem + "b", stem + "c"], stem + "c"
        cli("range", "split", stem, boundary, stem + "d")
        self._ask(victims[0], [("SET", key, key) for key in keys])
        left_id = self._split_after_slow_writes(victims[0], stem + "a", stem + "b")
        merge = [cli.program, "range", "merge", boundary, *cli.cluster_options()]
        with subprocess.Popen(merge, stdout=subprocess.PIPE) as merging:
            # A merge makes the nodes flush, so there is no time for the command to exit.
            if not merging.stdout.readline():
                raise Failed(f"the ranges at {boundary} did not merge")
            self.kill(victims, lasts=lambda: time.sleep(LONG_OUTAGE_SECONDS))
        victims[0].await_listening(HEAL_SECONDS)
        time.sleep(random.uniform(0, 1))
        self.kill(victims)
        try:
            [found] = persist(lambda: self._ask(victims[0], [("MGET", *keys)]), HEAL_SECONDS)
            self._cluster.await_health()
        finally:
            _require_own_replay(victims, left_id)
        if found != keys:
            raise Failed(f"the merged range held {keys}, and after the outage {found}")

    def _split_after_slow_writes(self, node: FaultyNode, key: str, boundary: str) -> int:
        """The key gets writes that are slow to apply and store nothing. Returns the id of its range's new half."""
        slow = [("MULTI",), ("SET", key, "x" * 400_000), *[("APPEND", key, "x")] * 600, ("DEL", key), ("EXEC",)]
        with self._repeating(slow, [node] * 2):
            time.sleep(REPLAY_SECONDS)
            return self._cluster.cli("range", "split", boundary)["ranges"][0]["id"]

    def _ask(self, node: FaultyNode, commands: list[tuple[str, ...]]) -> list:
        return resp.ask(node.redis_address, resp.tls_context(self._cluster.cli.certs), commands)

    @contextlib.contextmanager
    def _repeating(self, commands: list[tuple[str, ...]], nodes: list[FaultyNode]) -> Iterator[None]:
        """For the length of a `with` block, sends the commands to each node without a pause. They are not recorded."""
        ended, tls = threading.Event(), resp.tls_context(self._cluster.cli.certs)

        def repeat(node: FaultyNode) -> None:
            while not ended.is_set():
                try:
                    with contextlib.closing(resp.Connection(node.redis_address, tls)) as connection:
                        connection.send(commands)
                        for _ in commands:
                            if not ended.is_set():  # In a cluster that has stopped, each reply takes seconds.
                                connection.receive()
                except OSError:
                    ended.wait(0.1)

        with concurrent.futures.ThreadPoolExecutor(len(nodes)) as threads:
            repeats = threads.map(repeat, nodes)
            try:
                yield
            finally:
                ended.set()
            list(repeats)

    def power_cut(self, victims):
        if pattern := disks.await_file_change(random.choice(victims).folder, seconds=5):
            self._record.add("note", what=f"power cut at a change of {pattern}")
        _cut_power(victims)
        self.kill(victims)

    power_cut_all = power_cut

    def truncation(self, victims):
        """A power cut just as a log drops its oldest file, which it does only once it holds 1 GiB."""
        with self._drills.filling_logs():
            if not disks.await_truncation(random.choice(victims).folder, HEAL_SECONDS):
                raise Failed("the log dropped no file")
            _cut_power(victims)
            self.kill(victims)

    truncation_all = truncation

    def failed_disk(self, victims):
        """Every write and fsync of a running node fails. Its file system is then repaired, with no reboot."""
        [node] = victims
        node.volume.cut_power()
        _let_it_last()
        node.stop()
        node.volume.unmount()
        node.volume.mount()
        node.start()

    def dead_then_reboot(self, victims):
        """One machine is dead, and later another loses power. It must serve again with no operator."""
        dead, rebooted = random.sample(victims, 2)
        dead.stop()
        time.sleep(DEAD_BEFORE_REBOOT_SECONDS)
        self.power_cut([rebooted])
        persist(lambda: self._cluster.require_serving([node for node in victims if node is not dead]), HEAL_SECONDS)
        dead.start()

    def reboot_then_kill(self, victims: list[FaultyNode]) -> None:
        """The moment that the cluster calls itself whole after a reboot, it must be able to lose another node."""
        self.kill(victims, disks.forget_position)
        self._cluster.await_health()
        other = random.choice([node for node in self._cluster.nodes if node not in victims])
        victims.append(other)
        self.kill([other])

    def staggered_start(self, victims: list[FaultyNode]) -> None:
        for node in victims:
            node.stop()
            disks.forget_position(node.folder)
        for node in random.sample(victims, len(victims)):
            node.start()
            _let_it_last()

    def overlap(self, victims: list[FaultyNode]) -> None:
        """Two nodes each meet a fault that loses no data, and the second begins before the first has ended."""
        faults = [self.kill, self.freeze, self.restart, self.torn_tail]
        if victims[0].host:
            faults += [self.cut, self.power_cut, self.full_disk, self.failed_disk]
        chosen, start = random.sample(faults, 2), time.monotonic()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            running = []
            for fault, node in zip(chosen, random.sample(victims, 2)):
                self._record.add("note", what=f"overlapping {fault.__name__}")
                running.append(pool.submit(fault, [node]))
                time.sleep(random.uniform(0, 2))
        for fault in running:
            fault.result()
        if self.full_disk in chosen:  # The checker must know of it, since a backup may then give up its history.
            self._cluster.await_health()
            self._record.add("fault", kind="full-disk", nodes=[], start=start, end=time.monotonic(), tolerated=False)

    def lost_node_command(self, victims):
        self.lost_node(victims, by_command=True)

    def lost_node(self, victims, by_command=False):
        """After a power cut on all nodes, one is gone for good. The others are told, and must serve without it."""
        [lost] = victims
        lost_id = self._cluster.id_of(lost)
        others = [node for node in self._cluster.nodes if node is not lost]
        _cut_power(self._cluster.nodes)
        for node in others:
            node.start(*([] if by_command else ["--lost-node", str(lost_id)]))
        if by_command:
            # Its first success must be enough, although the nodes are still starting.
            persist(lambda: self._cluster.cli("node", "lost", lost_id), HEAL_SECONDS)
        persist(lambda: self._cluster.require_serving(others), HEAL_SECONDS)
        _let_it_last()
        disks.erase(lost.folder)
        lost.start()
        self._cluster.await_new_id(lost, lost_id)

    def lose_node(self, victims):
        """Once the cluster calls itself whole without the dead node, it must be able to lose another."""
        [dead] = victims
        dead.stop()
        self._cluster.await_health(without=dead)
        victims.append(random.choice([node for node in self._cluster.nodes if node is not dead]))
        time.sleep(2)  # For the monitor to see it.
        self.kill(victims)

    def clock_jump(self, victims, meanwhile=lambda victims: None):
        hours = random.choice([-5, 5])
        for node in victims:
            node.clock.set_offset(hours)
        meanwhile(victims)
        self._cluster.await_health()
        _let_it_last()
        for node in victims:
            node.clock.set_offset(hours=0)

    clock_jump_all = clock_jump

    def clock_jump_restart(self, victims):
        self.clock_jump(victims, self.kill)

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

    def remove(self, victims: list[FaultyNode]) -> None:
        """The node must stop by itself, and no other may. An empty one then takes its place."""
        [node] = victims
        cli, old_id = self._cluster.cli, self._cluster.id_of(node)
        cli("node", "drain", old_id, timeout=HEAL_SECONDS)
        others = [other for other in self._cluster.nodes if other is not node]

        def require_stop() -> None:
            if node.is_running():
                raise Failed(f"{node.folder.name} was removed, but still runs")

        # For the time, each node asks all others. So this one hears of its removal from the first peer that knows, and
        # the rest still call it as it closes. Long pipelines keep them asking while this process is busy.
        with self._repeating([("SF.NOW",)] * 500, self._cluster.nodes):
            cli("node", "remove", old_id)
            persist(require_stop, HEAL_SECONDS)
        self._cluster.require_serving(others)
        node.stop()
        disks.erase(node.folder)
        node.start()
        self._cluster.await_health()

    def paused_command(self, victims: list[FaultyNode]) -> None:
        """The node is frozen just as a command reaches it. That copy must do nothing after a later command."""
        [node] = victims
        others = [other.address for other in self._cluster.nodes if other is not node]
        elsewhere = dataclasses.replace(self._cluster.cli, addresses=others)
        settings, name, frozen = Settings(elsewhere, self._record), "history.max-hold", threading.Event()
        usual = settings.get(name)

        def freeze() -> None:
            node.send_signal(signal.SIGSTOP)
            frozen.set()
            time.sleep(0.05)

        with tripwire(node.address, name.encode(), freeze) as address:
            for _ in range(20):  # The command may pick another node.
                if not frozen.is_set():
                    with contextlib.suppress(Failed):
                        dataclasses.replace(elsewhere, addresses=[address, others[0]])("config", "set", name, "99h")
            persist(lambda: elsewhere("config", "set", name, usual), HEAL_SECONDS)
            node.send_signal(signal.SIGCONT)
            _let_it_last()
        if not frozen.is_set():
            raise Failed(f"no command went to {node.folder.name}")
        if settings.get(name) != usual:
            raise Failed(f"{name} was last set to {usual}, but is {settings.get(name)}")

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
            other.await_listening(HEAL_SECONDS)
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

    cut_zone = cut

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

    def lossy_node(self, victims: list[FaultyNode]) -> None:
        self._bad_node(*victims, lambda router, own, others: router.set_loss(own, others, 0.05))

    def late_node(self, victims: list[FaultyNode]) -> None:
        self._bad_node(*victims, lambda router, own, others: router.set_delay(own, others, 100), takes_moves=True)

    def flapping_node(self, victims: list[FaultyNode]) -> None:
        def flap(router: network.Router, own: list[network.Host], others: list[network.Host]) -> None:
            router.set_loss(own, others, 1)
            time.sleep(0.5)
            router.set_loss(own, others, 0)
            time.sleep(2)

        self._bad_node(*victims, flap)

    def unreachable_node(self, victims: list[FaultyNode]) -> None:
        """Only a Java client that needs the node can tell it so. The others may exit, or have their keys elsewhere."""
        with java.visiting_every_range(self._cluster.cli):
            self._bad_node(*victims, lambda router, own, _: router.set_loss(own, [isolation.RECORDER], 1))

    def _bad_node(self, node: FaultyNode, harm: Callable[..., None], takes_moves: bool = False) -> None:
        """The harm is done again and again. `status` must name the node, which must lead nothing.

        A node that is only far `takes_moves`: it keeps the leases that the recorder moves to it as an operator.
        """
        others = [other for other in self._cluster.nodes if other is not node]
        elsewhere = dataclasses.replace(self._cluster.cli, addresses=[other.address for other in others])
        node_id, over = self._cluster.id_of(node), threading.Event()
        # A node keeps its leases while too many others are still on probation for earlier faults.
        wait_until("no node gives its leases away", lambda: not _givers(self._cluster.status()), PROBATION_SECONDS)
        hosts = [isolation.RECORDER, *(other.host for other in others)]
        moved_since = time.monotonic() - LEASE_MOVE_SECONDS

        def keep_harming() -> None:
            while not over.wait(0.01):
                harm(router, [node.host], hosts)

        def require_no_leases() -> None:
            status = elsewhere("status")
            [leases] = [item["leases"] for item in status["nodes"] if item["id"] == node_id]
            moved = sum(move["node"] == node_id and move["start"] > moved_since for move in self._lease_moves)
            if leases > (moved if takes_moves else 0) or node_id not in _givers(status):
                raise Failed(f"node {node_id} is bad, and should lead nothing: {status}")

        with self._cluster.router_at(node) as router, concurrent.futures.ThreadPoolExecutor() as pool:
            harming = pool.submit(keep_harming)
            try:
                time.sleep(BAD_NODE_SECONDS)
                if not self._is_mixed():
                    persist(require_no_leases, 2)  # A range that it leads may just have been split.
            finally:
                over.set()
            harming.result()

    def _is_mixed(self) -> bool:
        return any(node.program == self._old_program for node in self._cluster.nodes)

    def _links(self, victims):
        return [(victim, other) for victim in victims for other in self._cluster.nodes if other not in victims]

    def _heal_later(self):
        _let_it_last()
        for node in self._cluster.nodes:
            node.host.heal()


def _require_own_replay(nodes: list[FaultyNode], left_id: int) -> None:
    """While a majority keeps its replicas, a copy makes up for a deleted one, and only the node's log tells of it."""
    warning = f"Range {left_id} lacks the range that it merged with"
    if lacking := [node.folder.name for node in nodes if warning in node.log.read_text(errors="replace")]:
        raise Failed(f"no disk was harmed, but {lacking} logged: {warning}")


def _givers(status: dict) -> list[int]:
    return [int(warning.split()[1]) for warning in status["warnings"] if "gives its leases away" in warning]


def _cut_power(nodes):
    for node in nodes:
        disks.forget_position(node.folder)
        node.send_signal(signal.SIGKILL)
        node.volume.cut_power()
    for node in nodes:
        node.stop()
        node.volume.unmount()
        node.volume.mount()


def _let_it_last():
    time.sleep(random.uniform(2.5, 7))
