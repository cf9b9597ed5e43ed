"""Switches two clusters over and back under TLS, and kills or freezes the command, a node or a cluster at some step.
Then each source in turn dies: the standby is promoted and borrows a full, and the former source rejoins, under the
same faults.

A Java client follows, with transfers, transactions and keys that expire, and a Redis client stays at each cluster.
Ranges split throughout. Every write also counts itself in a key of its own, which must be stored or listed as dropped.
If the record is sound, errors are planted in it, which must all be caught.
"""

import argparse
import collections
import random
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from faults.switchovers import judge
from faults.switchovers.run import BLOWS, STEPS, Sites
from harness.command_line import LAUNCHER


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m faults.switchovers", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    parser.add_argument("--rounds", default=12, type=int, help="switchovers with a fault, after two without")
    parser.add_argument("--failovers", default=3, type=int, choices=range(1, 100), metavar="N", help="after those")
    parser.add_argument("--base-port", default=7600, type=int, help="the run takes 60 ports from here")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    folder = Path(tempfile.mkdtemp(prefix="stillframe-switchovers-"))
    print(f"The nodes' logs are in {folder}, which is kept if the run fails.", flush=True)
    with Sites(options.stillframe, folder, options.base_port) as sites:
        with sites.traffic():
            with sites.calm():
                sites.switch_over()
                sites.switch_over()
            for _ in range(options.rounds):
                sites.switch_over(random.choice(STEPS), random.choice(BLOWS))
        for _ in range(options.failovers):
            with sites.traffic():
                sites.fail_over(random.choice(BLOWS))
            with sites.traffic():
                sites.rejoin(random.choice(BLOWS))
        with sites.traffic():
            sites.switch_over()
        record = sites.finish()
    print(dict(collections.Counter(write.outcome for write in record.writes)), len(record.dropped), "dropped")
    found = judge.violations(record) or [f"planted error not caught: {name}" for name in judge.uncaught(record)]
    if found:
        (folder / "violations.txt").write_text("\n".join(found))
        print(f"{len(found)} violations:", *found[:10], sep="\n")
        sys.exit("FAILED")
    print(f"No violation, and all {len(judge.PLANTS)} planted errors were caught.")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
