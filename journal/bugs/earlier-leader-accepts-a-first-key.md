# A metadata leader of 0.5.0 accepts a first key during an upgrade

Closed in 0.7.0, which gives no plain collection a key. Its test went with that feature.

**Found by** the fourth tester of the fixes to backups.

**How it showed.** With one follower upgraded, `backup change-key --new-key-file` of 0.6.0 succeeded, although the docs said that it is refused. Pruning then warned
"is not encrypted" for a while. No data was wrong.

**Cause.** [The check](first-encrypted-full-beside-0.4.0-is-wrong.md) is the leader's, and 0.5.0 has none.

**Why it is open.** No fix was tried. `status` does not give the nodes' releases, so the command cannot check by it. A check in the node that passes the call on would miss a command that reaches
an earlier node. A new call for a first key, which an earlier leader would not know, should work, but changes the protocol. The docs now say to wait for the end of the upgrade.

**Test.** `EarlierLeaderTest.itIsGivenNoFirstKey`, expected to fail. Its leader is a stand-in.
