# A standby gave up sound incrementals that lay before a bad one

**Found by** a script that imitates a replicated bucket, which copies objects in no order.

**How it showed.** A standby was three incrementals behind, and the last lacked its data file. `job promote --at-once` opened with 200 of the 300 keys that could be restored.

**Cause.** A round took up to 32 incrementals, and after a failure every later round had to reach as far. Four more triggers had the same effect: a wrong bit; a file that the
store keeps failing to serve, for which the round waited for ever; a bad incremental after the full that closes a gap; and a damaged newest manifest after such a full.

**Fix.** `NextRound` plans from the backups that are [fit](../one-judge.md), and not from the newest state.

- A round of several backups ends before the first that lacks a file.
- If such a round fails all the same, the standby undoes it from its own history, and goes one backup at a time. After a gap, that is the full alone.
- A backup that fails twice is a suspect. The standby goes round it, by other incrementals or a later full, and otherwise keeps trying it.
- A round fails once its nodes have got nowhere for about 25 s while the rest of the collection answered.
- A new standby starts at the newest state that works, since `--follow` takes no `--as-of`.

| Way to find the bad backup | Verdict |
|---|---|
| Always one backup a round | Each round raises the fence in every range, so a standby behind 3 s rounds would catch up slowly |
| Have the failure name its backup | Exact, but it needs a new field on the wire, and a node that only waits names nothing |
| Read the backups on the coordinator | One node would read what sixty wrote |
| Bisect | Up to five undoings, each as dear as the round |
| **Undo once, then single steps** | Chosen: one undoing and at most 32 short rounds |

**In a mixed cluster** a coordinator of 0.7.1 ignores the two new fields of the row, finishes an undoing, and plans as before.

**Cost.** A listing and a catalog for each backup of a round that has several. A standby that keeps up has one, and pays one more listing of `damage/`.

**Still so.** `--at-once` opens at the time that `job show` gives, also while the single steps are under way. Damage that only reading shows still fails a standby's first load.

**Tests.** `StandbyTest.itAppliesTheSoundIncrementalsBeforeABadOne` and the two after it.
