import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from harness.command_line import CommandLine
from harness.waits import Failed


class CommandLineTest(unittest.TestCase):
    def program(self, script, **settings):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        path = Path(folder.name, "stillframe")
        path.write_text("#!/bin/sh\n" + script)
        path.chmod(0o755)
        return CommandLine(path, ["127.0.0.1:1", "127.0.0.1:2"], **settings)

    def test_a_command_names_the_cluster_and_inherits_no_certificate(self):
        cli = self.program("""printf '"%s %s"' "$*" "${STILLFRAME_CERTS:-none}" """)
        with mock.patch.dict(os.environ, STILLFRAME_CERTS="certs"):
            self.assertEqual(cli("get", 7), "get 7 --addr 127.0.0.1:1,127.0.0.1:2 --json none")

    def test_a_refusal_gives_its_reason(self):
        with self.assertRaisesRegex(Failed, "status .*: no leader"):
            self.program("echo no leader >&2; exit 1")("status")

    def test_a_command_that_hangs_fails(self):
        with self.assertRaisesRegex(Failed, "no answer"):
            self.program("exec sleep 600", seconds_max=0.1)("status")

    def test_one_that_hangs_beside_the_caller_fails_and_is_ended(self):
        cli = self.program("exec sleep 600", seconds_max=0.1)
        with self.assertRaisesRegex(Failed, "no answer"), cli.started("workload", "run") as running:
            running.answer()
        self.assertIsNotNone(running.process.poll())
