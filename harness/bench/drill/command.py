"""The disaster drill: a cluster under load, with continuous backup and a standby, dies in the middle of a full backup.
The standby is promoted, a third cluster is formed with init --restore, and both must equal the clients' record.

  drill local       does all of it on this machine
  drill repair      another disaster on this machine: two nodes are destroyed, and `range repair` brings their ranges
                    back. Every write that is missing from the clients' record must lie inside its report
  drill switchover  no disaster: two clusters on this machine switch over and back under traffic with transfers.
                    No request may fail, and the last source must equal the clients' record
  drill online      restores an encrypted chain from a slow bucket into new nodes, offline and then --online beside
                    reads. Times the first read and write, the keys that are not loaded yet, and the whole load

On separate machines, start the nodes of all three clusters with `bench/scale machine`, but form and load only the
source. Run these steps from one machine. Each adds to the notes.

  drill protect --source ADDR --standby ADDR --uri URI
                    creates the schedule and the standby, and returns once that follows
  drill watch --source ADDR --standby ADDR --uri URI
                    beside traffic that has --record: measures the standby's lag, then starts a full backup and returns
                    in the middle of it. Cut the source's power now, and stop the traffic
  drill promote --standby ADDR
                    also declares it the source's successor, so clients that follow restores move to it
  drill restore --third ADDR --uri URI
  drill check --standby ADDR --third ADDR --record FILE,...
                    before either takes a write
  drill take-over --standby ADDR --uri URI
                    times how soon a new write is in a backup that has the standby's fingerprint, while exports crawl
  drill rejoin --source ADDR --standby ADDR --uri URI
                    as the source's nodes start again: times how soon it stops by itself, and then follows the standby
  drill report --before FILE,... --after FILE,...
                    given the reports of traffic on the source, and then on the standby
"""

import argparse
from pathlib import Path

from harness import network
from harness.bench.common import source
from harness.bench.common.options import Options
from harness.bench.drill import disaster, online, repair, switchover

OPERATIONS_PER_NODE = 19_200
LOCAL_DRILLS = {"local": disaster, "repair": repair, "switchover": switchover, "online": online}
STEPS = ("protect", "watch", "promote", "restore", "check", "take-over", "rejoin", "report")


def parse(parser: Options) -> argparse.Namespace:
    parser.add_argument("step", choices=[*LOCAL_DRILLS, *STEPS])
    for name in disaster.CLUSTERS:
        parser.option(f"--{name}", None, f"the addresses of the {name} cluster")
    parser.option("--uri", None,
                  "the collection (for local, by default a folder). For online, a folder that keeps the chain")
    parser.option("--notes", "drill.json", "the file that the steps share")
    parser.option("--record", None, "the records of all traffic on the source")
    parser.option("--before", None, "the reports of that traffic")
    parser.option("--after", None, "the reports of traffic on the promoted standby")
    parser.option("--seconds", 30, "of traffic before the full backup and, for local, after the promotion")
    parser.option("--export-rate", "1KiB", "of the standby during the take-over")
    parser.option("--nodes", 3, "for local: of each cluster")
    parser.option("--keys", 1_000_000, "for local")
    parser.option("--rate", OPERATIONS_PER_NODE, "for local: operations a second for each node")
    parser.option("--heap", "1g", "for local: of each node")
    parser.option("--memory", "512MiB", "for local: of each node's store")
    parser.option("--base-port", 7600, "for local: it takes 10 ports for each node from here")
    parser.option("--switches", 10, "for switchover")
    parser.option("--between", 8, "for switchover: seconds of traffic after each", type=float)
    parser.option("--ranges", 700, "for switchover")
    parser.option("--connections", 8, "for switchover: Java clients")
    parser.option("--skew", 0.9, "for switchover: of the keys and accounts", type=float)
    parser.option("--site-ms", 0, "for switchover: the round trip between the two clusters. It needs root", type=float)
    parser.option("--cores", None,
                  "for switchover and online: those of each node, such as 0-2/3-5/6-8. The list repeats")
    parser.option("--client-cores", None, "for switchover and online: those of the clients and the command")
    parser.option("--reads", 10.0, "for online: reads a second, of any keys")
    parser.option("--repeats", 2, "for online")
    source.add_options(parser)
    options = parser.parse()
    if options.site_ms:
        network.isolate()
    return options


def run(options: argparse.Namespace, scratch: Path) -> None:
    if options.step in LOCAL_DRILLS:
        LOCAL_DRILLS[options.step].run(options, scratch)
    else:
        getattr(disaster.Drill(options), options.step.replace("-", "_"))()
