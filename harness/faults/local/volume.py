"""A node's own ext4 file system, in an image file. It can fill up, lose power, and go back to a snapshot."""

import contextlib
import fcntl
import os
import struct
import subprocess

from harness.network import COMMAND_SECONDS

SIZE = "8G"
_LOOP_DEVICE_MAJOR = 7
_EXT4_IOC_SHUTDOWN = 0x8004587D
_WITHOUT_FLUSHING = struct.pack("I", 2)


class Volume:
    def __init__(self, folder):
        self._folder = folder
        self._image = folder.with_suffix(".img")
        self._snapshot = folder.with_suffix(".snapshot")
        self._filler = folder / "filler"
        folder.mkdir(parents=True)
        _run("truncate", "--size", SIZE, self._image)
        _run("mkfs.ext4", "-q", "-m", "0", self._image)
        self.mount()

    def mount(self):
        _run("mount", "-o", "loop,discard", self._image, self._folder)

    def unmount(self):
        _run("umount", self._folder)

    def fill(self):
        with open(self._filler, "wb", buffering=0) as filler:
            for step_bytes in (64 << 20, 1 << 20, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step_bytes)

    def free(self):
        self._filler.unlink()

    def cut_power(self):
        """Nothing more reaches the image, so what was not synced is gone once it is mounted again."""
        descriptor = os.open(self._folder, os.O_RDONLY)
        try:
            # On a folder that is not mounted, this would stop the machine's own file system.
            if not os.path.ismount(self._folder) or os.major(os.fstat(descriptor).st_dev) != _LOOP_DEVICE_MAJOR:
                raise RuntimeError(f"{self._folder} is not the test's volume")
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSHING)
        finally:
            os.close(descriptor)

    def take_snapshot(self):
        """The node must be frozen or stopped, so that the image stays still while it is copied."""
        _run("sync", "--file-system", self._folder)
        _run("cp", "--sparse=always", self._image, self._snapshot)

    def roll_back(self):
        """Every inode and every time is as it was."""
        self.unmount()
        self._snapshot.replace(self._image)
        self.mount()


def _run(*command):
    subprocess.run(command, check=True, timeout=COMMAND_SECONDS)
