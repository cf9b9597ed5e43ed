"""Prints figures, as text or as JSON. Progress goes to standard error."""

import argparse
import json
import sys
from collections.abc import Iterable
from typing import Any

MB, GB, MIB = 1e6, 1e9, 2**20

Figures = dict[str, Any]


def note(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def show(options: argparse.Namespace, figures: Figures | list[Figures]) -> None:
    print(json.dumps(figures) if options.json else text(figures), flush=True)


def show_each(options: argparse.Namespace, steps: Iterable[Figures]) -> None:
    """Shows the figures of each step as it ends, so that a later failure does not lose them."""
    shown = []
    for figures in steps:
        shown.append(figures)
        print(text(figures), end="\n\n", file=sys.stderr if options.json else sys.stdout, flush=True)
    if options.json:
        show(options, shown)


def text(figures: Figures | list[Figures]) -> str:
    """A line for each name, or a table for a list of rows."""
    if isinstance(figures, list):
        return _table(figures)
    width = max(map(len, figures), default=0) + 2
    lines = []
    for name, value in figures.items():
        if _is_nested(value):
            lines += [f"{name}:", *("  " + line for line in text(value).splitlines())]
        else:
            lines.append(f"{name:{width}}{_cell(value)}")
    return "\n".join(lines)


def _is_nested(value: object) -> bool:
    if isinstance(value, dict):
        return any(isinstance(each, dict | list) for each in value.values())
    return isinstance(value, list) and any(isinstance(each, dict) for each in value)


def _cell(value: object) -> str:
    if isinstance(value, dict):
        return ", ".join(f"{name} {_cell(each)}" for name, each in value.items())
    if isinstance(value, list):
        return ("; " if any(isinstance(each, str) for each in value) else " ").join(map(_cell, value))
    return "-" if value is None else str(round(value, 3) if isinstance(value, float) else value)


def _table(rows: list[Figures]) -> str:
    names = list({name: None for row in rows for name in row})
    lines = [names, *([_cell(row.get(name)) for name in names] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines)]
    return "\n".join("  ".join(cell.rjust(width) for cell, width in zip(line, widths)) for line in lines)
