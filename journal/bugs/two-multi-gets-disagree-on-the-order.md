# Two multi-gets disagreed on the order of two writes

**Found by** the fourth tester of the record, before 0.6.0 was released. 0.5.0 has the same code.

**How it showed.** On a healthy cluster, two counters in different ranges only rose. One `MGET` answered 354 and 363, and another 355 and 362.
That happened about once in 2,000.

**Cause.** A write can be stamped below another range's write, and be applied after it. A multi-get whose two rounds agreed showed the
order in which writes were applied. One whose rounds differed read as of a timestamp, and showed the order of their stamps.

**Fix.** Every multi-get shows the state at a timestamp. It reads again as of the newest version that it saw, unless no write below that can still
be in flight. That holds within one group, and once the version is 30.5 s old, since a leader with an expired write in flight shows no newest state.
If that moment is too old or was inside a restore, the multi-get takes the ranges' time instead.

**Rejected.** Rounds until two agree never end on hot keys.

**Gets still disagreed in 0.6.0,** since they showed writes in the order in which they were applied. Since 0.7.0 every get waits for its key's
writes in flight, and the nodes tell a multi-get whether it must read again. See [one order](../one-order.md).

**Tests.** `OrderOfReadsTest`, `ClientReadTest.aMultiGetReadsAgainOnlyWhatMayHaveChangedBeforeItsNewestVersion` and `aMultiGetGoesOnIfItsNewestVersionsMomentCannotBeRead`.

**Cost in 0.6.0.** A multi-get of recently written keys takes a second round even on one node, and that goes range by range. A quiet range logs an entry for it.
So a range that can log nothing, as on full disks, now also stops multi-gets that include a newer key of another range.
A mix of multi-gets and puts [ran 24% to 43% slower](../measurements.md#a-backup-under-load-in-versions-050-and-060) than on 0.5.0.
