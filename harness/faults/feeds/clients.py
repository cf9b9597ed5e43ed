"""Each public method is one turn of a client, which records what it was answered."""

import base64
import concurrent.futures
import contextlib
import functools
import itertools
import json
import random
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import resp
from harness.command_line import CommandLine
from harness.faults.record import Writer
from harness.faults.recorder.jobs import PATIENCE_SECONDS, await_job
from harness.faults.recorder.session import Session
from harness.waits import Failed, persist

KEYS = [f"w/{number:03}" for number in range(200)]
WRITTEN, EVERYTHING = ("w/", "w0"), ("i/", "w0")
IMPORT_ROWS = 4000


class Clients:
    def __init__(self, cli: CommandLine, folder: Path, record: Writer) -> None:
        self._cli, self._folder, self._record = cli, folder, record
        self._nodes = [resp.redis_address(address) for address in cli.addresses]
        self._tls = resp.tls_context(cli.certs)
        self._numbers, self._imports = itertools.count(), itertools.count()
        self._importing = "i/000/"
        self._revoked = False
        cli("range", "split", *KEYS[::25])
        cli.set("restore.rate", "128KiB")
        for user in ("kept", "revoked"):
            cli.offline("cert", "create", "--dir", cli.certs, "--user", user)
            cli("user", "set", user, "--read", "w/0")
        self._first = self.now()
        self._positions: dict[str, tuple[str, str]] = {}
        cli("backup", "create", folder / "backups")

    def sessions(self) -> list[Session]:
        return [Session(node, self._tls, self._record) for node in self._nodes * 2]

    def now(self) -> str:
        return persist(lambda: self._ask("SF.NOW"), PATIENCE_SECONDS)

    def write(self, session: Session) -> None:
        """The first step is a put of a unique value, so that it shows whether and when the write happened."""
        if session.connect():
            value = str(next(self._numbers))
            first, *others = random.sample(KEYS, random.randint(1, 4))
            steps = [random.choice([("PUT", key, value), ("PUT", key, value, "PX", "700"), ("DEL", key)])
                     for key in others]
            session.call("SF.TXN", "PUT", first, value, *itertools.chain(*steps), steps=[("PUT", first, value), *steps])

    def follow(self, name: str, span: tuple[str, str]) -> int:
        position = self._positions.get(name, ("FROM", self._first))
        limit = random.choice(["3", "100", "5000"])
        cursor, resolved, versions = self._ask("SF.CHANGES", *span, *position, "LIMIT", limit, "BLOCK", "200")
        self._record.add("page", feed=name, span=span, resolved=int(resolved), versions=versions)
        self._positions[name] = ("CURSOR", cursor)
        return int(resolved)

    def scan_both_ways(self) -> None:
        span = sorted(random.sample([*KEYS, *WRITTEN], 2))
        reverse = random.random() < 0.5
        at, first = self._scan(*span, reverse, None, random.choice([7, 1000]))
        _, second = self._scan(*span, not reverse, at, random.choice([7, 1000]))
        self._record.add("scans", span=span, at=int(at), forward=second if reverse else first,
                         reverse=first if reverse else second)

    def import_file(self) -> None:
        number = next(self._imports)
        how, prefix = ["plain", "resumed", "cancelled"][number % 3], f"i/{number:03}/"
        rows = {f"{prefix}{row:05}": random.randbytes(100).hex() for row in range(IMPORT_ROWS)}
        file = self._folder / "import.csv"
        file.write_text("key,value\n" + "".join(f"{key},{rows[key]}\n" for key in random.sample(list(rows), len(rows))))
        with contextlib.suppress(Failed):
            self._cli("range", "split", *list(rows)[1300::1500])
        self._importing, earlier = prefix, self._import_jobs()
        start = time.monotonic()  # An outage that the listing has waited out excuses nothing.
        command = [self._cli.program, "import", file, *self._cli.cluster_options()]
        note_end = functools.partial(self._record.add, "import", prefix=prefix, how=how, rows=rows, start=start)
        with (concurrent.futures.ThreadPoolExecutor(1) as waiter,
              subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process):
            # Nor does one that begins after the command has failed, while a listing is under way.
            ending = waiter.submit(lambda: (process.stderr.read(), time.monotonic()))
            while not (new := self._import_jobs() - earlier):
                if process.poll():
                    error, end = ending.result()
                    if "no node serves" not in error:
                        raise Failed(f"the import of {prefix} started no job: {error}")
                    return note_end(state="refused", end=end)
            [job] = new
            if how != "plain":
                time.sleep(random.uniform(0, 3))
                process.kill()
        if how == "cancelled":
            persist(lambda: self._is_running(job) and self._cli("job", "cancel", job), PATIENCE_SECONDS)
        elif how == "resumed" and self._is_running(job):
            self._record.add("note", what="import run again")
            with contextlib.suppress(Failed):  # The job may have had all its rows, and ended meanwhile.
                self._cli("import", file, timeout=PATIENCE_SECONDS)
        done = await_job(self._cli, job, good_ends=("complete", how))
        note_end(state=done["state"], end=time.monotonic())

    def watch_import(self) -> None:
        span = (self._importing, self._importing + "~")
        at, rows = self._scan(*span, random.random() < 0.5, None, IMPORT_ROWS)
        self._record.add("glimpse", prefix=span[0], at=int(at), count=len(rows))

    def back_up_and_merge(self) -> None:
        uri = self._folder / "backups"
        job = persist(lambda: self._cli("backup", "create", uri, "--incremental", "--detach"), PATIENCE_SECONDS)
        done = await_job(self._cli, job["job"])
        at = int(done["as_of"])
        self._record.add("incremental", after=int(done["from"]), at=at, versions=self._dump(done["id"]))
        merged = self._cli.offline("backup", "merge", uri, "--as-of", at)
        self._record.add("merged", at=at, versions=self._dump(merged["id"]))

    def probe_rights(self) -> None:
        user, key, revoked = random.choice(["kept", "revoked"]), random.choice(KEYS), self._revoked
        command = random.choice([("MGET", KEYS[0], key), ("SF.SCAN", KEYS[0], key + "~", "REVERSE"), ("SET", key, "x"),
                                 ("SF.CHANGES", KEYS[0], key + "~", "FROM", self._first, "LIMIT", "1")])
        error = None
        try:
            resp.ask(random.choice(self._nodes), resp.tls_context(self._cli.certs, f"user.{user}"), [command])
        except Failed as failure:
            error = str(failure)
        self._record.add("right", user=user, revoked=revoked and user == "revoked", command=command, error=error,
                         within=key.startswith("w/0") and command[0] != "SET")

    def revoke(self) -> None:
        self._cli("user", "revoke", "revoked")
        self._revoked = True

    def reshape(self) -> None:
        action = random.choice(["split", "merge", "move-lease"])
        target = ["--to", random.choice(self._cli.live_nodes())["id"]] if action == "move-lease" else []
        self._cli("range", action, random.choice(KEYS[25::25]), *target)
        self._record.add("note", what=action)

    def _ask(self, *command: str) -> Any:
        return resp.ask(random.choice(self._nodes), self._tls, [command])[0]

    def _scan(self, start: str, end: str, reverse: bool, at: str | None, limit: int) -> tuple[str, list]:
        rows = []
        while True:
            at, resume, page = self._ask("SF.SCAN", start, end, *(["ASOF", at] if at else []), "LIMIT", str(limit),
                                         *["REVERSE"] * reverse)
            rows += page
            if resume is None:
                return at, rows
            start, end = (start, resume) if reverse else (resume, end)

    def _import_jobs(self) -> set[int]:
        jobs = persist(lambda: self._cli("job", "list"), PATIENCE_SECONDS)["jobs"]
        return {job["job"] for job in jobs if job["kind"] == "import"}

    def _is_running(self, job: int) -> bool:
        return persist(lambda: self._cli("job", "show", job), PATIENCE_SECONDS)["state"] == "running"

    def _dump(self, backup: str) -> list[tuple]:
        lines = map(json.loads, self._cli.lines("backup", "dump", self._folder / "backups", "--id", backup))
        return [(_text(line["key"]), _text(line["value"]), line["ts"], line.get("expires")) for line in lines]


def _text(encoded: str | None) -> str | None:
    return None if encoded is None else base64.b64decode(encoded).decode()
