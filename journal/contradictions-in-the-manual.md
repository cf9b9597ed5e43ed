# Contradictions in the manual of 0.7.0

A reader who wrote none of the code listed twenty pairs of statements that could not both be true. This is where each stands.

## The system now keeps the stronger statement

| Statement | What had contradicted it |
|---|---|
| A feed gives every write, once | Feeds from the middle of a load, and cancelled rollbacks |
| An import is all or nothing | Rows that were loaded twice. A repair that cuts an import now names it |
| Every listed backup can be restored, and a schedule leaves no gap | A deleted round |
| A payment can take its deadline from `SF.NOW` | An old time after an outage |
| A cursor works on any node | A node that had missed the end of an upgrade |
| A node never fills its own disk | A stalled replica's log, and a rollback on tight disks |
| The data and backups of every release open whole | "From 0.3.0 on". The tests had those of 0.1.0 all along. At first we changed the true statement to match the false one |

## Only the words were wrong

| Statement | Now |
|---|---|
| Which wrong answers are known | One list has them all |
| Which releases a node refuses | Those before 0.6.0 |
| A transaction's limit | 4,096 conditions and steps |
| How long a frozen zone stalled writes | The newer figure stands alone |

## The stronger statement has an exception, and behaviour is unchanged

| Statement | Exception |
|---|---|
| A write is atomic, and after `UNAVAILABLE` nothing was written | A repair, which follows the loss of a majority. No survivor can know what the lost replicas decided |
| A timestamp always works | [Times at which the cluster had no state](bugs/manual-says-a-timestamp-always-works.md) |
| No request waits on an export's queue | A feed is itself an export, and its connection's later replies come after it |
| `/readyz` paces a rolling restart | Not while a node runs 0.6.0 |

## Open

Each has a row in the [known issues](../docs/known-issues.md).

| Statement | What still breaks it |
|---|---|
| Contention gives no error | A line that takes 20 s, and callers of `run` in different clients |
| A job always gets its least rate | A node without idle CPU |
| A dead minority gives other nodes' clients no errors | Reboots beside absent nodes |
| Continuous backup lags by at most 10 s | 100,000 ranges, or a large import |
