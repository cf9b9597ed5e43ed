# An upgrade's first start was cut short, and the next set sound data aside

**Found by** a tester of the log's notes, on real processes. It was in no release.

**How it showed.** A lone node of 0.7.0 was started with this release, and killed before it had opened its log. At the next start it
said that `synced-to` was unreadable, and set its data aside.

**Cause.** The identity's format 4 stood for two things: earlier releases are shut out, and the log [has both notes](lost-log-is-taken-for-a-new-one.md).
It is written before the store opens, and the notes only after that.

**Fix.** Format 5 says that the log has its notes. It is written once the log is open, and before the node serves.

**In a mixed cluster** nothing changes. Earlier releases refuse both formats.

**Test.** `InterruptedUpgradeTest`.

**Cost.** One more write of the identity, once.

**An option that lost.** Writing format 4 later would let an earlier release start on a store that this one has opened.
