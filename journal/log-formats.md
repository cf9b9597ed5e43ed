# Formats of log entries and receipts

**Problem.** The log held a client's `Request` in the wire's codec, and a receipt held the wire's `Response`. So one optional byte
at the end of a reply [made nodes unstartable](bugs/one-failed-increment-and-no-node-starts-again.md). Fields had fixed places,
which left no room for what transactions and expiry will add, and enums were stored by their order in the source.

## The encoding

| Option | Why not, or why |
|---|---|
| A positional codec of its own, with a version byte | It ends the sharing, but each new field needs a new version and a second reader |
| Protocol Buffers | Reasoned, not measured. Generated classes would be a third copy of each write, with a copy of every key and value. It also has no field that an old reader must refuse, and for a log that is the usual kind: a replica that skipped a deadline would apply a write that the others refuse |
| Numbered fields like those of Protocol Buffers, with one more bit, "may be skipped" | Chosen. It is 200 lines. Skipping is what has to be asked for, so a forgotten mark stops a node and does not make it differ |

`Write`, `Step` and `Condition` stay the client's types, and only their envelopes are the log's own (`LogCommand`, `Outcome`). Copies of
them would cost a conversion for each step, and say nothing new. The codecs take them apart with record patterns, so a new component
does not compile until it has a field. `ArchitectureTest` keeps the wire's codec out of the package.

## When the form changes

| Option | Why not, or why |
|---|---|
| Each node writes its states in the new form once it hears that all are upgraded | Enough for bytes. But the [running hash](running-hash.md) must start at the same entry everywhere, and nodes hear at different times |
| A log entry that upgrades the range | It wakes every idle range, and needs someone to propose it |
| A range follows its first tagged entry | Chosen. Only leaders ask about releases, and the store's writer never does. A later positional entry, from a leader that has not heard yet, changes nothing about that |

A merge needed two rules, since the right half's replicas may be at different entries after its freeze. A frozen range does not
turn tagged, and a tagged right half turns the left one.

The cost is that an idle range stays positional for good, so that reader and writer stay too.

## Evidence

`StoredBytesTest` pins every byte of one range's life in both forms. The positional entries were also fed to the jar of 0.6.0, which
wrote them back unchanged and produced the same pages, states, offers and receipts.

One thread encoded and applied batches of 64 writes, against a store that does nothing. These are nanoseconds for each write, the
best of 25 rounds in each of three runs, on a machine with a load average near 29. The tagged figures include the running hash.

| Write | Encode, 0.6.0 | Encode, tagged | Apply, 0.6.0 | Apply, tagged | Entry, bytes | Journal, bytes |
|---|--:|--:|--:|--:|--:|--:|
| Put of 100 B | 121 to 150 | 80 to 118 | 145 to 194 | 193 to 198 | 163 to 153 | 46 to 53 |
| Put of 1,000 B | 435 to 463 | 329 to 355 | 223 to 258 | 326 to 362 | 1,064 to 1,055 | 46 to 53 |
| Condition, increment and put | 110 to 126 | 106 to 125 | 439 to 541 | 513 to 624 | 212 to 208 | 50 to 58 |

So the leader's network loop gains about what each replica's writer loses, 30 to 110 ns. Encoding gains by sizing its buffer first.
The first version took 620 to 640 ns for the last row, against 380 to 435. It found an enum's stored number by searching a list, and
measured each receipt's reply four times. Those two were mended together, so their shares are not known.
