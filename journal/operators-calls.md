# Operators' calls: permits and receipts

Up to 0.7.0 every operator's call was taken as safe to repeat. That holds only while nothing else happens in between. A node that is paused for a few
seconds keeps a copy, and passes it on after the operator has undone the command.

## The design

A call that changes something is a `Directive`. It names its *subject*, such as one setting, and its *decider*. That is the metadata leader, except for
the calls that must work without one. The node that is called decides `init`, `node lost` and the steps of a repair. The named node decides `range trust`.

1. The sender, an `Errand`, takes a *permit* from the decider. It holds the decider's random number for this term or run, and a reading of its monotonic clock.
2. It sends the call in a `RunOnce`, with that permit. The first attempt's permit identifies the command.
3. The `Decider` runs it only if the permit is its own, under 10 s old, and later than any that it has seen for the subject.
4. The leader commits a receipt before the work begins, and again with the reply. It deletes the receipt if the call is refused.
5. A sender that lost an answer takes a new permit, and asks again. It gets the reply from the receipt.

So only a sender that still waits can make anything happen. Late copies are stopped by step 3 alone, which needs nothing to be remembered for long.
Receipts serve the sender that still waits. The newest 1,000 are kept. A permit says how many there had been, so a command whose receipt may be gone gets `UNKNOWN`.

A receipt without a reply means that a change of leader interrupted the work. It is run again if no other command has touched the subject since,
since each handler is safe to repeat at once. Otherwise the answer is `UNKNOWN`. So is a refusal of the second run.

Commands on one subject take turns. Otherwise a `schedule resume` that waits for a slow bucket could take effect after the next `schedule pause`.
Commands on ranges do not, since one may take an hour. If a permit expires before its turn comes, the sender must ask again.

## Options that were rejected

| Option | Why not |
|---|---|
| A deadline in cluster time, as writes have | `node lost` and a repair are needed just when the time is unknown. And the pauses that showed the bugs were as short as 6 s |
| A request id on each call | `schedule create` had one, and a drop forgot it. An id also cannot stop the only copy of a command that was interrupted |
| The receipt in the same commit as the effect | Splits and changes to collections are not in the metadata log, and the rest are committed on two loops |
| A new field in each call | A node of 0.7.0 drops it silently |
| Refusing old command lines | Scripts that back up would stop at the end of an upgrade |

## Older programs

| Who is old | What happens |
|---|---|
| The command line or Java client | The node takes the permit for it, and then looks whether the caller has hung up, as 0.7.0's command line does before it tries another node. If the network holds that back too, the late copy runs. Its own retries and messages are as before |
| Any node | The leader is asked for no permits, and calls go as they did. The new command line and new nodes do not send one again that may have arrived, unless a copy is harmless, as for a job's start. The command ends with `UNKNOWN`, and says that a node that hangs may still carry it out |

Both gaps are in [the known issues](../docs/known-issues.md). Released code cannot be made to drop a call.

## Limits

- A node keeps its own receipts in memory, and shares none. So `init`, `node lost` or a step of a repair can run on a second node too, within the 10 s of a permit. Each first looks at what is left to do.
- The batches of an import are not directives. They go by their job's ticket.
- The console changes nothing.

## Cost

Each such call takes one more round trip, and two more commits in the metadata group. That was not measured. Receipts take at most about 8 MiB.
A split, merge or move that times out now ends with `UNKNOWN`, and the command line no longer starts it again.

## Checks

`DeciderTest` has the rules, and `LateCommandsTest` and `RemoteTest` the bugs. The simulator's `commands` scenario judges commands like writes.
