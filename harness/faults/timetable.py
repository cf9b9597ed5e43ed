"""Faults on separate machines, with no way from one to another but Stillframe's own.

Every machine works out the same timetable from the same start. Each server runs its node and breaks it when its turn
comes, and the recorder notes each fault and runs the drills. Their wall clocks must agree within `CLOCK_SLACK_SECONDS`.
"""

import argparse
import dataclasses
import itertools
import random
import signal
import time
from collections.abc import Iterator

from harness import resp
from harness.cluster import Node
from harness.command_line import CommandLine
from harness.faults.local.cluster import HEAL_SECONDS, require_replicas
from harness.faults.record import Writer
from harness.faults.recorder.drills import DRILLS, Drills
from harness.waits import Failed, persist

FAULTS = ["kill", "restart", "freeze", "kill-coordinator", "kill-zone", "restart", "freeze-zone"]
# The checker knows the loss of a zone as that of several nodes.
RECORDED_AS = {"kill-zone": "kill", "freeze-zone": "freeze"}
CLOCK_SLACK_SECONDS = 0.5
# Every machine must have learnt who the coordinator is before it dies.
ASKING_SECONDS = 5


@dataclasses.dataclass
class Turn:
    kind: str
    start: float
    lasts_seconds: float
    victims: list[str]


def add_options(parser: argparse.ArgumentParser, required: bool) -> None:
    parser.add_argument("--faults-from", type=int, metavar="UNIX_TIME", required=required,
                        help="the first fault, the same everywhere")
    parser.add_argument("--turns", type=int, default=24, help="how many faults and drills")
    parser.add_argument("--turn-seconds", type=int, default=75, help="from one to the next")
    parser.add_argument("--zones", type=int, default=3, help="the nodes of --addr are in these in turn")


def zone_of(number: int, options: argparse.Namespace) -> str:
    return f"zone{number % options.zones}"


def serve(node: Node, cli: CommandLine, options: argparse.Namespace) -> None:
    """Runs the node, and goes on until it ends, since the recorder needs it after the last fault."""
    with node:
        for turn in _turns(cli, options):
            if cli.addresses[options.number] in turn.victims:
                print(f"{time.strftime('%X')} {turn}", flush=True)
                _strike(node, turn)
        node.process.wait()


def follow(cli: CommandLine, record: Writer, options: argparse.Namespace) -> None:
    """Notes each fault, until the cluster is whole again."""
    drills = Drills(cli, options.backups, record)
    for turn in _turns(cli, options):
        print(f"{time.strftime('%X')} {turn}", flush=True)
        if turn.kind in DRILLS:
            drills.run(turn.kind)
            continue
        start = time.monotonic() - (time.time() - turn.start) - CLOCK_SLACK_SECONDS
        try:
            time.sleep(turn.lasts_seconds + CLOCK_SLACK_SECONDS)
            persist(lambda: _require_health(cli), HEAL_SECONDS)
        finally:
            record.add("fault", kind=RECORDED_AS.get(turn.kind, turn.kind), start=start, end=time.monotonic(),
                       nodes=[resp.redis_address(address) for address in turn.victims], tolerated=True)


def _turns(cli: CommandLine, options: argparse.Namespace) -> Iterator[Turn]:
    """Yields each turn as it comes."""
    draws = random.Random(options.faults_from)
    kinds = [*FAULTS, *DRILLS]
    draws.shuffle(kinds)
    for number, kind in zip(range(options.turns), itertools.cycle(kinds)):
        start = options.faults_from + number * options.turn_seconds
        chosen = draws.randrange(len(cli.addresses))
        victims = [] if kind in DRILLS else [cli.addresses[chosen]]
        if kind.endswith("-zone"):
            victims = [address for index, address in enumerate(cli.addresses)
                       if zone_of(index, options) == zone_of(chosen, options)]
        _sleep_until(start)
        if kind == "kill-coordinator":
            status = cli("status")
            victims = [node["addr"] for node in status["nodes"] if node["id"] == status["meta_leader"]]
            start += ASKING_SECONDS
            _sleep_until(start)
        yield Turn(kind, start, draws.uniform(2.5, 7), victims)


def _sleep_until(wall_time: float) -> None:
    if time.time() > wall_time + CLOCK_SLACK_SECONDS:
        raise Failed(f"the turn at {wall_time} was missed by {time.time() - wall_time:.1f} s")
    time.sleep(max(0, wall_time - time.time()))


def _strike(node: Node, turn: Turn) -> None:
    if turn.kind == "restart":
        node.stop(signal.SIGTERM)
        node.start()
    elif turn.kind.startswith("freeze"):
        node.send_signal(signal.SIGSTOP)
        time.sleep(turn.lasts_seconds)
        node.send_signal(signal.SIGCONT)
    else:
        node.stop()
        time.sleep(turn.lasts_seconds)
        node.start()


def _require_health(cli: CommandLine) -> None:
    for address in cli.addresses:
        resp.ask(resp.redis_address(address), resp.tls_context(cli.certs), [("SF.NOW",)])
    require_replicas(cli, cli.addresses, replicas=3)
