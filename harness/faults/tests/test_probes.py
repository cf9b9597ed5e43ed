from harness.faults.checker.findings import Promise
from harness.faults.tests.history import HistoryTest


class ProbesTest(HistoryTest):
    def setUp(self):
        super().setUp()
        self.fault("kill", 100, 110)

    def probe(self, caller, what, error=None, at=1):
        self.add("probe", caller=caller, what=what, error=error, start=at, end=at + 1)

    def test_each_role_does_its_own_part(self):
        self.probe("read", "read")
        self.probe("read", "write", "NOPERM")
        self.probe("write", "admin", "this needs the admin role")
        self.probe("admin", "admin", "no node answered", at=105)
        self.probe("stranger", "read", "DISCONNECTED")
        self.assert_holds(Promise.ROLES)

    def test_a_reader_that_writes_during_a_fault(self):
        self.probe("read", "write", at=105)
        self.assert_breaks(Promise.ROLES)

    def test_a_stranger_that_reads(self):
        self.probe("stranger", "read")
        self.assert_breaks(Promise.ROLES)

    def test_a_writer_that_is_refused_for_its_role(self):
        self.probe("write", "write", "NOPERM", at=105)
        self.assert_breaks(Promise.ROLES)

    def test_an_oversized_key_that_is_accepted(self):
        self.probe("admin", "too large", "TOOLARGE")
        self.assert_holds(Promise.BAD_REQUEST)
        self.probe("admin", "too large")
        self.assert_breaks(Promise.BAD_REQUEST)

    def test_a_refusal_without_its_reason(self):
        self.probe("admin", "too old", "internal error")
        self.assert_breaks(Promise.BAD_REQUEST)
