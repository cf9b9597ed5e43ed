"""A node's own wall clock, by libfaketime. Its monotonic clock stays true."""

from pathlib import Path


class Clock:
    def __init__(self, file):
        self._file = file
        self.set_offset(hours=0)

    def environment(self):
        libraries = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        if not libraries:
            raise SystemExit("Clock jumps need the package libfaketime.")
        return {"LD_PRELOAD": str(libraries[0]), "FAKETIME_TIMESTAMP_FILE": str(self._file), "NO_FAKE_STAT": "1",
                "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0"}

    def set_offset(self, hours):
        draft = self._file.with_suffix(".draft")
        draft.write_text(f"{hours:+}h\n")
        draft.replace(self._file)
