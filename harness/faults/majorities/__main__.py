"""Destroys two nodes at once, repairs their ranges, and starts them again on their old disks, round after round.

The rounds take turns: a plain one, one in which a survivor is behind the backup, and one in which the repair is
interrupted. Every missing write must lie inside what the repairs report, and the chain of backups must go on exactly.
"""

import argparse
import itertools
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from harness.command_line import LAUNCHER, CommandLine
from harness.faults.majorities.clients import Clients
from harness.faults.majorities.run import Losses

STEMS = [f"{{group{number:02}}}" for number in range(12)]
TRAFFIC_SECONDS = 5


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m harness.faults.majorities", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=5, help="three or more")
    parser.add_argument("--base-port", type=int, default=7800, help="the run takes 10 ports for each node from here")
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    options = parser.parse_args()
    if options.nodes < 3 or options.rounds < 1:
        parser.error("it takes three nodes, and at least one round")
    return options


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    options = parse_options()
    folder = Path(tempfile.mkdtemp(prefix="stillframe-majorities-"))
    print(f"The nodes' logs are in {folder}, which is kept if the run fails.", flush=True)
    with Losses(CommandLine(options.stillframe), folder, options.base_port, options.nodes, "1g", "256MiB") as losses:
        losses.form()
        losses.cli("range", "split", *STEMS)
        losses.protect()
        with Clients([node.redis_address for node in losses.nodes], STEMS) as clients:
            for kind in itertools.islice(itertools.cycle(["plain", "behind", "interrupted"]), options.rounds):
                time.sleep(TRAFFIC_SECONDS)
                victims, third = losses.choose()
                losses.destroy(victims, behind=third if kind == "behind" else None)
                report = losses.repair(victims, interrupted=kind == "interrupted")
                print(f"{kind}: lost nodes {list(victims)}, repaired from {[s['source'] for s in report['spans']]},"
                      f" and named {len(report['transactions'])} transactions", flush=True)
                losses.bring_back(victims)
        judge = losses.judge(clients.writes, STEMS)
    acknowledged = sum(write.timestamp is not None for write in clients.writes)
    print(f"{acknowledged} writes were acknowledged, and {judge.lost} of them lost.", *judge.violations[:20], sep="\n")
    if judge.violations or not acknowledged or not any(report["spans"] for report in losses.reports):
        sys.exit("FAILED")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
