# Joining the pieces of fences

## The problem

Splits cut a fence, and merges [piled the pieces up](bugs/fence-in-thousands-of-pieces-overflows-the-stack.md). The running hash has no fence in it, so joining them looked free. But the bounds of a job's standing pieces decide what entries do:

- A take-back folds each piece into the hash, in their order.
- An entry that lifts or takes over a fence changes every piece that it touches, as a whole. After a merge its span may touch only some.

A replica that had joined those would differ from one of 0.8.0, and from one that had not restarted.

## Options

| Option | Verdict |
|---|---|
| Join all pieces, in merges and on reading | Not built: replicas would differ during a rolling upgrade |
| Join only once the upgrade is final | A directory that 0.8.0 cannot start must open before that |
| Only an index | Lookups are quick, but states grow for ever, and are written whole at each change |
| **Join lifted pieces and the cluster's fence at any time, and index all** | Chosen. No entry's effect depends on those bounds |

That leaves the standing fence of a standby, which lasts for years, and to which each round after a merge adds a piece. So once the upgrade is final, the entry of a merge says that it joins standing pieces too.
All replicas then do so at the same point of the log.

The index is needed in any case. A job that fences 14,000 existing ranges has another start in each, so its pieces cannot be joined.
Lists of up to eight are neither joined nor indexed, so usual states keep their bytes, and a key costs what it did.
