# Bringing back only the spans that lost their majority

This is what a design had to settle, before [`range repair`](range-repair.md) was built. All of it
is reasoned from the code.

## Two ways

| Way | Trouble |
|---|---|
| The survivor logs a change of members to itself alone, in a much later term | It may lag behind splits, merges and moves. Its span can then overlap a healthy range, its log's tail can hold a merge whose other half is gone, and its generation can be below the directory's, which would retire it |
| **Make a new range over the dead span,** with a new id and a generation above all known, on a survivor's rows or on none | Handles every lag alike, since old replicas are retired by the usual rule. Loses the survivor's unapplied entries |

With the second, the keys that may have lost writes are the span's, and the period runs from the timestamp of the survivor's last applied
entry.

## Why it is more than that

- **Backups.** A lost write may already be in the collection. The next incremental would not undo it, so a restore would differ from the cluster. The
  recovery must force a full, and break a continuous backup's and a standby's chain, unless the span is first restored from that collection.
- **A span with no survivor** must stay closed until it is restored, or it answers "absent" for keys that existed. Restores take prefixes, and a
  range's bounds are not prefixes.
- **The metadata group** has three voters below seven nodes, so two lost nodes often take it too. Rolling it back would hand out range and node ids again.
- **The lost nodes** must be refused for good, since together they are a majority of the old range.
