"""Repairs ranges from a survivor, from both it and the backups, from the backups alone, and from nothing.

Transactions, imports, change feeds and continuous backup run throughout. Nothing may be missing outside the reports.
If the record is sound, errors are planted in it, which must all be caught.
"""

import argparse
import contextlib
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from harness.command_line import LAUNCHER, CommandLine
from harness.faults.majorities.clients import Clients
from harness.faults.majorities.run import Losses
from harness.faults.repairs import judge, plants
from harness.faults.repairs.feeds import Consumer
from harness.faults.repairs.run import SOURCES, Rounds

NODES = 5
STEMS = [f"{{group{number}}}" for number in range(8)]
FAULTS_SHOWN_MAX = 20


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    parser = argparse.ArgumentParser(prog="python3 -m harness.faults.repairs", description=__doc__)
    parser.add_argument("--turns", type=int, default=1, help="how often to go through the four sources")
    parser.add_argument("--base-port", type=int, default=7800, help="the run takes 50 ports from here")
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="stillframe-repairs-"))
    print(f"The nodes' logs are in {folder}, which is kept if the run fails.", flush=True)
    with contextlib.ExitStack() as running:
        losses = running.enter_context(
            Losses(CommandLine(options.stillframe), folder, options.base_port, NODES, "1g", "256MiB"))
        losses.form()
        losses.cli("range", "split", *STEMS)
        losses.cli.set("restore.rate", "128KiB")  # So that rounds of backup fall inside an import.
        losses.protect()
        addresses = [node.redis_address for node in losses.nodes]
        writes = running.enter_context(Clients(addresses, STEMS)).writes
        consumers = [running.enter_context(Consumer(addresses, stem)) for stem in STEMS]
        rounds = Rounds(losses, consumers)
        for source in SOURCES * options.turns:
            report = rounds.play(source).report
            print(f"{source}: repaired from {[span['source'] for span in report['spans']]}, and listed"
                  f" {len(report['transactions'])} transactions and {len(report['restores'])} imports", flush=True)
    last = rounds.seen[-1]
    lost = judge.judged([seen.report for seen in rounds.seen], writes, last.at, last.state).lost
    print(f"{sum(write.timestamp is not None for write in writes)} writes were acknowledged, and {lost} of them lost."
          f" Feeds were told to scan again {sum(consumer.scans - 1 for consumer in consumers)} times.")
    faults = [f"{promise.value}: {fault}" for promise, fault in judge.check(writes, rounds.seen)]
    if faults:
        sys.exit("\n".join([*faults[:FAULTS_SHOWN_MAX], f"FAILED: {len(faults)} faults"]))
    if not plants.are_caught(writes, rounds.seen):
        sys.exit("FAILED: a planted error was missed")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
