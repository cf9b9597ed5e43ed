# Long lines in the Java client cost the square of their length

**Found by** the tester of clients, with no fault.

| Trigger | How it showed | Cause | Fix |
|---|---|---|---|
| 4,000 callers of `run` on one key | `OutOfMemoryError` in 512 MiB | Each held a future for every earlier caller | Each waits for the last that it conflicts with, and looks on from there |
| 15,000 guarded debits behind 15,000 credits | Two thirds got `UNAVAILABLE`, and other gets took seconds | Each debit waited for the oldest credit, so each answer woke them all | It waits for the newest |
| One write of 60,000 keys behind their puts | Most got `UNAVAILABLE` | Each put woke it, and it looked at all its keys | It looks on from the key that last held it back |

The fixes cost a write three integers.

**Test.** `LongLinesTest`, which counts bytes and steps.

**A lead that held.** That tester also asked whether one copy of a payment could get `EXPIRED` while another, with a different anchor and a slower clock, still commits. By reading, the first try keeps its holds until
its decision's timestamp has passed on every node, since its outcome waits for that as any write's does. Only a new leader of its anchor could free them sooner, and that was not tried.
