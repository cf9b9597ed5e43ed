# In a flood, a request had its connection reset and got no answer for 20 s

**Found by** [a check of 0.5.0](../checking-every-promise.md#the-other-failures), once. No logs were kept.

**What was tried.** Four Java clients flooded three nodes with 256 KiB writes for 8 s, and a fifth sent small puts and gets. Each row is one run.

| Build | Fault | Result |
|---|---|---|
| 0.5.0 | 21 of the clients' connections reset, at random moments | Every request was answered or refused within 2.8 s |
| 0.6.0 | 22 of them | The same, within 2.5 s |
| 0.5.0 | Two nodes killed | "no answer in 20000 ms: lost the connection to ...: Connection reset by peer", among other messages |
| 0.5.0 | All three killed | The same |

Before 0.7.1, connections between three nodes were reset too, 62 times in 30 s, while six Redis clients wrote 256 KiB values. All 672 small writes succeeded within 0.2 s.

We also read the client's path from a closed connection to the retry, and found no way for a request to miss its wake-up.

**Likely cause, not shown.** The message names the last trouble that the request itself met, and a search for a leader does not replace it. So it is also what
a client says when its node died and the range then had no majority. That check ends at its first failed read, so "one request" does not mean that the
others would have been answered. Whether nodes had stopped, and why, can no longer be told.

**Not fixed,** and there is no test, since a reset alone did not show it. If it comes again, keep the nodes' logs and see whether they still run.
