# A fresh `WATCH` of an absent key fails after an outage

**Open.** Found by `expiry` seed 112012, on 41ecb03d.

**How it shows.** Just after a power cut of all nodes that outlasted `history.retention`, `EXEC` answered nil although its key was unchanged. Nothing was written.

**Cause.** The watch got a "now" from before the outage, which lay below the leader's GC threshold. A delete could have been collected there, so the key counted as changed.
Why "now" was so old was not traced.
