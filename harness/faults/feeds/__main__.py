"""Records change feeds, imports, reverse scans, merged fulls and named users while nodes are killed and frozen."""

import argparse
import concurrent.futures
import functools
import signal
import sys
import threading
from collections.abc import Callable
from pathlib import Path

from harness.command_line import LAUNCHER
from harness.faults import record
from harness.faults.feeds import judge, plants
from harness.faults.feeds.clients import EVERYTHING, WRITTEN, Clients
from harness.faults.local.cluster import Cluster
from harness.faults.local.nemesis import Nemesis
from harness.faults.recorder.jobs import PATIENCE_SECONDS
from harness.waits import Failed, persist, wait_until

FAULTS = ["kill", "kill-coordinator", "kill-all", "freeze", "restart", "storm"]
FEEDS = {"written": WRITTEN, "everything": EVERYTHING}


def run(cluster: Cluster, options: argparse.Namespace) -> None:
    events, stop = record.Writer(options.dir, "run"), threading.Event()
    clients = Clients(cluster.cli, options.dir, events)
    clients.revoke()

    def repeat(turn: Callable[[], object], pause: float, must_work: bool = False) -> None:
        while not stop.wait(pause):
            try:
                turn()
            except Exception as failure:
                excused = isinstance(failure, Failed) and not must_work
                events.add("refusal" if excused else "failure", detail=repr(failure))

    nemesis = Nemesis(cluster, FAULTS, events)
    tasks = [*((functools.partial(clients.write, session), 0.01) for session in clients.sessions()),
             *((functools.partial(clients.follow, *feed), 0.01) for feed in FEEDS.items()),
             (clients.scan_both_ways, 0.02), *[(clients.watch_import, 0.2)] * 2, (clients.probe_rights, 0.05),
             (clients.reshape, 0.5), (clients.import_file, 0.5, True), (clients.back_up_and_merge, 2, True),
             (functools.partial(nemesis.run, stop), 5, True)]
    with concurrent.futures.ThreadPoolExecutor(len(tasks)) as pool:
        try:
            for task in tasks:
                pool.submit(repeat, *task)
            stop.wait(options.seconds)
        finally:
            stop.set()
    clients.back_up_and_merge()
    end = int(clients.now())
    for feed in FEEDS.items():
        wait_until("a feed catches up", lambda: persist(lambda: clients.follow(*feed), PATIENCE_SECONDS) >= end,
                   PATIENCE_SECONDS, pause=0)


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    parser = argparse.ArgumentParser(prog="python3 -m harness.faults.feeds", description=__doc__)
    parser.add_argument("dir", type=lambda text: Path(text).resolve(), help="a new folder, or a record to check again")
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    options = parser.parse_args()
    if not (options.dir / "run.jsonl").exists():
        options.dir.mkdir(parents=True, exist_ok=True)
        cluster = Cluster(options.stillframe, options.dir, 4, isolated=False, tls=True)
        try:
            cluster.configure(3, "32MiB")
            cluster.start()
            run(cluster, options)
        finally:
            cluster.stop()
    events = judge.by_type(record.read(options.dir))
    findings = judge.check(events)
    for promise in judge.Promise:
        broken = findings.broken[promise]
        print(f"{findings.checked[promise]:8} checked {len(broken):5} broken  {promise.value}", *broken[:5], sep="\n  ")
    if any(findings.broken[promise] or not findings.checked[promise] for promise in judge.Promise):
        sys.exit("FAILED")
    if not plants.are_caught(events):
        sys.exit("FAILED: a planted error was missed")


if __name__ == "__main__":
    main()
