"""Leaves a backup schedule alone for three compressed days, and then restores ten random moments.

A day is a minute and an hour five seconds. Encrypted fulls and incrementals go to SeaweedFS, an S3 server, under
traffic, and each full outlasts the retention. Meanwhile ranges split and merge, nodes are killed, and the way to the S3
server is cut for a while. Every backup and restore must equal the clients' own record, and disk use must level off.
"""

import argparse
import concurrent.futures
import contextlib
import random
import shlex
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from harness.cluster import PORTS_PER_NODE, LocalCluster
from harness.command_line import LAUNCHER, ROOT, CommandLine
from harness.faults import record
from harness.faults.checker.findings import ALWAYS_TESTED, Promise
from harness.faults.checker.verdict import Verdict
from harness.faults.days import run, s3
from harness.faults.days.collection import Collection
from harness.faults.days.policy import Policy

NODES = 3
RESTORES_AT_ONCE = 2
PORTS_PER_RESTORE = 40
SMALL_RESTORES_AT_ONCE = 4


def live_and_restore(options, folder):
    """Returns each day's disk use."""
    events = record.Writer(folder, "run")
    with contextlib.ExitStack() as stack:
        def closing(thing):
            return stack.enter_context(contextlib.closing(thing))

        server = closing(s3.SeaweedFs(options.weed, folder / "s3", options.base_port + 90))
        proxy = closing(s3.Proxy(options.base_port + 99, server.port))
        sizes = ["--base-port", options.base_port, "--nodes", NODES]
        key = ("--key-file", str(folder / "key"))
        if options.all_options:
            key = ("--key-command", shlex.join(["cat", str(folder / "key")]))
            sizes += key
        cluster = stack.enter_context(LocalCluster(CommandLine(options.stillframe), folder / "cluster", *sizes))
        server.await_bucket()
        cluster.cli.offline("backup", "new-key", folder / "key")
        collection = Collection(cluster.cli, s3.collection_at(server.port), key, events)
        policy = None
        if options.all_options:
            copy = Collection(cluster.cli, s3.collection_at(server.port, prefix=s3.COPY_PREFIX), key, events)
            to_copy = closing(s3.Proxy(options.base_port + 98, server.port))
            policy = Policy(cluster.cli, to_copy, collection, copy, folder / "audit.log")
        days = run.Days(folder, cluster, server, proxy, collection, events, policy)
        days.prepare(s3.collection_at(proxy.port), options.merge, options.continuous)
        use = days.live(options.days)
        last = days.end_schedule()
        cluster.close()
        first = max(int(backup["as_of"]) for backup in collection.list()) - run.DAY_SECONDS * 10**9
        moments = {random.randint(min(first, last), last) for _ in range(options.restores)}
        if options.every_backup:
            moments |= {int(backup["as_of"]) for backup in collection.list()}
        places = [collection, policy.copy] if policy else [collection]
        restore_all(days, [(place, moment, random.randint(3, 4)) for moment in sorted(moments) for place in places],
                    RESTORES_AT_ONCE, PORTS_PER_RESTORE, options.base_port)
        if policy:
            restore_all(days, [(place, moment, 1) for place in places for moment in sorted(place.moments())],
                        SMALL_RESTORES_AT_ONCE, PORTS_PER_NODE, options.base_port)
    return use


def restore_all(days: run.Days, restores: list[tuple[Collection, int, int]], lanes: int, ports: int,
                base_port: int) -> None:
    """Each restore is a place, a moment and a number of nodes."""
    def restore_share(lane: int) -> None:
        for restore in restores[lane::lanes]:
            days.restore(*restore, base_port + lane * ports)

    with concurrent.futures.ThreadPoolExecutor(lanes) as pool:
        list(pool.map(restore_share, range(lanes)))


def has_levelled_off(use):
    """The first day fills the collection. After it, the last day may add only a small part of what it wrote."""
    (collection_before, stores_before), (collection, stores) = use[-2:]
    return (collection - collection_before < run.BYTES_PER_DAY / 4
            and stores - stores_before < NODES * run.BYTES_PER_DAY / 4)


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m harness.faults.days", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--days", type=int, help="three or more")
    parser.add_argument("--restores", type=int, default=10, help="random moments of the last day")
    parser.add_argument("--every-backup", action="store_true", help="also restore the moment of each listed backup")
    parser.add_argument("--merge", action="store_true",
                        help="merge the fulls, with a worker that is killed during each")
    parser.add_argument("--continuous", action="store_true", help="also take rounds between the incrementals")
    parser.add_argument("--all-options", action="store_true",
                        help="add to --merge and --continuous: tiers, a pin, a copy, drills and a key command. "
                             "Every listed moment is restored from both places. It takes four days or more")
    parser.add_argument("--base-port", type=int, default=7800, help="the run takes 100 ports from here")
    parser.add_argument("--weed", default=ROOT / ".tools/seaweedfs/bin/weed", help="see tools/install-test-tools")
    parser.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    options = parser.parse_args()
    # On the third day, the backups that a pin keeps add to the collection.
    days_min = 4 if options.all_options else 3
    options.days = days_min if options.days is None else options.days
    options.merge |= options.all_options
    options.continuous |= options.all_options
    if options.days < days_min or options.restores < 1:
        parser.error(f"it takes {days_min} days to see disk use level off, and at least one restore")
    return options


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    options = parse_options()
    s3.use_test_credentials()
    folder = Path(tempfile.mkdtemp(prefix="stillframe-days-"))
    print(f"The record and the nodes' logs are in {folder}, which is kept if the run fails.", flush=True)
    use = live_and_restore(options, folder)
    verdict = Verdict(record.read(folder), set(ALWAYS_TESTED) - {Promise.CANCELLED_RESTORE})
    verdict.findings.expect(Promise.RECOVERY, has_levelled_off(use), lambda: f"disk use did not level off: {use}")
    print(verdict.report())
    if not verdict.passed():
        sys.exit(1)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
