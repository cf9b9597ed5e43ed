# A long outage lost restore points

**Found by** a model's study of what destroys data, on real processes.

A cluster with hourly incrementals was stopped in good order for three days, with right clocks. The moments since its last incremental could never be restored.

**Cause.** The schedule's hold ended after `history.max-hold` of cluster time. That had passed at the first look after the start, and the threshold moved before the schedule ran.

**Fix.** Ages count [running time](../running-time.md).

**Tests.** `OutageAgesTest`.
