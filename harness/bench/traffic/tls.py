"""Measures what TLS costs.

Three local nodes get the same traffic (78% reads, zipfian) without it and then with it. The peaks are closed loops. The
latencies are of an open loop through the Java client at --rate.
"""

import argparse
import contextlib
from pathlib import Path

from harness.bench.common.generator import Generator
from harness.bench.common.options import Options
from harness.bench.common.report import show
from harness.bench.common.stores import Stillframe

MODES = ("plain", "tls")


def parse(parser: Options) -> argparse.Namespace:
    parser.selection("--modes", MODES)
    parser.usual(keys=1_000_000, rate=100_000, seconds=6, heap="4g", memory="3GiB")
    parser.option("--warm-up", 14, "seconds of traffic before the first peak; half before the next")
    parser.set_defaults(value_bytes=256, ranges=48)
    return parser.parse_placed()


def measure(options, store, generator):
    def traffic(target, warm_up, **settings):
        return generator.run(**target | settings, warm_up=warm_up, duration=options.seconds, window=1)

    peak = traffic(store.target(), options.warm_up, in_flight=store.in_flight)
    latencies = traffic(store.target(), 2, rate=options.rate)["kinds"]
    redis_peak = traffic(store.redis_target() | store.client, options.warm_up // 2)
    figures = {"peak_ops": peak["ops_per_second"], "redis_ops": redis_peak["ops_per_second"]}
    names = ("p50_ms", "p99_ms")
    return figures | {f"{kind}_{name}": latencies[kind][name] for kind in ("get", "put") for name in names}


def run_mode(options, scratch, mode):
    with contextlib.closing(Stillframe(options, scratch)) as store:
        if mode == "tls":
            store.tls = True
            store.client = {"certs": scratch / "cluster" / "certs"}
        with contextlib.closing(Generator(options, scratch)) as generator:
            store.start()
            generator.load(**store.target())
            return measure(options, store, generator)


def run(options: argparse.Namespace, scratch: Path) -> None:
    Stillframe.install()
    show(options, [{"mode": mode} | run_mode(options, scratch, mode) for mode in options.modes])
