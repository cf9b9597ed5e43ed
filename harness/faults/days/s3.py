"""A real S3 server on loopback, and a proxy before it that can be cut or slowed down."""

import contextlib
import json
import math
import os
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from harness.command_line import STOP_SECONDS
from harness.waits import Failed, persist

ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
BUCKET, PREFIX, COPY_PREFIX = "backups", "days", "copy"


def use_test_credentials():
    os.environ.update(AWS_ACCESS_KEY_ID=ACCESS_KEY, AWS_SECRET_ACCESS_KEY=SECRET_KEY, AWS_REGION="us-east-1",
                      AWS_EC2_METADATA_DISABLED="true")


def collection_at(port, host="127.0.0.1", prefix=PREFIX):
    return f"s3://{BUCKET}/{prefix}?endpoint=http://{host}:{port}"


class SeaweedFs:
    SERVICES = ("master", "volume", "filer", "s3")

    def __init__(self, weed, folder, base_port):
        folder.mkdir()
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self._ports = {service: base_port + 2 * i for i, service in enumerate(self.SERVICES)}
        self.port = self._ports["s3"]
        self._bucket = f"http://127.0.0.1:{self._ports['filer']}/buckets/{BUCKET}"
        command = [weed, *"""-logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false
            -filer -s3 -s3.port.iceberg=0 -s3.config=s3.json -filer.localSocket=filer.sock -s3.localSocket=s3.sock
            -master.volumeSizeLimitMB=256 -volume.max=32 -volume.preStopSeconds=0""".split()]
        for service, port in self._ports.items():
            command += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
        with open(folder / "weed.log", "w") as log:
            self._process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)

    def await_bucket(self):
        persist(lambda: _fetch(f"{self._bucket}/ready", data=b"y" * 4096, method="PUT"), 120)
        persist(lambda: _fetch(f"http://127.0.0.1:{self.port}/status"), 120)

    def sizes(self, folder=""):
        """Returns {name: bytes} for every object in the collection, whether or not a backup needs it."""
        listing = json.loads(_fetch(f"{self._bucket}/{PREFIX}/{folder}?limit=100000"))
        sizes = {}
        for entry in listing["Entries"] or []:
            name = folder + Path(entry["FullPath"]).name
            is_folder = entry["Mode"] >> 31
            sizes |= self.sizes(name + "/") if is_folder else {name: entry["FileSize"]}
        return sizes

    def close(self):
        self._process.kill()
        self._process.wait(STOP_SECONDS)
        for service, port in self._ports.items():
            Path(f"/tmp/seaweedfs-{service}-grpc-{port + 1}.sock").unlink(missing_ok=True)


def _fetch(url, **details):
    try:
        request = urllib.request.Request(url, headers={"Accept": "application/json"}, **details)
        with urllib.request.urlopen(request, timeout=10) as answer:
            return answer.read()
    except OSError as failure:
        raise Failed(f"{url}: {failure}") from None


class Proxy:
    def __init__(self, port, target_port, host="127.0.0.1"):
        self.port = port
        self._target = ("127.0.0.1", target_port)
        self._listener = socket.create_server((host, port))
        self._flowing = threading.Event()
        self._flowing.set()
        self._dropping = False
        self._bytes_per_second = math.inf
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self, seconds):
        """For half the time nothing moves. Then every connection is dropped, in the middle of whatever it carries."""
        self._flowing.clear()
        time.sleep(seconds / 2)
        self._dropping = True
        self._flowing.set()
        time.sleep(seconds / 2)
        self._dropping = False

    def slow_down(self, bytes_per_second, seconds):
        """The rate is for each connection, each way."""
        self._bytes_per_second = bytes_per_second
        time.sleep(seconds)
        self._bytes_per_second = math.inf

    def close(self):
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, _ = self._listener.accept()
                far = socket.create_connection(self._target)
                for pair in ((near, far), (far, near)):
                    threading.Thread(target=self._pump, args=pair, daemon=True).start()

    def _pump(self, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and self._flowing.wait() and not self._dropping:
                sink.sendall(data)
                time.sleep(len(data) / self._bytes_per_second)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
