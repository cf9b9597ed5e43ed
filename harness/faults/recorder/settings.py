"""Changes settings, and records when each value was in force."""

import contextlib
import math
import re
import time

from harness.faults.recorder.jobs import PATIENCE_SECONDS
from harness.waits import persist

UNITS = {"": 1, "B": 1, "KiB": 2**10, "MiB": 2**20, "GiB": 2**30, "s": 1, "m": 60, "h": 3600}


class Settings:
    def __init__(self, cli, record):
        self._cli = cli
        self._record = record

    def get(self, name):
        return next(item["value"] for item in self._cli("config", "list")["settings"] if item["name"] == name)

    def set(self, name, text):
        start = time.monotonic()
        persist(lambda: self._cli("config", "set", name, text), PATIENCE_SECONDS)
        self._record.add("setting", name=name, value=_number(text), start=start, end=time.monotonic())

    @contextlib.contextmanager
    def changed(self, name, text):
        usual = self.get(name)
        self.set(name, text)
        try:
            yield
        finally:
            self.set(name, usual)


def _number(text):
    if text == "unlimited":
        return math.inf
    digits, unit = re.fullmatch(r"(\d+)(\w*)", text).groups()
    return int(digits) * UNITS[unit]
