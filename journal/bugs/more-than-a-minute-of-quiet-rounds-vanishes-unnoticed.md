# On a quiet cluster, over a minute of rounds can vanish unnoticed

**Open.** Found by the tester of retention.

**How it shows.** With four writes a minute, the manifests and log entries of 92 s vanished, and the earlier state passed for the newest. A loss of 150 s was noticed.

**Cause.** `Traces.noteListed` notes only a round that crosses a full minute. If that round is empty, `RoundExport.publishEmpty` publishes it without a note, so only folds leave one.

**A fix** would note a round with changes whenever the last note is a minute old. There is no test.
