# Checking every promise from outside

The fault test judged answers and backups. It said nothing of export limits, times, overload, rebuilds or roles, which
had only unit tests. [Its page](../docs/fault-test.md) now lists each promise. These were the choices.

| Problem | Options | Chosen, and why |
|---|---|---|
| Times depend on the machine | Never judge them; always judge them; judge on request | `--timed`. On cores shared with builds one command took 15 s, so CI cannot judge them. Unjudged, they had been missed unnoticed |
| The log drops files only above 1 GiB, and an overload needs far more than backups can carry | A smaller log for tests; real writes; writes whose condition fails | The last. They pass through the log and leave no version, so the chain of incrementals keeps up, and the nodes run unchanged. It does not overload the store itself |
| Work redone is not reported | Time a job with and without a fault (reasoned: too noisy with jobs side by side); count bytes | Bytes that nodes scanned, less bytes that jobs checkpointed. Work in progress drains from that sum and lost work stays. A killed node's last half second is not seen |
| The order of asynchronous writes | Trust `stillframe workload`; a client of the test's own | One Java file that prints the same events as the Redis clients, on the same keys. So the two protocols are also checked against each other |
| One node's wall clock, on one machine | A time namespace (it moves only monotonic clocks); libfaketime | libfaketime, and only when asked for. Nodes' logs show the jump |
| Slots and rate | The destination's view; the node's metrics | Metrics. A slot ends before the upload begins, and scanned bytes never leave the node |

The limits were set from the manual before the first run. One has since been left stricter than the manual: a refusal
must come within 3 s, from when clients retried a refusal for 2 s. They now let a burst wait for 5 s.

## Mistakes of the test

- A caller without a certificate was seen to write. The command had inherited `STILLFRAME_CERTS` from the script that
  started the recorder. The test now takes that variable out.
- A restart was judged only until the cluster was whole, but the longest stalls came just after, as leases moved back. It
  is now judged for 15 s more.
- Every split seemed to take 2 s. That was the command's start-up with TLS, which was a real miss: see
  [what the test found](bugs-found-by-fault-tests.md).
