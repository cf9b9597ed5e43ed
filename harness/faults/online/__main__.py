"""Restores a cluster with --online, slowly, and uses it while nodes are killed and frozen and ranges split.

Redis clients transfer money between the backup's accounts, delete its keys, try to insert keys that it has, and read
others, some of which expire. The cluster takes its backups over meanwhile. If the record is sound, errors are planted
in it, which must all be caught.
"""

import argparse
import collections

from harness.command_line import LAUNCHER
from harness.faults import frame
from harness.faults.online import judge
from harness.faults.online.run import Recovery


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m harness.faults.online", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    parser.add_argument("--faults", default=6, type=int, help="how many strike during the load")
    parser.add_argument("--keys", default=1_500_000, type=int, help="how many the backup has")
    parser.add_argument("--base-port", default=7600, type=int, help="the run takes 40 ports from here")
    options = parser.parse_args()
    folder = frame.begin("online")
    with Recovery(options.stillframe, folder, options.base_port, options.keys) as recovery:
        with recovery.traffic():
            recovery.take_over()
            for _ in range(options.faults):
                recovery.strike()
            recovery.finish_loading()
        record = recovery.finish()
    print(dict(collections.Counter(request.error or "answered" for request in record.requests)))
    frame.conclude(folder, record, judge.violations, judge.PLANTS)


if __name__ == "__main__":
    main()
