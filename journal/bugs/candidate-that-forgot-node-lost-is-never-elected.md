# A candidate that had forgotten `node lost` was never elected

**Found by** the `repair` scenario, in two seeds.

**How it showed.** A range kept its majority, but one of those voters had rebooted. The repair declared the other nodes lost, and another
voter restarted a fraction of a second later. The range then had no leader for good, while no node said that it waited for anybody.

**Cause.** A vote from a disk in doubt counts only if all other voters agree or are lost, and the candidate is the one that counts. The restarted node
had the longest log, so only it could win, and it had forgotten the declaration. It reported no wait, since its own disk needed no
word. The rebooted node still knew of the loss, so it reported none either. So neither the repair nor `status` asked for the word again.
`node lost` by hand could end the same way.

**Fix.** A replica in doubt names the lost nodes again while all its other voters are there, make a majority and have no leader.
After four seconds `status` asks for `node lost`, and a repair repeats it by itself. No rule for votes changed.

| Option that lost | Why |
|---|---|
| The repair declares the nodes lost at every step | It leaves `status` silent outside a repair |
| The candidate reports the wait | A node with a sound disk would fail `/readyz`, and say that its disk may be old |
| A vote carries the nodes that its voter knows to be lost | It needs no operator, but changes how votes count, and the peers' format |

**Test.** The story `operators-word-is-asked-for-again-if-the-candidate-lacks-it`.
