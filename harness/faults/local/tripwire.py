"""A relay that times a fault by the bytes that pass it."""

import contextlib
import select
import socket
import threading
from collections.abc import Callable, Iterator


@contextlib.contextmanager
def tripwire(address: str, word: bytes, on_word: Callable[[], None]) -> Iterator[str]:
    """Gives an address that leads to the other. It calls back just before it passes the word on."""
    host, port = address.rsplit(":", 1)

    def relay(near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection((host, int(port))) as far:
            while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if source is near and word in data:
                    on_word()
                (far if source is near else near).sendall(data)

    def accept(server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=relay, args=[server.accept()[0]], daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=accept, args=[server], daemon=True).start()
        yield f"127.0.0.1:{server.getsockname()[1]}"
        server.shutdown(socket.SHUT_RDWR)
