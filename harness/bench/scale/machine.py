"""The steps that each machine of a large run takes."""

import os
from pathlib import Path
from typing import NoReturn

from harness.bench.common.options import Options

SCRIPT = Path(__file__).with_name("machine.sh")


def parse(parser: Options) -> NoReturn:
    """The script reads its own arguments."""
    os.execv(SCRIPT, [SCRIPT, *parser.words])
