"""One side of a comparison: a build, with its nodes' environment and its cluster's settings."""

import argparse
import dataclasses
import os
import re
import shlex
from pathlib import Path

from harness.bench.common.product import STILLFRAME


@dataclasses.dataclass(frozen=True)
class Variant:
    name: str = "this"
    program: str | Path = STILLFRAME
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    settings: dict[str, str] = dataclasses.field(default_factory=dict)

    @staticmethod
    def parse(text: str) -> "Variant":
        """Reads NAME [PATH] [VARIABLE=VALUE...] [setting=VALUE...], which is quoted as in a shell."""
        name, *words = shlex.split(text) or [""]
        paths = [Path(word).expanduser() for word in words if "=" not in word]
        if not re.fullmatch(r"\w[\w.+-]*", name) or len(paths) > 1:
            raise argparse.ArgumentTypeError(f"'{text}' is not NAME [PATH] [VARIABLE=VALUE...] [setting=VALUE...]")
        if paths and not (paths[0].is_file() and os.access(paths[0], os.X_OK)):
            raise argparse.ArgumentTypeError(f"{paths[0]} is no program. Give the path of a build's bin/stillframe")
        pairs = dict(word.split("=", 1) for word in words if "=" in word)
        return Variant(name, paths[0].resolve() if paths else STILLFRAME,
                       {key: value for key, value in pairs.items() if key.isupper()},
                       {key: value for key, value in pairs.items() if not key.isupper()})
