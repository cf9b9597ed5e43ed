"""Records named users on open connections while their rights are narrowed and revoked, and nodes fail.

No request may be served beyond the rights that can still be in force, and the audit logs must hold every change.
If the record is sound, errors are planted in it, which must all be caught. It needs root, for a private network.
"""

import argparse
import collections
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from harness.command_line import LAUNCHER
from harness.faults.local import isolation
from harness.faults.local.cluster import Cluster
from harness.faults.users import judge, plants
from harness.faults.users.run import FAULTS, Rounds

# The fewest of which two can serve a range while the others have the metadata group.
NODES = 5


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m harness.faults.users", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    options = parser.parse_args()
    isolation.enter()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    folder = Path(tempfile.mkdtemp(prefix="stillframe-users-"))
    print(f"The nodes' logs are in {folder}, which is kept if the run fails.", flush=True)
    cluster = Cluster(options.stillframe, folder, NODES, isolated=True, tls=True)
    try:
        cluster.configure(replicas=3, memory="256MiB")
        cluster.start()
        rounds = Rounds(cluster)
        for name, fault in FAULTS.items():
            print(name, flush=True)
            rounds.run(name, fault)
        record = rounds.finish()
    finally:
        cluster.stop()
    print(dict(collections.Counter(request.outcome for request in record.requests)))
    found = judge.violations(record) or [f"planted error not caught: {name}" for name in plants.uncaught(record)]
    if found:
        (folder / "violations.txt").write_text("\n".join(found))
        print(dict(collections.Counter(line.split(":")[0] for line in found)), *found[:10], sep="\n")
        sys.exit("FAILED")
    print(f"No violation, and all {len(plants.PLANTS)} planted errors were caught.")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
