"""A connection that speaks RESP2."""

import contextlib
import socket
import ssl
from collections.abc import Iterable, Sequence
from pathlib import Path

from harness.waits import Failed

CONNECT_SECONDS = 2
# Longer than a node goes on retrying, so that its own verdict is heard.
REPLY_SECONDS = 45


class Error(str):
    """An error reply."""


def redis_address(address: str) -> str:
    """A node serves the Redis protocol on the port after its own."""
    host, port = address.rsplit(":", 1)
    return f"{host}:{int(port) + 1}"


def encode(commands: Iterable[Sequence[str]]) -> bytes:
    text = "".join(f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words) for words in commands)
    return text.encode("latin-1")


def ask(address, tls, commands):
    """Returns the replies to some commands, on a connection of their own. Any error is a failure."""
    try:
        with contextlib.closing(Connection(address, tls)) as connection:
            connection.send(commands)
            replies = [connection.receive() for _ in commands]
    except OSError as failure:
        raise Failed(f"{address}: {failure}") from None
    for command, reply in zip(commands, replies):
        if isinstance(reply, Error):
            raise Failed(f"{address}: {command}: {reply}")
    return replies


def tls_context(certs, role="write"):
    if certs is None:
        return None
    context = ssl.create_default_context(cafile=Path(certs, "ca.crt"))
    context.load_cert_chain(Path(certs, role + ".crt"), Path(certs, role + ".key"))
    return context


class Connection:
    def __init__(self, address, tls=None):
        host, port = address.rsplit(":", 1)
        self._socket = socket.create_connection((host, int(port)), CONNECT_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self._socket = tls.wrap_socket(self._socket, server_hostname=host)
        self._socket.settimeout(REPLY_SECONDS)
        self._input = self._socket.makefile("rb")

    def send(self, commands):
        self.send_encoded(encode(commands))

    def send_encoded(self, request: bytes) -> None:
        self._socket.sendall(request)

    def receive(self):
        line = self._input.readline().decode("latin-1")
        if not line.endswith("\r\n"):
            raise ConnectionError("the connection was closed")
        kind, rest = line[0], line[1:-2]
        if kind == "+":
            return rest
        if kind == "-":
            return Error(rest)
        number = int(rest)
        if kind == ":":
            return number
        if number < 0:
            return None
        if kind == "*":
            return [self.receive() for _ in range(number)]
        bulk = self._input.read(number + 2)
        if len(bulk) < number + 2:
            raise ConnectionError("the connection was closed in the middle of a reply")
        return bulk[:-2].decode("latin-1")

    def close(self):
        self._input.close()
        self._socket.close()
