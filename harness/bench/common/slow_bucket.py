"""A read-only stand-in for S3 on loopback. It serves a folder after a delay, and can pretend to store holds."""

import contextlib
import http.server
import multiprocessing
import os
import re
import signal
import threading
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from xml.sax.saxutils import escape

ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "none", "AWS_SECRET_ACCESS_KEY": "none", "AWS_EC2_METADATA_DISABLED": "true"}
# One Python process answers about 250 requests a second on a busy machine, and then takes five times its delay.
PROCESSES = 8


class SlowBucket(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, folder: Path, delay_seconds: float, takes_holds: bool) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.folder, self.delay_seconds, self.takes_holds = folder.resolve(), delay_seconds, takes_holds
        self.uri = f"s3://backups?endpoint=http://127.0.0.1:{self.server_port}"
        self._reads_and_seconds = multiprocessing.Array("d", 2)

    @property
    def requests(self) -> int:
        return int(self._reads_and_seconds[0])

    @property
    def mean_delay_ms(self) -> int:
        """What reads really waited for the start of their answers, once they were parsed."""
        return round(1000 * self._reads_and_seconds[1] / max(1, self.requests))

    def count_read(self, seconds: float) -> None:
        with self._reads_and_seconds.get_lock():
            self._reads_and_seconds[0] += 1
            self._reads_and_seconds[1] += seconds


@contextlib.contextmanager
def serving(folder: Path, delay_seconds: float, takes_holds: bool = False) -> Iterator[SlowBucket]:
    with SlowBucket(folder, delay_seconds, takes_holds) as bucket:
        lifeline, held = os.pipe()
        children = [_fork_server(bucket, lifeline, held) for _ in range(PROCESSES)]
        os.close(lifeline)
        try:
            yield bucket
        finally:
            os.close(held)
            for child in children:
                os.kill(child, signal.SIGKILL)
                os.waitpid(child, 0)


def _fork_server(bucket: SlowBucket, lifeline: int, held: int) -> int:
    """The child ends with its parent, whose end of the pipe then closes."""
    if child := os.fork():
        return child
    try:
        os.close(held)
        threading.Thread(target=bucket.serve_forever, daemon=True).start()
        os.read(lifeline, 1)
    finally:
        os._exit(0)


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: SlowBucket
    asked_at: float

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def send_response(self, code: int, message: str | None = None) -> None:
        if self.command == "GET":
            self.server.count_read(time.monotonic() - self.asked_at)
        super().send_response(code, message)

    def log_message(self, *_: object) -> None:
        pass

    def do_PUT(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.takes_holds and self.path.startswith("/backups/holds/"):
            time.sleep(self.server.delay_seconds)
            self._answer(200, "")
        else:
            self._refuse(403, "AccessDenied")

    do_POST = do_DELETE = do_PUT

    def do_GET(self) -> None:
        self.asked_at = time.monotonic()
        time.sleep(self.server.delay_seconds)
        url = urllib.parse.urlsplit(self.path)
        query = dict(urllib.parse.parse_qsl(url.query))
        name = query.get("prefix", urllib.parse.unquote(url.path).removeprefix("/backups").lstrip("/"))
        path = Path(os.path.normpath(self.server.folder / name))
        if not path.is_relative_to(self.server.folder):
            self._refuse(403, "AccessDenied")
        elif "list-type" in query:
            self._list(path, name, query.get("start-after", ""))
        elif path.is_file():
            self._send_range(path)
        else:
            self._refuse(404, "NoSuchKey")

    def _list(self, folder: Path, prefix: str, after: str) -> None:
        entries = [
            f"<CommonPrefixes><Prefix>{escape(prefix + path.name)}/</Prefix></CommonPrefixes>" if path.is_dir()
            else f"<Contents><Key>{escape(prefix + path.name)}</Key><Size>{path.stat().st_size}</Size></Contents>"
            for path in sorted(folder.glob("*")) if prefix + path.name > after
        ]
        self._answer(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>")

    def _send_range(self, path: Path) -> None:
        size = path.stat().st_size
        first, last = map(int, re.findall(r"\d+", self.headers.get("Range", f"0-{size}")))
        last = min(last, size - 1)
        if first > last:
            self._refuse(416, "InvalidRange")
            return
        self.send_response(206)
        self.send_header("Content-Range", f"bytes {first}-{last}/{size}")
        self.send_header("Content-Length", str(last - first + 1))
        self.end_headers()
        with open(path, "rb") as file:
            self.connection.sendfile(file, first, last - first + 1)

    def _refuse(self, status: int, code: str) -> None:
        self._answer(status, f"<Error><Code>{code}</Code></Error>")

    def _answer(self, status: int, xml: str) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(xml.encode())))
        self.end_headers()
        self.wfile.write(xml.encode())
