# A node confirmed a revocation that it had not saved

**Found by** a tester of named users, on real processes.

**How it showed.** One disk had no free inode during `user revoke`. The command named no node, and `status` gave no warning. When that node later
restarted without a metadata leader, it served the revoked user.

**Cause.** A node's report gave the version of the settings in its memory, and the leader took that as its confirmation. A failed save was logged and
never tried again. A crash between the report and the save did the same.

**Fix.** A report gives the versions of the settings and members that are on disk. A failed save is tried again each second, and `status` warns
meanwhile. New rights still take effect in memory at once. A node answers the leader's nudge only after the write, or the leader's four quick
nudges could all come before an ordinary fsync ends.

**Mixed cluster.** The report's fields are the same, so any leader names an upgraded node. A node of 0.7.0 still confirms too early.

**Test.** `UsersTest.aNodeConfirmsARevocationOnlyOnceItHasSavedIt`.

**Cost.** `user set`, `user revoke` and `config set` wait for one fsync on each node. A node whose disk takes over about 3 s is named as unconfirmed.
One that cannot save is sent the settings with each report.
