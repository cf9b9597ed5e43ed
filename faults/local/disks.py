"""Things that happen to the disk of a node that is stopped."""

import random
import shutil

TABLES = ("data/store/*.sst", "data/store/history/*.seg")


def erase(folder):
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
    return [path for path in sorted(folder.glob("data/log/*.log")) if _written_length(path)]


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
