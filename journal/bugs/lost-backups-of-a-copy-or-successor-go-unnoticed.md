# A copy's or a successor's newest backups vanish unnoticed

**Open.** Found by the tester of retention. These are further triggers of [an earlier state that passed for the newest](new-cluster-restores-an-earlier-state.md).

**How it shows.** The earlier state is restored as the newest, without a word, if manifests vanish together with their entries in the log:

- All backups of a cluster that has taken the collection over. The former owner's state is restored. `backup verify` fails only if the take-over's entry stays.
- The newest backups of a second copy.
- The newest backups of a source, of which a copy is then made. The source is refused, and the copy is not.

**Cause.** `States` asks `Traces` only about the cluster of the chain that it has found. `Copier` leaves no note in the copy, and does not ask about the source's.

**Why it is left.** A deletion of all of a cluster's backups leaves no note, so judging the successor's trace would refuse sound collections. The note in a copy must wait for
the upgrade to be final, which a copier does not know. Until then, check the time that a restore prints, verify a source before copying it, and use Object Lock.

**Fixed here.** A drill of the newest state passed over a loss that a restore refused, since it named the time itself. `LostNewestTest.aDrillOfTheNewestStateNoticesTheLoss` tests that. The open cases have no test.
