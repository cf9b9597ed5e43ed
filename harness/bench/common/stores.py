"""The stores that bench/compare measures. Each is three processes on loopback, and fsyncs before it acknowledges."""

import contextlib
import functools
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.bench.common.generator import Program
from harness.bench.common.product import STILLFRAME, local_cluster
from harness.bench.common.report import note
from harness.bench.common.timing import STEP_SECONDS_MAX, seconds_of
from harness.command_line import ROOT, STOP_SECONDS, pinned
from harness.waits import Failed, wait_until

TOOLS = ROOT / ".tools"
MEMBERS = range(3)

# These waits are part of what is timed, so they look often.
wait_briefly = functools.partial(wait_until, seconds=180, pause=0.05)


def run(*command, cwd=None):
    try:
        done = subprocess.run([*map(str, command)], cwd=cwd, capture_output=True, text=True, timeout=STEP_SECONDS_MAX)
    except FileNotFoundError:
        raise Failed(f"this needs {command[0]}. Install it, or leave out the store with --systems") from None
    if done.returncode != 0:
        raise Failed(f"{' '.join(done.args)} failed: {done.stderr.strip()}")
    return done.stdout


class Store:
    """A subclass has install(), start(), back_up(), delete_backup(), and restore(), which gives the seconds it took."""

    # The generator's settings with which the store is fastest. bench/compare tries more in flight, too.
    client = {}
    in_flight = 0
    # Transfers in flight, between any accounts and with a fee. A store without transactions has none.
    transfers_in_flight: dict[str, int] = {}
    only_transfers = False

    # The last backup's time by the store's own clock, for a store whose command takes long to start.
    job_seconds = None

    def __init__(self, options, directory):
        self.options, self.directory = options, directory
        self.cores = options.cores.split("/")
        self.running = contextlib.ExitStack()
        self.backup = directory / "backup"

    def port(self, member, offset=0):
        return self.options.base_port + 10 * member + offset

    def addresses(self, offset=0):
        return [f"127.0.0.1:{self.port(member, offset)}" for member in MEMBERS]

    def data(self, member):
        return self.directory / f"data{member}"

    def target(self):
        return {"store": type(self).__name__.lower(), "addr": ",".join(self.addresses()), **self.client}

    def after_loading(self):
        """For what a store needs before it is at its best."""

    def open_bank(self) -> None:
        """For what a store needs before transfers."""

    def throttle_backups(self, rate):
        """For a store that can."""

    def launch(self, member, *command, **environment):
        with open(self.directory / f"log{member}", "a") as log:
            process = subprocess.Popen(
                pinned(self.cores[member], *command), stdout=log, stderr=log, env=os.environ | environment
            )
        self.running.callback(process.wait, STOP_SECONDS)
        self.running.callback(process.kill)

    def wipe(self):
        self.close()
        for member in MEMBERS:
            shutil.rmtree(self.data(member))

    def close(self):
        self.running.close()


class Stillframe(Store):
    in_flight = 4096
    transfers_in_flight = {"pay": 2048, "charge": 2048}
    # Replies come in order, so a read is in flight for as long as the writes before it. Four times the commands in
    # flight then hold about as many writes as the Java client's.
    pipelines = {"connections": 48, "in_flight": 16384}
    tls = False

    @staticmethod
    def install():
        run(STILLFRAME, "--version")

    def start(self):
        self.start_empty()
        self.command("workload", "split", "--keys", self.options.keys, "--ranges", self.options.ranges)

    def start_empty(self):
        folder = self.directory / "cluster"
        self.cluster = self.running.enter_context(local_cluster(self.options, folder, *["--tls"] * self.tls))
        self.command = self.cluster.cli.on(self.options.command_cores)

    def redis_target(self):
        return {"store": "stillframe_redis", "addr": ",".join(self.addresses(1)), **self.pipelines}

    def throttle_backups(self, rate):
        self.command.set("export.rate", rate)

    def back_up(self):
        self.job_seconds = float(self.command("backup", "create", self.backup)["elapsed_seconds"])

    def delete_backup(self):
        """A collection holds any number of backups, and a restore takes the newest."""

    def restore(self):
        self.close()
        self.start_empty()
        return seconds_of(self.command, "restore", self.backup)


class Etcd(Store):
    client = {"connections": 6, "threads": 3}
    in_flight = 4096
    transfers_in_flight = {"pay": 1024, "charge": 2}
    BIN = TOOLS / "etcd/usr/bin"

    @classmethod
    def install(cls):
        """Unpacks the packages, since installing them would start a server."""
        if not (cls.BIN / "etcd").exists():
            note("Fetching etcd from Debian")
            folder = TOOLS / "etcd"
            folder.mkdir(parents=True, exist_ok=True)
            if os.geteuid() == 0:
                run("apt-get", "update", "-qq")
            run("apt-get", "download", "etcd-client", "etcd-server", cwd=folder)
            for package in sorted(folder.glob("*.deb")):
                run("dpkg-deb", "--extract", package, folder)

    def identity(self, member):
        peers = ["http://" + address for address in self.addresses(1)]
        return [
            f"--name=m{member}",
            f"--data-dir={self.data(member)}",
            f"--initial-advertise-peer-urls={peers[member]}",
            "--initial-cluster=" + ",".join(f"m{each}={peers[each]}" for each in MEMBERS),
        ]

    def start(self):
        for member in MEMBERS:
            flags = [
                *self.identity(member),
                f"--listen-peer-urls=http://{self.addresses(1)[member]}",
                f"--listen-client-urls=http://{self.addresses()[member]}",
                f"--advertise-client-urls=http://{self.addresses()[member]}",
                f"--quota-backend-bytes={8 << 30}",
                *"--experimental-backend-bbolt-freelist-type=map --logger=zap --log-level=error".split(),
            ]
            # It is fastest if it collects garbage only when its heap is as large as the JVMs'.
            self.launch(member, self.BIN / "etcd", *flags, GOGC="off", GOMEMLIMIT="4GiB")
        wait_briefly("etcd serves", self.is_healthy)
        status = json.loads(run(*self.control(*self.addresses()), "endpoint", "status", "--write-out=json"))
        self.follower = next(
            each["Endpoint"] for each in status if each["Status"]["leader"] != each["Status"]["header"]["member_id"]
        )

    def control(self, *addresses):
        return pinned(self.options.client_cores, self.BIN / "etcdctl", "--endpoints=" + ",".join(addresses))

    def is_healthy(self):
        check = [*self.control(*self.addresses()), "--command-timeout=300ms", "endpoint", "health"]
        return subprocess.run(check, capture_output=True, timeout=STEP_SECONDS_MAX).returncode == 0

    def after_loading(self):
        """A freshly loaded etcd is several times slower than one that has restarted."""
        self.close()
        self.start()

    def back_up(self):
        run(*self.control(self.follower), "snapshot", "save", self.backup)

    def delete_backup(self):
        self.backup.unlink(missing_ok=True)

    def restore(self):
        def unpack(member):
            command = pinned(self.cores[member], self.BIN / "etcdctl", "snapshot", "restore", self.backup)
            run(*command, *self.identity(member))

        self.wipe()
        with ThreadPoolExecutor() as threads:
            return seconds_of(lambda: list(threads.map(unpack, MEMBERS))) + seconds_of(self.start)


class Ignite(Store):
    in_flight = 4096
    transfers_in_flight = {"pay": 256, "charge": 8}

    @staticmethod
    def install():
        """It is a dependency of the load generator."""

    def start(self):
        flags = ["-XX:+UseG1GC", "-XX:+AlwaysPreTouch", f"-Xms{self.options.heap}", f"-Xmx{self.options.heap}"]
        servers = []
        for member in MEMBERS:
            arguments = [",".join(self.addresses()), member, self.data(member)]
            servers.append(Program("IgniteServer", arguments, flags, self.cores[member], self.directory))
            self.running.callback(servers[-1].close)
        for server in servers:
            server.answer()
        self.first = servers[0]
        self.first.ask("activate")

    def open_bank(self) -> None:
        self.first.ask("open-bank")

    def back_up(self):
        self.first.ask("snapshot")

    def delete_backup(self):
        for member in MEMBERS:
            shutil.rmtree(self.data(member) / "snapshots/backup", ignore_errors=True)

    def restore(self):
        self.first.ask("destroy")
        wait_briefly("Ignite is empty", lambda: not any(self.directory.glob("data*/db/member*/cache-accounts/*")))
        return seconds_of(self.first.ask, "restore")


class Valkey(Store):
    """A primary and two replicas."""

    client = {"connections": 16}
    in_flight = 16384
    PREFIX = TOOLS / "valkey-server"

    @classmethod
    def install(cls):
        if not (cls.PREFIX / "bin/valkey-server").exists():
            note("Fetching Valkey from conda-forge")
            run(*"micromamba create --yes --channel conda-forge valkey-server=9.1 --prefix".split(), cls.PREFIX)

    def start(self):
        for member in MEMBERS:
            self.data(member).mkdir(exist_ok=True)
            flags = ["--bind", "127.0.0.1", "--port", self.port(member), "--dir", self.data(member), "--save", ""]
            flags += "--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --hz 500".split()
            flags += ["--repl-diskless-sync-max-replicas", 2, "--client-output-buffer-limit", "replica 0 0 0"]
            flags += ["--replicaof", "127.0.0.1", self.port(0)] if member > 0 else []
            self.launch(member, self.PREFIX / "bin/valkey-server", *flags)
        ready = ("master_link_status:up", "aof_enabled:1", "aof_rewrite_in_progress:0", "aof_rewrite_scheduled:0")
        wait_briefly("Valkey's replicas follow", lambda: self.shows(1, *ready) and self.shows(2, *ready))

    def command(self, member, *words):
        client = pinned(self.options.client_cores, self.PREFIX / "bin/valkey-cli", "-h", "127.0.0.1")
        command = [*client, "-p", str(self.port(member)), *words]
        return subprocess.run(command, capture_output=True, text=True, timeout=STEP_SECONDS_MAX).stdout

    def shows(self, member, *facts):
        return set(facts) <= set(self.command(member, "INFO").split())

    def back_up(self):
        self.command(2, "BGSAVE")
        wait_briefly("Valkey's backup ends", lambda: self.shows(2, "rdb_bgsave_in_progress:0"))
        (self.data(2) / "dump.rdb").rename(self.backup)

    def delete_backup(self):
        self.backup.unlink(missing_ok=True)

    def restore(self):
        """With its log on, Valkey ignores dump.rdb, but takes the same bytes as the start of a log."""
        self.wipe()
        self.data(0).mkdir()
        return seconds_of(shutil.copy, self.backup, self.data(0) / "appendonly.aof") + seconds_of(self.start)


class Postgres(Store):
    """A primary, which waits until either of its two standbys has synced a commit."""

    transfers_in_flight = {"pay": 64, "charge": 8}
    only_transfers = True
    BIN = TOOLS / "postgresql/bin"

    @classmethod
    def install(cls) -> None:
        if not (cls.BIN / "postgres").exists():
            note("Fetching PostgreSQL from conda-forge")
            run(*"micromamba create --yes --channel conda-forge postgresql=18 --prefix".split(), cls.BIN.parent)

    def start(self) -> None:
        if os.geteuid() == 0:
            self.directory.parent.chmod(0o711)
            shutil.chown(self.directory, "nobody")
        run(*self.program("initdb"), "--username=bench", "--auth=trust", "--no-locale", self.data(0), cwd="/")
        settings = ["listen_addresses=127.0.0.1", "unix_socket_directories=", "shared_buffers=3GB", "max_wal_size=8GB",
                    "max_connections=600", "synchronous_standby_names=ANY 1 (*)"]
        for member in MEMBERS:
            if member > 0:
                run(*self.program("pg_basebackup"), *self.login(0), "--checkpoint=fast", "--write-recovery-conf",
                    "--pgdata", self.data(member), cwd="/")
            self.launch(member, *self.program("postgres"), "-D", self.data(member), "-p", self.port(member),
                        *("--" + setting for setting in settings))
            ready = [self.BIN / "pg_isready", "--quiet", "--dbname=postgres", *self.login(member)]
            wait_briefly("PostgreSQL serves", lambda: subprocess.run(ready).returncode == 0)
            self.running.callback(run, *self.program("pg_ctl"), "stop", "--mode=immediate", "-D", self.data(member),
                                  cwd="/")

    def open_bank(self) -> None:
        run(self.BIN / "psql", *self.login(0), "--set=ON_ERROR_STOP=1", "-f", ROOT / "bench/peers/bank.sql", "postgres")

    def program(self, name: str) -> list[str]:
        """Its servers run as an ordinary user, as its manual asks."""
        as_nobody = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"] if os.geteuid() == 0 else []
        return [*as_nobody, str(self.BIN / name)]

    def login(self, member: int) -> list[str]:
        return ["--host=127.0.0.1", f"--port={self.port(member)}", "--username=bench"]


STORES = {"stillframe": Stillframe, "etcd": Etcd, "ignite": Ignite, "valkey": Valkey, "postgres": Postgres}
