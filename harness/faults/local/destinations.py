"""Trouble at a backup's destination. Traffic must not notice it, and the backup must still end and be exact."""

import contextlib
import random
import time

from harness.command_line import ROOT
from harness.faults.days import s3
from harness.faults.local.cluster import free_ports
from harness.faults.recorder.backups import Backups

FAULTS = ["slow-destination", "hung-destination", "vanishing-destination"]
WEED = ROOT / ".tools/seaweedfs/bin/weed"
SLOW_BYTES_PER_SECOND = 8192
# Longer than a node waits before it hands its work to another.
SECONDS_MIN, SECONDS_MAX = 22, 30


def is_possible(kind):
    return kind == "vanishing-destination" or WEED.exists()


class Destinations:
    def __init__(self, cli, folder, host, record):
        """Nodes reach this machine at `host`."""
        self._cli = cli
        self._folder = folder
        self._host = host
        self._record = record
        self._runs = 0

    def run(self, kind):
        self._runs += 1
        getattr(self, kind.replace("-", "_"))(self._folder / f"destination-{self._runs}")

    def slow_destination(self, folder):
        with self._bucket(folder) as (uri, proxy):
            self._back_up(uri, lambda seconds: proxy.slow_down(SLOW_BYTES_PER_SECOND, seconds))

    def hung_destination(self, folder):
        with self._bucket(folder) as (uri, proxy):
            self._back_up(uri, lambda seconds: proxy.cut(2 * seconds))

    def vanishing_destination(self, folder):
        """As when a share is unmounted, an empty folder takes its place. Removing that fails if a node wrote there."""

        def vanish(seconds):
            share = folder.rename(folder.with_suffix(".away"))
            folder.mkdir()
            time.sleep(seconds)
            share.replace(folder)

        self._back_up(str(folder), vanish)

    def _back_up(self, uri, trouble):
        def meanwhile():
            trouble(random.uniform(SECONDS_MIN, SECONDS_MAX))

        backups = Backups(self._cli, uri, self._record)
        backups.take("full", meanwhile=meanwhile)
        backups.verify()

    @contextlib.contextmanager
    def _bucket(self, folder):
        first_port, _, last_ports = free_ports(3)
        with contextlib.closing(s3.SeaweedFs(WEED, folder, first_port)) as server:
            server.await_bucket()
            with contextlib.closing(s3.Proxy(last_ports + 2, server.port, self._host)) as proxy:
                yield s3.collection_at(proxy.port, self._host), proxy
