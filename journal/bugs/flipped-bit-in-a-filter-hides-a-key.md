# A flipped bit in a filter or an index hid a key

**Open** in part.

**Found by** reading. The tests show it by flipping bits.

**Cause.** An index page was checked only as it was read from the disk, and then stayed in memory for as long as it was used. The filters of recent keys had no check at all.
A get then skipped the run with the key's newest version, and gave an older one or none.

**Fix.** Checking a whole page at each probe would read kilobytes in place of four words. But only a denial can be wrong, and one bit changes only one column of a Ribbon filter.

| Structure | Check | On a mismatch |
|---|---|---|
| A run's filter | Two columns must deny a key. If just one does, the filter's checksum is computed: for 1% of absent keys with ten columns, 9% with six | The block is read |
| A filter of recent keys | One bit of each word is its parity | The runs are asked |
| A page's separators and offsets | A checksum before each search, which a read of the disk usually follows | The node stops, as for a memtable |

Nothing stored changes. Demanding two columns without the checksum would have made seven to eleven times as many reads in vain.

**Cost.** Nanoseconds of a thread's CPU time, the best of five or more rounds, in a throwaway loop on a busy machine. "Spread" is over 32,768 pages, which miss the processor's cache.
A get that the memtable or the cache answers pays nothing.

| | Before | After |
|---|---|---|
| An absent key, one filter of ten columns | 12 | 21 |
| The same, spread | 239 | 329 |
| The same, spread, with six columns | 227 | 335 |
| Four filters of recent keys | 9 | 10 |
| Finding a block among 128 | 45 | 75 |
| The same, spread | 1,338 | 1,154 (noise) |

**Tests.** `RibbonFilterTest.aBitThatFlipsInMemoryHidesNoKey` flips each bit of a filter. `ChangedIndexTest` covers the other two.

**Left, not tried.** A segment's root, which is about a fiftieth of the index, and the edges of runs have no check in memory. Nor do the separators that a scan reads after its search.

**Left, with no fix on one machine.** A value is copied between its last check and the frame's checksum, and a later check would only move that gap. The same holds for any field or register.
Closing it, or the second in which a misapplied write is served, means comparing two replicas before each answer: a round trip for every request. That was not built.
