"""python3 -m harness.faults local|serve|record|drill|check"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.cluster import Node
from harness.command_line import LAUNCHER, CommandLine
from harness.faults import record, timetable
from harness.faults.checker.findings import ALWAYS_TESTED, Promise
from harness.faults.checker.verdict import Verdict
from harness.faults.days import s3
from harness.faults.local import isolation, nemesis, recovery, upgrade
from harness.faults.local.cluster import Cluster
from harness.faults.local.destinations import Destinations
from harness.faults.recorder import recorder
from harness.faults.recorder.continuous import Continuous
from harness.faults.recorder.drills import DRILLS, Drills

LONG_OUTAGE_RETENTION = 180


def run_check(options):
    verdict = Verdict(record.read(options.dir), list(Promise) if options.every_promise else ALWAYS_TESTED)
    print(verdict.report())
    return verdict.passed()


def run_record(options):
    cli = CommandLine(options.stillframe, options.addr.split(","), options.certs)
    events = record.Writer(options.dir, "clients")

    def follow_timetable(_stop):
        timetable.follow(cli, events, options)

    recorder.Recorder(cli, options.backups, events, options).run(follow_timetable if options.faults_from else None)
    return True


def run_serve(options):
    cli = CommandLine(options.stillframe, options.addr.split(","), options.certs)
    address = cli.addresses[options.number]
    node_options = ["--advertise", address, "--join", options.addr, "--memory", options.memory,
                    "--zone", timetable.zone_of(options.number, options),
                    *(["--certs", options.certs] if options.certs else ["--insecure"])]
    node = Node(options.stillframe, options.dir, options.listen or address, node_options, log=options.log)
    timetable.serve(node, cli, options)
    return False


def run_drill(options):
    cli = CommandLine(options.stillframe, options.addr.split(","), options.certs)
    drills = Drills(cli, options.backups, record.Writer(options.dir, f"drill-{os.getpid()}"))
    if options.kind == "fill-logs":
        with drills.filling_logs():
            time.sleep(options.seconds)
    else:
        drills.run(options.kind)
    return True


def run_local(options):
    kinds = options.faults or nemesis.FAULTS + (nemesis.ISOLATED_FAULTS if options.isolate else [])
    if options.isolate:
        isolation.enter()
    elif set(kinds) & set(nemesis.ISOLATED_FAULTS) or options.round_trip_ms:
        sys.exit("Delays, partitions, power cuts, volume snapshots and full disks need --isolate.")
    if "long-outage" in kinds and options.retention < LONG_OUTAGE_RETENTION:
        sys.exit(f"The checker needs incrementals across a long outage, so give --retention {LONG_OUTAGE_RETENTION}.")
    keep = options.dir is not None
    options.dir = (options.dir or Path(tempfile.mkdtemp(prefix="stillframe-faults-"))).resolve()
    print(f"The record and the nodes' logs are in {options.dir}", flush=True)
    events = record.Writer(options.dir, "run")
    first_program = options.upgrade_from or options.stillframe
    if options.upgrade_from:
        # A first use builds the program and its cache of classes. Amid the run, that would hold up every backup.
        subprocess.run([options.stillframe, "--version"], check=True, stdout=subprocess.DEVNULL)
    s3.use_test_credentials()
    cluster = Cluster(first_program, options.dir, options.nodes, options.isolate, options.tls)
    with contextlib.ExitStack() as running:
        running.callback(cluster.stop)
        cluster.arrange(options.zones, options.node_cores, own_clocks=set(kinds) & set(nemesis.CLOCK_FAULTS))
        if options.round_trip_ms:
            running.enter_context(cluster.apart(options.round_trip_ms))
        cluster.configure(options.replicas, options.memory)
        cluster.start()
        backups = str(options.dir / "backups")
        host = isolation.RECORDER.ip if options.isolate else "127.0.0.1"
        steps = options.upgrade_from and upgrade.Upgrade(
            cluster, first_program, options.stillframe, options.upgrade_by, options.go_back, options.faults_per_upgrade)
        faults = nemesis.Nemesis(cluster, kinds, events, Drills(cluster.cli, backups, events),
                                 Destinations(cluster.cli, options.dir, host, events), steps)
        recording = recorder.Recorder(cluster.cli, backups, events, options)
        other_tasks = []
        if options.continuous:
            second = Cluster(options.stillframe, options.dir / "second", recovery.NODES, options.isolate, options.tls,
                             first_number=options.nodes + 1)
            running.callback(second.stop)
            second.configure(recovery.NODES, options.memory)
            continuous = Continuous(cluster.cli, backups, events)
            other_tasks = [continuous.run, recovery.Recoveries(second, continuous, events).run]
        recording.run(lambda stop: faults.run(stop, options.aged, options.each_once), cluster.restart, other_tasks)
    passed = run_check(options)
    if passed and not keep:
        shutil.rmtree(options.dir)
    return passed


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m harness.faults", description="Stillframe's black-box fault test.")
    commands = parser.add_subparsers(required=True)

    def command(name, run, summary):
        added = commands.add_parser(name, help=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        added.set_defaults(run=run)
        return added

    local = command("local", run_local, "start a cluster here, break it while recording, and check the record")
    local.add_argument("--dir", type=Path, help="a new folder to keep everything in; else only a failed run is kept")
    local.add_argument("--nodes", type=int, default=4, help="drains need more nodes than replicas")
    local.add_argument("--replicas", type=int, default=3, choices=[3, 5], help="of each range")
    local.add_argument("--zones", type=int, default=0, help="spread the nodes over this many")
    local.add_argument("--round-trip-ms", type=float, help="between zones, or else between nodes; needs --isolate")
    local.add_argument("--node-cores", nargs="+", metavar="CORES", help="for each node, such as 0-1 2-3 4-5 6-7")
    local.add_argument("--tls", action="store_true", help="use certificates")
    local.add_argument("--isolate", action="store_true", help="add network and volume faults; needs root and nft")
    local.add_argument("--memory", default="32MiB", help="of each node: little, so that the store is always at work")
    local.add_argument("--upgrade-from", metavar="COMMAND", help="start on this older build, and upgrade under load")
    local.add_argument("--upgrade-by", choices=upgrade.SIGNALS, default=upgrade.NODE_BY_NODE,
                       help="one node at a time, or all at once")
    local.add_argument("--go-back", action="store_true", help="upgrade, go back in the same way, and upgrade again")
    local.add_argument("--faults-per-upgrade", type=int, default=1, help="after each step; the last is to finalize")
    local.add_argument("--each-once", action="store_true", help="end once each fault has struck; fail if time runs out")
    local.add_argument("--aged", action="store_true", help="no fault or upgrade until GC has run on every node")
    local.add_argument("--continuous", action="store_true",
                       help="also back up continuously, and recover from that on a second cluster, through faults")
    local.add_argument("--faults", nargs="+", metavar="FAULT", help="only these of: %(choices)s",
                       choices=nemesis.FAULTS + nemesis.ISOLATED_FAULTS + nemesis.CLOCK_FAULTS + nemesis.FURTHER_FAULTS)

    serve = command("serve", run_serve, "run one node of a cluster on separate machines, and break it by a timetable")
    serve.add_argument("dir", type=Path, help="the node's data directory")
    serve.add_argument("--number", type=int, required=True, help="its place in --addr, from 0")
    serve.add_argument("--listen", help="such as 0.0.0.0:7400; else its address in --addr")
    serve.add_argument("--memory", default="32MiB", help="of the node")
    serve.add_argument("--log", type=Path, help="the node's; else it is beside the directory")
    remote = command("record", run_record, "record a new, empty cluster while something else breaks it")
    remote.set_defaults(each_once=False)
    timetable.add_options(serve, required=True)
    timetable.add_options(remote, required=False)
    drill = command("drill", run_drill, "add a drill to a record that is being made on this machine")
    check = command("check", run_check, "check a record")
    for using in (remote, drill, check):
        using.add_argument("dir", type=Path, help="the record's folder")
    drill.add_argument("kind", choices=[*DRILLS, "fill-logs"])
    drill.add_argument("--seconds", type=int, default=20, help="how long to fill logs")
    for connecting in (serve, remote, drill):
        connecting.add_argument("--addr", required=True, help="every node's HOST:PORT, with commas between")
        connecting.add_argument("--certs", help="the cluster's certificates")
    for saving in (remote, drill):
        saving.add_argument("--backups", required=True, help="a shared directory or s3:// prefix, at first empty")
    for running in (local, serve, remote, drill):
        running.add_argument("--stillframe", default=LAUNCHER, help="the command to test")
    for recording in (local, remote):
        recorder.add_options(recording)
    for checking in (local, check):
        checking.add_argument("--every-promise", action="store_true", help="fail if any was not put to the test")
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the nodes are stopped.
    chosen = parse_options()
    sys.exit(0 if chosen.run(chosen) else 1)
