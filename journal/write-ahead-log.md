# The write-ahead log

## The problem

A node holds up to 4,000 Raft groups and must append 150,000 entries a second with one fsync at a time. One shared log
does that, and creates three problems of its own: telling a torn tail from damage, freeing space when one idle or stuck
range has a record in every old segment, and indexing millions of entries in little memory.

The options below were reasoned about, not measured against each other. Only the chosen design was built.

## Torn tail or damage

One batch is written at a time, and the next starts only after its fdatasync. So only the last batch can be torn, and
any valid batch header after an unreadable batch proves damage. Each header also gives its location in the stream and
the oldest location still needed, which exposes a missing segment at the start or in the middle.

- **Damage to the very last batch** still looks like a tear. A log that falls idle therefore writes an empty batch after
  one second, and so does every start. The idle log also [notes its end in another file](bugs/wiped-end-of-an-idle-log.md).
  One gap remains: damage that reaches the end of a log which stopped before it fell idle. The machine's memory
  and the peers' record of this node's durable position notice that.
- **That gap** was closed by a note after each batch, and then by [a second copy](one-trip-for-a-batch.md).
- **Damage to what was flushed long ago** is [got past by a checkpoint](bugs/damaged-logs-cost-whole-nodes.md).
- **Recycled segments.** Zeroing a file again doubles the bytes written. A sequence number in each header is cheaper,
  but a user's value could imitate a header and make a tear look like damage. Each use of a file gets a random salt.
- **After a crash** the log goes on in a new segment, so the remains of a torn batch never mix with new ones.
- **A batch that does not fit** makes its file grow, if the next one is not ready. That covers 24 MiB entries and slow
  zeroing with no special case, and a write never waits for a file.

## Freeing space

Before the oldest segment goes, each range that it touches gets a new state record (vote, base, commit), and unreleased
entries are copied to the end of the log, at most 1 MiB per batch.

A limit on how much may be copied would let a range with a segment full of unreleased entries pin the log. No limit
would copy a log full of them round forever. So each copied byte must be followed by two new ones before the next drop.

## The index

The first sketch kept a location, size, term and timestamp for each entry: 28 bytes. Sizes are in the records, terms
come in runs, and the only timestamp that Raft asks for is the last. That leaves 8 bytes an entry.

## Measured

On a shared 32-core machine that was busy with other builds, one run: 10 million entries of 200 bytes over 4,000 ranges,
with the default budget, and 2,000 entries outstanding.

| | |
|---|---|
| Durable appends | 700,000 a second |
| Time on the loop for one append, eviction and release | 0.83 µs |
| Recovery of 946 MiB and 4.1 million entries, from the page cache | 0.95 s |

`bench/simulate --scenario log` passed on its first run, which could have meant a weak test. So eight bugs were planted,
one at a time, and 2,000 seeds run against each:

| Planted bug | Seeds that failed |
|---|---|
| No sync after a batch | 2,000 |
| The same salt for every segment | 1,990 |
| Witness notes not carried forward | 1,914 |
| No directory sync after naming a segment | 1,294 |
| Entries read back before a truncation still served after it | 1,037 |
| A replaced entry carried forward | 955 |
| No sync of the last segment at recovery | 78 |
| No search for batches after an unreadable one | 26 |
