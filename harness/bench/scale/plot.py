"""Draws latency and throughput over time as SVG.

It reads the JSON of 'stillframe workload run' or 'workload merge'.

A file of steps shades parts of the run. Each of its lines is like {"step": "full", "start": T1, "end": T2}, in Unix
seconds, as `scale control` prints them. One without an end is drawn as a line. The figures of each step are printed.
"""

import argparse
import html
import json
import math
from pathlib import Path

from harness.bench.common.load import answers_per_second, end_of, longest_ms, start_of
from harness.bench.common.options import Options
from harness.bench.common.report import Figures, show

WIDTH, LEFT, RIGHT = 960, 64, 940
LATENCY_TOP, LATENCY_BOTTOM, RATE_TOP, RATE_BOTTOM, HEIGHT = 104, 380, 420, 520, 560
TITLE = "Latency in five-second windows"
LABEL_ROWS, CHARACTER_WIDTH = 3, 7
LATENCIES = (
    ("write p99", "#c2410c", lambda window: window["writes"]["p99_ms"]),
    ("write p50", "#f59e0b", lambda window: window["writes"]["p50_ms"]),
    ("read p99", "#1d4ed8", lambda window: window["reads"]["p99_ms"]),
    ("slowest", "#9ca3af", longest_ms),
)


def rate_of(window):
    return answers_per_second([window])


def round_step(least):
    """The least of 1, 2, 5, 10, 20 and so on that is at least this."""
    power = 10 ** math.floor(math.log10(max(least, 1)))
    return next(power * factor for factor in (1, 2, 5, 10) if power * factor >= least)


class Chart:
    def __init__(self, windows):
        self.windows = windows
        self.start, self.end = start_of(windows[0]), end_of(windows[-1])
        self.parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']

    def x(self, time):
        return LEFT + (RIGHT - LEFT) * min(max((time - self.start) / (self.end - self.start), 0), 1)

    def text(self, x, y, words, anchor="start", colour="#374151", more=""):
        place = f'x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}"'
        self.parts.append(f'<text {place} fill="{colour}" {more}>{html.escape(words)}</text>')

    def line(self, points, colour, more=""):
        places = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
        self.parts.append(f'<polyline points="{places}" fill="none" stroke="{colour}" {more}/>')

    def level(self, y, label):
        self.line([(LEFT, y), (RIGHT, y)], "#e5e7eb")
        self.text(LEFT - 6, y + 4, label, "end")

    def series(self, y_of, colour):
        points = [(self.x((start_of(window) + end_of(window)) / 2), y_of(window)) for window in self.windows]
        self.line(points, colour, 'stroke-width="1.6"')

    def draw_steps(self, steps):
        for number, step in enumerate(steps):
            left, top = self.x(step["start"]), LATENCY_TOP - 14 * (LABEL_ROWS - number % LABEL_ROWS)
            if "end" in step:
                size = f'width="{self.x(step["end"]) - left:.1f}" height="{RATE_BOTTOM - LATENCY_TOP}"'
                self.parts.append(f'<rect x="{left:.1f}" y="{LATENCY_TOP}" {size} fill="#0ea5e9" opacity="0.08"/>')
            self.line([(left, top), (left, RATE_BOTTOM)], "#94a3b8", 'stroke-dasharray="2 3"')
            fits = left + CHARACTER_WIDTH * len(step["step"]) < WIDTH
            self.text(left + (3 if fits else -3), top + 10, step["step"], "start" if fits else "end")

    def draw_latency(self, limit_ms):
        values = [value(window) for _, _, value in LATENCIES for window in self.windows] + [limit_ms or 0]
        low = math.floor(math.log10(min(value for value in values if value > 0)))
        high = math.floor(math.log10(max(values))) + 1

        def y(ms):
            share = (math.log10(max(ms, 10**low)) - low) / (high - low)
            return LATENCY_BOTTOM - share * (LATENCY_BOTTOM - LATENCY_TOP)

        for power in range(low, high + 1):
            self.level(y(10**power), f"{10**power:,g} ms" if power < 3 else f"{10 ** (power - 3):,} s")
        if limit_ms:
            self.line([(LEFT, y(limit_ms)), (RIGHT, y(limit_ms))], "#111827", 'stroke-dasharray="6 4"')
            self.text(LEFT - 6, y(limit_ms) + 4, f"{limit_ms:g} ms", "end")
        for number, (name, colour, value) in reversed(list(enumerate(LATENCIES))):
            self.series(lambda window: y(value(window)), colour)
            self.text(LEFT + 90 * number, 46, name, colour=colour, more='font-weight="bold"')

    def draw_rate(self):
        step = round_step(max(map(rate_of, self.windows)) / 3)

        def y(rate):
            return RATE_BOTTOM - rate / (3 * step) * (RATE_BOTTOM - RATE_TOP)

        for rate in range(0, 4 * step, step):
            self.level(y(rate), f"{rate:,}")
        self.series(lambda window: y(rate_of(window)), "#047857")
        self.text(LEFT, RATE_TOP - 8, "operations a second", colour="#047857", more='font-weight="bold"')

    def draw_time(self):
        seconds = round(self.end - self.start)
        for second in range(0, seconds + 1, round_step(seconds / 12)):
            self.text(self.x(self.start + second), RATE_BOTTOM + 20, f"{second} s", "middle")

    def svg(self):
        head = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12"'
        return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {head}>', *self.parts, "</svg>\n"])


def figures_of(step: Figures, windows: list[Figures]) -> Figures:
    figures = {"step": step["step"], "operations/s": answers_per_second(windows),
               "errors": sum(window["errors"] for window in windows)}
    for name, _, value in LATENCIES:
        values = sorted(map(value, windows))
        if name != "write p50":
            figures |= {f"median {name}": round(values[len(values) // 2], 1), f"worst {name}": round(values[-1], 1)}
    return figures


def draw(windows: list[Figures], steps: list[Figures], picture: Path, title: str = TITLE,
         limit_ms: float | None = None) -> list[Figures]:
    """Returns the figures of each step that has windows."""
    chart = Chart(windows)
    steps = [step for step in steps if step["start"] < chart.end and step.get("end", step["start"]) > chart.start]
    steps.sort(key=lambda step: step["start"])
    chart.text(LEFT, 24, title, more='font-size="16" font-weight="bold"')
    chart.draw_steps(steps)
    chart.draw_latency(limit_ms)
    chart.draw_rate()
    chart.draw_time()
    picture.write_text(chart.svg())
    return [figures_of(step, inside) for step in steps if "end" in step and (inside := [
        window for window in windows if start_of(window) < step["end"] and end_of(window) > step["start"]])]


def parse(parser: Options) -> argparse.Namespace:
    parser.add_argument("report", type=Path)
    parser.add_argument("picture", type=Path, help="the SVG file to write")
    parser.add_argument("--steps", type=Path)
    parser.add_argument("--title", default=TITLE)
    parser.add_argument("--limit-ms", type=float, help="draw a line at this latency")
    return parser.parse()


def run(options: argparse.Namespace, _: Path) -> None:
    windows = json.loads(options.report.read_text())["windows"]
    steps = [json.loads(line) for line in options.steps.read_text().splitlines()] if options.steps else []
    show(options, draw(windows, steps, options.picture, options.title, options.limit_ms))
