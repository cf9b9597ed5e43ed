from harness.faults.checker.findings import Promise
from harness.faults.tests.history import A, B, HistoryTest

A1, B1, A2, B_DELETED = (A, 10, "1"), (B, 20, "2"), (A, 30, "3"), (B, 40, None)


class BackupTest(HistoryTest):
    def setUp(self):
        super().setUp()
        for key, timestamp, value in (A1, B1, A2, B_DELETED):
            self.send(f"SF.PUT {key} {value}" if value else f"SF.DEL {key}", str(timestamp))

    def restore(self, as_of, rows, state="complete"):
        self.events.append({"type": "restore", "prefix": "ft/", "as_of": as_of, "state": state, "start": 0, "end": 1,
                            "rows": rows})

    def test_exact_backups_and_restores(self):
        self.backup("full", 0, 20, A1, B1)
        self.backup("full", 0, 40, A2, latest=True)
        self.backup("incremental", 20, 40, A2, B_DELETED)
        self.backup("history", 25, 40, A1, A2, B1, B_DELETED)
        self.restore(35, [], "running")
        self.restore(35, [], "cancelled")
        self.restore(35, [(A, "3"), (B, "2")])
        self.assert_allowed()

    def test_a_full_without_the_write_at_its_timestamp(self):
        self.backup("full", 0, 20, A1)
        self.assert_breaks(Promise.FULL_BACKUP)

    def test_a_full_needs_every_key_of_the_load_generator(self):
        self.add("loaded", keys=100)
        self.backup("full", 0, 20, A1, B1)
        self.events[-1]["background_keys"] = 100
        self.assert_allowed()
        self.events[-1]["background_keys"] = 99
        self.assert_breaks(Promise.FULL_BACKUP)

    def test_a_full_with_a_later_version(self):
        self.backup("full", 0, 20, A2, B1)
        self.assert_breaks(Promise.FULL_BACKUP)

    def test_a_full_with_a_key_twice(self):
        self.backup("full", 0, 20, A1, A1, B1)
        self.assert_breaks(Promise.FULL_BACKUP)

    def test_a_full_with_a_deleted_key(self):
        self.backup("full", 0, 40, A2, B1)
        self.assert_breaks(Promise.FULL_BACKUP)

    def test_history_without_an_overwritten_version(self):
        self.backup("history", 5, 30, A2, B1)
        self.assert_breaks(Promise.FULL_BACKUP)

    def test_an_incremental_without_a_delete(self):
        self.backup("incremental", 20, 40, A2)
        self.assert_breaks(Promise.INCREMENTAL_BACKUP)

    def test_an_incremental_with_the_version_at_its_start(self):
        self.backup("incremental", 20, 30, A2, B1)
        self.assert_breaks(Promise.INCREMENTAL_BACKUP)

    def test_a_backup_of_now_before_an_acknowledged_write(self):
        self.backup("full", 0, 30, A2, B1, latest=True)
        self.assert_breaks(Promise.NOW)

    def test_a_restore_of_another_moment(self):
        self.restore(25, [(A, "3"), (B, "2")])
        self.assert_breaks(Promise.RESTORE)

    def test_a_complete_restore_of_nothing(self):
        self.restore(25, [])
        self.assert_breaks(Promise.RESTORE)

    def test_a_read_of_half_a_restore(self):
        self.restore(25, [(A, "1")], "running")
        self.assert_breaks(Promise.RESTORE)

    def test_a_cancelled_restore_that_left_its_rows(self):
        self.restore(25, [(A, "1"), (B, "2")], "cancelled")
        self.assert_breaks(Promise.CANCELLED_RESTORE)

    def restore_a_restore(self, state_then, *rows):
        self.add("restore_of_a_restore", prefix="ft/", as_of=99, source=25, state_then=state_then, rows=rows)

    def test_a_backup_of_half_a_restore(self):
        self.restore_a_restore("running")
        self.restore_a_restore("running", (A, "1"), (B, "2"))
        self.assert_holds(Promise.HALF_RESTORE)
        self.restore_a_restore("running", (A, "1"))
        self.assert_breaks(Promise.HALF_RESTORE)

    def test_a_backup_that_lacks_a_finished_restore(self):
        self.restore_a_restore("complete")
        self.assert_breaks(Promise.HALF_RESTORE)

    def test_a_full_backup_with_some_rows_of_a_restore(self):
        self.send("SF.PUT fr/a 8", "1", start=1, end=2)
        self.send("SF.PUT fr/b 9", "2", start=3, end=4)
        self.add("restoring", prefix="fr/", source=5, begun=15, after=25)
        self.backup("full", 0, 20, A1, B1)
        self.events[-1]["restored_versions"] = 2
        self.assert_holds(Promise.HALF_RESTORE)
        self.events[-1]["restored_versions"] = 1
        self.assert_breaks(Promise.HALF_RESTORE)
