# A rejoin's file lacked deletes, and did not say so

**Found by** reading, when the rejoin was designed.

**How it showed.** A former source deleted a key after the fork, and its successor wrote that key. Once the former's history and its backups of the fork were gone, `--dropped` lacked the delete, and the command called the file "the writes which the successor lacks".

**Cause.** Nothing is left to show that the key existed at the fork. It looks like any key that the successor has created.

**Fix.** The answer has `may_lack_deletes` and a sentence, and the file a first line with a `warning`, exactly when the comparison is not with the fork's state. Every other comparison says that it lists only net changes.

Listing the candidates lost, by reasoning. They are all keys that the successor has created, so a few deletes would hide among weeks of business, and a replay of the file would erase that. A key that both sides deleted would still be missing.

**A mixed cluster.** The command works it out from what the nodes already sent.

**Test.** `RejoinTest.itSavesTheOldDeleteOfAKeyThatTheSuccessorHasWrittenOrSaysThatItMayNot`. The `rejoin` scenario excuses a missing delete only where the command would warn.
