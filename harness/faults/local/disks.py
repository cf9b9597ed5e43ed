"""Things that happen to a node's files."""

import random
import shutil
import time
from pathlib import Path

TABLES = ("data/store/*.sst", "data/store/history/*.seg")
LOGS = "data/log/*.log"


def await_file_change(folder, seconds):
    """Returns as a segment, table or log file appears or goes: that is, during a flush, a merge or a truncation."""
    pattern = random.choice([*TABLES, LOGS])
    before, deadline = set(folder.glob(pattern)), time.monotonic() + seconds
    while time.monotonic() < deadline:
        if set(folder.glob(pattern)) != before:
            return pattern
        time.sleep(0.001)
    return None


def await_truncation(folder, seconds):
    """Returns True as the log drops its oldest file."""
    oldest, deadline = min(folder.glob(LOGS)), time.monotonic() + seconds
    while oldest.exists() and time.monotonic() < deadline:
        time.sleep(0.0002)
    return not oldest.exists()


def forget_position(folder):
    """Removes the note of the log's position that a node keeps in the machine's memory, as a reboot would."""
    for owner in folder.glob("data/owner"):
        status = owner.stat()
        for note in Path("/dev/shm").glob(f"stillframe-{status.st_dev}-{status.st_ino}-*"):
            note.unlink()


def erase(folder):
    forget_position(folder)
    for path in folder.iterdir():
        _remove(path)


def copy_back(saved, folder):
    """As from a file backup: every file is new."""
    erase(folder)
    shutil.copytree(saved, folder, dirs_exist_ok=True)


def roll_back(saved, folder):
    """As from a snapshot of the volume: the files that remain keep their identities."""
    for path in sorted(folder.rglob("*"), reverse=True):
        if not (saved / path.relative_to(folder)).exists():
            _remove(path)
    shutil.copytree(saved, folder, dirs_exist_ok=True)


def damage_log(folder):
    _flip_a_byte(random.choice(_log_files(folder)))


def damage_table(folder):
    tables = [path for pattern in TABLES for path in folder.glob(pattern) if _written_length(path)]
    _flip_a_byte(*random.choices(tables, [path.stat().st_size for path in tables]))


def tear_log_tail(folder):
    """Leaves part of a write after the log's end, as a power cut may."""
    path = _log_files(folder)[-1]
    end = _written_length(path)
    with open(path, "r+b") as file:
        file.seek(end + 16)  # The last whole write may end in a few zeros.
        file.write(random.randbytes(random.randint(1, 3000)))


def _log_files(folder):
    return [path for path in sorted(folder.glob(LOGS)) if _written_length(path)]


def _written_length(path):
    return len(path.read_bytes().rstrip(b"\0"))


def _flip_a_byte(path):
    offset = random.randrange(_written_length(path))
    with open(path, "r+b") as file:
        file.seek(offset)
        [byte] = file.read(1)
        file.seek(offset)
        file.write(bytes([byte ^ 0xFF]))


def _remove(path):
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink()
