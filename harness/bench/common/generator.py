"""The Java programs of bench/peers: the load generator for every store, and Ignite's servers."""

import functools
import json
import shutil
import subprocess
import threading

from harness.bench.common.load import KEY_BYTES
from harness.bench.common.report import note
from harness.bench.common.timing import STEP_SECONDS_MAX
from harness.command_line import ROOT, STOP_SECONDS, pinned
from harness.waits import Failed

TARGET = ROOT / "bench/peers/target"
OPENED_FOR_IGNITE = """java.base/jdk.internal.access java.base/jdk.internal.misc java.base/sun.nio.ch java.base/java.io
    java.base/sun.util.calendar java.base/sun.reflect.generics.reflectiveObjects java.base/java.nio java.base/java.net
    java.base/java.util java.base/java.util.concurrent java.base/java.util.concurrent.locks java.base/java.lang
    java.base/java.util.concurrent.atomic java.base/java.lang.invoke java.base/java.math java.base/java.time
    java.base/java.text java.sql/java.sql java.management/com.sun.jmx.mbeanserver java.management/sun.management
    jdk.management/com.sun.management.internal""".split()
JAVA_FLAGS = [
    *(f"--add-opens={package}=ALL-UNNAMED" for package in OPENED_FOR_IGNITE),
    *"--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Djava.net.preferIPv4Stack=true".split(),
    *"-DIGNITE_UPDATE_NOTIFIER=false -DIGNITE_NO_ASCII=true -DIGNITE_QUIET=false".split(),
    "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
    # It logs an error about a temporary directory after each snapshot, also after one that succeeded.
    "-Dorg.slf4j.simpleLogger.log.org.apache.ignite.internal.processors.cache.persistence.snapshot=off",
    # And about each process that is stopped at the end.
    "-Dorg.slf4j.simpleLogger.log.org.apache.ignite.spi.discovery=off",
]


def with_jdk(script):
    """Runs a shell script with JAVA_HOME set as bin/stillframe sets it, and gives its output."""
    script = "source bin/lib/java.sh; find_build_tools; " + script
    done = subprocess.run(["bash", "-c", script], cwd=ROOT, stdout=subprocess.PIPE, text=True, timeout=STEP_SECONDS_MAX)
    if done.returncode != 0:
        raise Failed("the build failed:\n" + done.stdout)
    return done.stdout


def java_program() -> str:
    return with_jdk('printf %s "$JAVA_HOME/bin/java"')


@functools.cache
def java():
    """The command that runs a class of bench/peers, which is built first if a source has changed."""
    sources = [ROOT / "pom.xml"]
    for module in ("client", "server", "cli", "bench/peers"):
        sources += [ROOT / module / "pom.xml", *(ROOT / module / "src/main").rglob("*")]
    stamp = TARGET / "built"
    if not stamp.exists() or stamp.stat().st_mtime < max(source.stat().st_mtime for source in sources):
        note("Building the load generator")
        shutil.rmtree(TARGET, ignore_errors=True)
        with_jdk("mvn -q -B -Ppeers -Dmaven.test.skip package")
        stamp.touch()
    return [java_program(), *JAVA_FLAGS, "-cp", f"{TARGET}/classes:{TARGET}/lib/*"]


class Program:
    """A Java program that answers each line with a line of JSON."""

    def __init__(self, name, arguments, flags, cores, directory):
        self.name = name
        command = pinned(cores, *java(), *flags, "io.stillframe.peers." + name, *arguments)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen(command, cwd=directory, text=True, **pipes)

    def send(self, *words):
        print(*words, file=self.process.stdin, flush=True)

    def answer(self):
        limit = threading.Timer(STEP_SECONDS_MAX, self.process.kill)
        limit.start()
        try:
            line = self.process.stdout.readline()
        finally:
            limit.cancel()
        if not line:
            raise Failed(f"{self.name} has stopped with the error above, or gave no answer in {STEP_SECONDS_MAX} s")
        return json.loads(line)

    def ask(self, *words):
        self.send(*words)
        return self.answer()

    def close(self):
        self.process.kill()
        self.process.wait(STOP_SECONDS)


class Generator(Program):
    """The load generator. One process serves all measurements of a store, so its code is warmed up only once."""

    def __init__(self, options, directory):
        super().__init__("Generator", [], ["-XX:+UseZGC", "-Xms4g", "-Xmx4g"], options.client_cores, directory)
        self.data = {"keys": options.keys, "key_bytes": KEY_BYTES, "value_bytes": options.value_bytes}

    def load(self, **settings):
        return self.ask("--load", *self.arguments(settings))

    def audit(self, **settings: object) -> None:
        books = self.ask("--audit", *self.arguments(settings))
        if books["surplus"] or books["overdrawn"] or not books["changed"]:
            raise Failed(f"the balances do not add up, or no money has moved: {books}")

    def start(self, **settings):
        """Settings are the options of 'stillframe workload run', and those of Generator.java."""
        self.send(*self.arguments(settings))

    def report(self):
        report = self.answer()
        if report["wrong_answers"] > 0 or report["operations"] == 0:
            raise Failed(f"wrong answers, or none: {report['wrong_examples'] + report['error_examples']}")
        if report["errors"] > 0:
            note(f"{report['errors']:,} errors. The first: {report['error_examples'][0]}")
        return report

    def run(self, **settings):
        self.start(**settings)
        return self.report()

    def arguments(self, settings):
        return [f"--{name.replace('_', '-')}={value}" for name, value in (self.data | settings).items()]
