import json
import os
import shutil
import socket
import subprocess
import sys
import time
import unittest

from harness import network
from harness.command_line import ROOT

ECHO = """
import socket
s = socket.socket(type=socket.SOCK_DGRAM)
s.bind(("", 7))
print(flush=True)
while True:
    s.sendto(*s.recvfrom(9000))
"""


def echoes(host: network.Host, count: int, size: int = 10) -> list[float]:
    """Sends datagrams at once, and returns the seconds after which each echo came."""
    seconds = []
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.settimeout(0.5)
        start = time.monotonic()
        for _ in range(count):
            sender.sendto(bytes(size), (host.ip, 7))
        try:
            while len(seconds) < count:
                sender.recv(size)
                seconds.append(time.monotonic() - start)
        except TimeoutError:
            pass
    return seconds


def explore() -> None:
    network.isolate()
    with network.Network(1) as net:
        here, there = [net.here], net.hosts
        subprocess.Popen([*there[0].launcher, sys.executable, "-c", ECHO], stdout=subprocess.PIPE).stdout.readline()
        found = {"sound": len(echoes(*there, 100)), "counted": net.link(*here, *there).bytes}
        net.set_round_trip(here, there, 70)
        found["far_seconds"] = min(echoes(*there, 3))
        net.set_loss(here, there, 0.5, both_ways=False)
        found["lossy"] = len(echoes(*there, 100))
        net.set_loss(here, there, 0)
        net.set_packet_limit(here, there, 1400)
        found["small_and_large"] = [len(echoes(*there, 1, size)) for size in (1372, 1373)]
    print(json.dumps(found))


@unittest.skipUnless(os.geteuid() == 0 and os.path.exists("/dev/net/tun") and shutil.which("cc") and shutil.which("ip"),
                     "needs root, tun devices, cc and ip")
class NetworkTest(unittest.TestCase):
    def test_the_router_delays_drops_and_counts(self) -> None:
        found = json.loads(subprocess.check_output([sys.executable, "-m", "harness.tests.test_network"], cwd=ROOT))
        self.assertEqual((found["sound"], found["counted"]), (100, 100 * 38))
        self.assertGreaterEqual(found["far_seconds"], 0.07)
        self.assertIn(found["lossy"], range(20, 80))
        self.assertEqual(found["small_and_large"], [1, 0])


if __name__ == "__main__":
    explore()
