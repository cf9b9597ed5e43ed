# Archived files stopped pruning, and the credentials were blamed

**Found by** a script that imitates a public report about another backup tool.

**How it showed.** Once a lifecycle rule had moved data to an archive tier, nothing was pruned, and every message said to check the credentials.

**Cause.** Errors were explained by their status, and `InvalidObjectState` is a 403.

**Fix.** They are explained by their code and by the kind of call, and `status` names such a rule beforehand. Pruning still waits until the full can be read. See [real buckets and shares](../real-buckets.md).

**Test.** `S3StoresTest`.
