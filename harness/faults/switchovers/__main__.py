"""Switches two clusters over and back under TLS, and kills or freezes the command, a node or a cluster at some step.
Then each source in turn dies: the standby is promoted and borrows a full, and the former source rejoins, under the
same faults.

A Java client follows, with transfers, transactions and keys that expire, and a Redis client stays at each cluster.
Ranges split throughout. Every write also counts itself in a key of its own, which must be stored or listed as dropped.
Except in a failover, no read at either cluster may be stale.
If the record is sound, errors are planted in it, which must all be caught.
"""

import argparse
import collections
import random

from harness.command_line import LAUNCHER
from harness.faults import frame
from harness.faults.switchovers import judge
from harness.faults.switchovers.run import BLOWS, STEPS, Sites


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m harness.faults.switchovers", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    parser.add_argument("--rounds", default=12, type=int, help="switchovers with a fault, after two without")
    parser.add_argument("--failovers", default=3, type=int, choices=range(1, 100), metavar="N", help="after those")
    parser.add_argument("--base-port", default=7600, type=int, help="the run takes 60 ports from here")
    options = parser.parse_args()
    folder = frame.begin("switchovers")
    with Sites(options.stillframe, folder, options.base_port) as sites:
        with sites.traffic():
            with sites.calm():
                sites.switch_over()
                sites.switch_over()
            for _ in range(options.rounds):
                sites.switch_over(random.choice(STEPS), random.choice(BLOWS))
        for _ in range(options.failovers):
            with sites.traffic(both_may_serve=True):
                sites.fail_over(random.choice(BLOWS))
            with sites.traffic():
                sites.rejoin(random.choice(BLOWS))
        with sites.traffic():
            sites.switch_over()
        record = sites.finish()
    print(dict(collections.Counter(write.outcome for write in record.writes)), len(record.dropped), "dropped,",
          len(record.reads), "reads")
    frame.conclude(folder, record, judge.violations, judge.PLANTS)


if __name__ == "__main__":
    main()
