"""Restores a cluster with --online, slowly, and uses it while nodes are killed and frozen and ranges split.

Redis clients transfer money between the backup's accounts, delete its keys, try to insert keys that it has, and read
others, some of which expire. The cluster takes its backups over meanwhile. If the record is sound, errors are planted
in it, which must all be caught.
"""

import argparse
import collections
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from faults.online import judge
from faults.online.run import Recovery
from harness.command_line import LAUNCHER


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m faults.online", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    parser.add_argument("--faults", default=6, type=int, help="how many strike during the load")
    parser.add_argument("--keys", default=1_500_000, type=int, help="how many the backup has")
    parser.add_argument("--base-port", default=7600, type=int, help="the run takes 40 ports from here")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    folder = Path(tempfile.mkdtemp(prefix="stillframe-online-"))
    print(f"The nodes' logs are in {folder}, which is kept if the run fails.", flush=True)
    with Recovery(options.stillframe, folder, options.base_port, options.keys) as recovery:
        with recovery.traffic():
            recovery.take_over()
            for _ in range(options.faults):
                recovery.strike()
            recovery.finish_loading()
        record = recovery.finish()
    print(dict(collections.Counter(request.error or "answered" for request in record.requests)))
    found = judge.violations(record) or [f"planted error not caught: {name}" for name in judge.uncaught(record)]
    if found:
        (folder / "violations.txt").write_text("\n".join(found))
        print(f"{len(found)} violations:", *found[:10], sep="\n")
        sys.exit("FAILED")
    print(f"No violation, and all {len(judge.PLANTS)} planted errors were caught.")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
