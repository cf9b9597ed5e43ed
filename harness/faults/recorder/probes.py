"""Asks for things that some or all callers must be refused, and records the answers."""

import contextlib
import http.client
import itertools
import random
import shutil
import socket
import ssl
import time
from pathlib import Path

from harness import resp
from harness.command_line import CommandLine
from harness.faults.recorder import keyspace
from harness.faults.recorder.monitor import connect_http
from harness.resp import redis_address
from harness.waits import Failed

ROLES = ("read", "write", "admin")
# Among the keys that backups are checked for, so a refused write that took effect would be a version from nowhere.
UNTOUCHED = keyspace.NEVER_WRITTEN[0]
WRITABLE = "probe"
YEAR_NANOS = 365 * 86_400 * 10**9


class Probes:
    def __init__(self, cli, folder, backup_uri, first_as_of, record):
        self._cli = cli
        self._record = record
        self._certs = _callers_certificates(cli, folder) if cli.certs else {}
        bad = [
            ("too large", self._redis, "SET", UNTOUCHED + "k" * 8192, "0"),
            ("in the future", self._redis, "SF.GET", UNTOUCHED, "ASOF", str(first_as_of + YEAR_NANOS)),
            ("too old", self._command, "backup", "create", backup_uri, "--as-of", first_as_of - YEAR_NANOS),
        ]
        probes = [("admin", *probe) for probe in bad]
        probes += [(caller, *probe) for caller in self._certs for probe in self._by_role(caller)]
        self._probes = itertools.cycle(random.sample(probes, len(probes)))

    def probe(self):
        caller, what, ask, *words = next(self._probes)
        start = time.monotonic()
        error = ask(caller, *words)
        self._record.add("probe", caller=caller, what=what, request=f"{ask.__name__[1:]} {words}"[:100], error=error,
                         start=start, end=time.monotonic())

    def _by_role(self, caller):
        key = WRITABLE if caller in ("write", "admin") else UNTOUCHED
        yield "read", self._redis, "GET", key
        yield "write", self._redis, "SET", key, "0"
        yield "read", self._http, "/metrics"
        if caller in ROLES:
            yield "read", self._command, "scan", "--limit", 1
            yield "write", self._command, "put", key, "0"
            yield "admin", self._command, "job", "list"
            yield "admin", self._command, "config", "set", "placement.balance", "on"
        else:
            yield "write", self._command, "put", key, "0"

    def _redis(self, caller, *command):
        try:
            with contextlib.closing(resp.Connection(redis_address(self._any_node()), self._tls(caller))) as connection:
                connection.send([command])
                reply = connection.receive()
        except OSError as failure:
            return f"DISCONNECTED {failure}"
        return reply if isinstance(reply, resp.Error) else None

    def _http(self, caller, path):
        try:
            with contextlib.closing(connect_http(self._any_node(), self._tls(caller))) as connection:
                connection.request("GET", path)
                status = connection.getresponse().status
        except (OSError, http.client.HTTPException) as failure:
            return f"DISCONNECTED {failure}"
        return None if status == 200 else f"HTTP {status}"

    def _command(self, caller, *words):
        try:
            CommandLine(self._cli.program, self._cli.addresses, self._certs.get(caller))(*words)
        except Failed as failure:
            return str(failure).rpartition(" --json: ")[2]

    def _tls(self, caller):
        if caller == "nobody":
            return ssl.create_default_context(cafile=Path(self._cli.certs, "ca.crt"))
        return resp.tls_context(self._certs.get(caller), caller if caller in ROLES else "admin")

    def _any_node(self):
        """A destroyed node may never come back."""
        for address in random.sample(self._cli.addresses, len(self._cli.addresses)):
            with contextlib.suppress(OSError), socket.create_connection(address.rsplit(":", 1), timeout=1):
                return address
        raise ConnectionError("no node listens")


def _callers_certificates(cli, folder):
    """A folder for each role, and one for the admin of another cluster, who trusts this one."""
    folders = {caller: folder / f"certs-{caller}" for caller in (*ROLES, "stranger")}
    cli.offline("cert", "create", "--dir", folders["stranger"])
    for role in ROLES:
        folders[role].mkdir()
        for suffix in (".crt", ".key"):
            shutil.copy(Path(cli.certs, role + suffix), folders[role])
    for own in folders.values():
        shutil.copy(Path(cli.certs, "ca.crt"), own)
    return {**folders, "nobody": None}
