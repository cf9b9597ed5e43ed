"""Stands in for a kubelet: runs a manifest's pod in Linux namespaces, on this machine's files in place of an image's.

Call it as root, in network and mount namespaces of your own.
"""

import itertools
import json
import os
import re
import shlex
import shutil
import signal
import ssl
import string
import subprocess
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

NAMESPACE = "payments"
SUBNET = "10.74.0"


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Image:
    """What a Containerfile adds to its base."""

    def __init__(self, containerfile: Path, context: Path, root: Path) -> None:
        self.root = root
        self.environment = {name: os.environ[name] for name in ("PATH", "JAVA_HOME", "STILLFRAME_HEAP")
                            if name in os.environ}
        for folder in ("usr", "proc", "sys", "dev", "tmp", "etc"):
            (root / folder).mkdir(parents=True)
        for link in ("bin", "sbin", "lib", "lib64"):
            (root / link).symlink_to(f"usr/{link}")
        for needed in [*Path("/etc").glob("java*"), Path("/etc/alternatives")]:
            shutil.copytree(needed, self.path(str(needed)), symlinks=True)
        (root / "etc/hosts").touch()
        (root / "etc/host.conf").write_text("multi on\n")
        (root / "etc/nsswitch.conf").write_text("hosts: files\n")
        for line in containerfile.read_text().splitlines():
            self._follow(context, *line.split(" ", 1))

    def path(self, inside: str) -> Path:
        return self.root / inside.lstrip("/")

    def _follow(self, context: Path, instruction: str, argument: str) -> None:
        match instruction:
            case "COPY":
                source, target = argument.split()
                shutil.copytree(context / source, self.path(target))
            case "RUN":
                inside = f"mount -o bind,ro /usr {self.root}/usr; chroot {self.root} {argument}"
                subprocess.run(["unshare", "--mount", "sh", "-ec", inside], check=True)
            case "ENV":
                name, value = argument.split("=", 1)
                self.environment[name] = string.Template(value).substitute(self.environment)
            case "USER":
                self.user, self.group = argument.split(":")
            case "WORKDIR":
                self.workdir = argument
            case "ENTRYPOINT":
                self.entrypoint: list[str] = json.loads(argument)
            case _:
                assert instruction in ("#", "FROM", "EXPOSE"), instruction


class Network:
    """A bridge that never hands an address out twice, and the records of one headless service."""

    def __init__(self, hosts: Path, service: str) -> None:
        self.hosts = hosts
        self._service = service
        self._numbers = itertools.count(2)
        self._addresses: dict[str, str] = {}
        shell(f"ip link add pods type bridge; ip addr add {SUBNET}.1/24 dev pods; ip link set pods up;"
              "mkdir -p /run/netns; mount -t tmpfs netns /run/netns")

    def attach(self) -> tuple[str, str]:
        """A new network namespace and its address."""
        number = next(self._numbers)
        name, address = f"pod{number}", f"{SUBNET}.{number}"
        shell(f"ip netns add {name}; ip link add {name} type veth peer eth0 netns {name};"
              f"ip link set {name} master pods up; ip -n {name} addr add {address}/24 dev eth0;"
              f"ip -n {name} link set eth0 up; ip -n {name} link set lo up")
        return name, address

    def publish(self, pod: str, address: str) -> None:
        self._addresses[pod] = address
        records = "".join(f"{at} {name}.{self._service}.{NAMESPACE}.svc\n{at} {self._service}\n"
                          for name, at in self._addresses.items())
        self.hosts.write_text("127.0.0.1 localhost\n" + records)


class Pod:
    """One life of a pod, with a new address, `/dev/shm` and `emptyDir`. Claims and secrets are folders in `volumes`."""

    def __init__(self, name: str, zone: str, spec: dict[str, Any], image: Image, network: Network,
                 volumes: Path) -> None:
        self.name = name
        self._spec = spec
        (self._container,) = spec["containers"]
        self._image = image
        self._namespace, self.address = network.attach()
        fields = {"metadata.name": name, "metadata.namespace": NAMESPACE,
                  "metadata.labels['topology.kubernetes.io/zone']": zone}
        self._environment = image.environment | {
            each["name"]: each["value"] if "value" in each else fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            for each in self._container["env"]}
        root = image.root
        self._mounts = [f"-o bind,ro {root} {root}", f"-o bind,ro /usr {root}/usr", f"-t proc proc {root}/proc",
                        f"-o bind,ro /sys {root}/sys", f"--bind /dev {root}/dev", f"-t tmpfs shm {root}/dev/shm",
                        f"--bind {network.hosts} {root}/etc/hosts"]
        for mount in self._container["volumeMounts"]:
            target = image.path(mount["mountPath"])
            target.mkdir(parents=True, exist_ok=True)
            self._mounts.append(f"--bind {self._volume(volumes, mount['name'])} {target}")

    def start(self, log: Path) -> None:
        words = [re.sub(r"\$\((\w+)\)", lambda name: self._environment[name[1]], word)
                 for word in self._container["args"]]
        with open(log, "a") as output:
            self._process = subprocess.Popen(self._inside(self._image.entrypoint + words), env=self._environment,
                                             stdout=output, stderr=output)

    def execute(self, *words: str) -> str:
        return subprocess.run(self._inside(list(words)), env=self._environment, check=True, text=True,
                              stdout=subprocess.PIPE).stdout

    def passes(self, probe_name: str) -> bool:
        assert self._process.poll() is None, f"{self.name} has ended"
        probe = self._container[probe_name]
        url = "{scheme}://{address}:{port}{path}".format(address=self.address, **probe["httpGet"])
        # A kubelet neither shows a certificate nor checks one.
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        try:
            opener.open(url, timeout=probe["timeoutSeconds"]).close()
            return True
        except OSError:
            return False

    def stop(self) -> int:
        """Sends SIGTERM to the container's first process, and returns its exit status."""
        pid = self._process.pid
        os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGTERM)
        return self._process.wait(self._spec["terminationGracePeriodSeconds"])

    def _volume(self, volumes: Path, name: str) -> Path:
        volume = next((each for each in self._spec["volumes"] if each["name"] == name), {})
        if "secret" in volume:
            folder = volumes / volume["secret"]["secretName"]
            shell(f"chmod {volume['secret']['defaultMode']:o} {folder}/*")
        else:
            folder = Path(tempfile.mkdtemp(dir=volumes)) if "emptyDir" in volume else volumes / f"{name}-{self.name}"
            shell(f"mkdir -p {folder}/lost+found; chmod 2775 {folder}")
        shell(f"chgrp -R {self._spec['securityContext']['fsGroup']} {folder}")
        return folder

    def _inside(self, words: list[str]) -> list[str]:
        image = self._image
        script = "".join(f"mount {mount};" for mount in self._mounts) + (
            f"exec chroot {image.root} setpriv --reuid {image.user} --regid {image.group} --clear-groups"
            f" --no-new-privs env -C {image.workdir} {shlex.join(words)}")
        return ["ip", "netns", "exec", self._namespace, "unshare", "--mount", "--pid", "--fork", "sh", "-ec", script]
