"""Builds the benchmarks' small C programs."""

import subprocess
from pathlib import Path

from harness.waits import Failed


def compiled(source: Path, scratch: Path, *flags: str) -> Path:
    try:
        subprocess.run(["cc", "-O2", "-o", scratch / source.stem, source, *flags], check=True)
    except FileNotFoundError:
        raise Failed("this needs a C compiler, as cc") from None
    return scratch / source.stem
