"""python3 -m faults local|record|check"""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from faults import record
from faults.checker.verdict import Verdict
from faults.command_line import CommandLine
from faults.local import isolation, nemesis
from faults.local.cluster import Cluster
from faults.recorder import recorder

LAUNCHER = Path(__file__).resolve().parent.parent / "bin" / "stillframe"


def run_check(options):
    verdict = Verdict(record.read(options.dir))
    print(verdict.report())
    return verdict.passed()


def run_record(options):
    cli = CommandLine(options.stillframe, options.addr.split(","), options.certs)
    recorder.Recorder(cli, options.backups, record.Writer(options.dir, "clients"), options).run()
    return True


def run_local(options):
    kinds = options.faults or nemesis.FAULTS + (nemesis.ISOLATED_FAULTS if options.isolate else [])
    if options.isolate:
        isolation.enter()
    elif set(kinds) & set(nemesis.ISOLATED_FAULTS):
        sys.exit("Partitions, power cuts, volume snapshots and full disks need --isolate.")
    keep = options.dir is not None
    options.dir = (options.dir or Path(tempfile.mkdtemp(prefix="stillframe-faults-"))).resolve()
    print(f"The record and the nodes' logs are in {options.dir}", flush=True)
    events = record.Writer(options.dir, "run")
    first_program = options.upgrade_from or options.stillframe
    cluster = Cluster(first_program, options.dir, options.nodes, options.isolate, options.tls)
    try:
        cluster.start(options.replicas, options.memory)
        faults = nemesis.Nemesis(cluster, kinds, events, options.stillframe)
        recording = recorder.Recorder(cluster.cli, str(options.dir / "backups"), events, options)
        recording.run(faults.run, cluster.await_health)
    finally:
        cluster.stop()
    passed = run_check(options)
    if passed and not keep:
        shutil.rmtree(options.dir)
    return passed


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m faults", description="Stillframe's black-box fault test.")
    commands = parser.add_subparsers(required=True)

    def command(name, run, summary):
        added = commands.add_parser(name, help=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        added.set_defaults(run=run)
        return added

    local = command("local", run_local, "start a cluster here, break it while recording, and check the record")
    local.add_argument("--dir", type=Path, help="a new folder to keep everything in; else only a failed run is kept")
    local.add_argument("--nodes", type=int, default=4, help="drains need more nodes than replicas")
    local.add_argument("--replicas", type=int, default=3, choices=[3, 5], help="of each range")
    local.add_argument("--tls", action="store_true", help="use certificates")
    local.add_argument("--isolate", action="store_true", help="add network and volume faults; needs root and nft")
    local.add_argument("--memory", default="32MiB", help="of each node: little, so that the store is always at work")
    local.add_argument("--upgrade-from", metavar="COMMAND", help="start on this older build, and upgrade under load")
    local.add_argument("--faults", nargs="+", choices=nemesis.FAULTS + nemesis.ISOLATED_FAULTS, metavar="FAULT",
                       help="only these of: %(choices)s")

    remote = command("record", run_record, "record a new, empty cluster while something else breaks it")
    remote.add_argument("dir", type=Path, help="a new folder for the record")
    remote.add_argument("--addr", required=True, help="every node's HOST:PORT, with commas between")
    remote.add_argument("--backups", required=True, help="an empty shared directory or s3:// prefix")
    remote.add_argument("--certs", help="the cluster's certificates")

    for recording in (local, remote):
        recording.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
        recorder.add_options(recording)
    command("check", run_check, "check a record").add_argument("dir", type=Path, help="the record's folder")
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    chosen = parse_options()
    sys.exit(0 if chosen.run(chosen) else 1)
