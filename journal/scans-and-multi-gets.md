# Scans and multi-gets

These were the slowest operations. All figures are from three nodes of three cores with a million keys in 48 ranges, and
a load generator on three more cores of a shared machine. Each is one run, and like runs differ by about 15%.

## Multi-gets

A get of ten keys ran at 27,000 to 33,000 a second, with the nodes a third busy and the client full. Ten keys lie in
about ten ranges and are read twice, so it was twenty requests.

| Option | Result |
|---|---|
| One request for each node (built) | 56,000 to 61,000 a second. The load generator is still the limit |
| One round, if each range says how far it is sealed and all are beyond the newest version (reasoned) | Halves the requests on any number of nodes. But the answer is then a timestamp's state and not always one instant's, and idle ranges fail the test |

The first needs no new message. A node of the first release redirects a get that leaves its range, and the client then
goes range by range. It gains nothing once a cluster has many more nodes than the request has keys.

In 0.6.0, a multi-get that met a recent version [read again as of it](bugs/two-multi-gets-disagree-on-the-order.md), range by range.
Since 0.7.0 [most take one round](one-order.md).

Gets of several keys, and of the past, also bypassed the cache and always went to a reader thread. They now try each
key's newest version first. Reads of the past went from 578,000 to 885,000 and 933,000 a second.

## Short scans

A scan of ten keys ran at 24,000 a second. Reader threads took 78% of the CPU: 33% reading and expanding one block of
each run, and about 25% in searches of indexes. The export work changed how overwritten versions are passed at about the
same time, and together with a search for the span's end that starts from its beginning, that gave about 60,000.

| Scans a second, after 8 s of mixed traffic | Zipfian | Uniform |
|---|--:|--:|
| Neither | 61,400 | 72,000 |
| A cache of expanded blocks, 120 MB (`d91c8f2`) | 58,300 | 71,800 |
| Merging down to 4 runs while scans are frequent (kept) | 76,300 | 83,500 |
| Both | 69,700 | 77,000 |

**A wrong guess:** the cache looked like the obvious cure, and gained nothing. Probably a hot key has versions in every
run, so each hot scan needs dozens of blocks and few scans fit; the hit rate was not measured.

Merging costs before it pays. After 15 s of nothing but puts, successive spans of 10, 10, 10 and 3 s gave 17,000, 27,000,
33,000 and 51,000 scans a second with it, and 22,000, 33,000, 34,000 and 38,000 without.

**Still open.**

- A scan is 15 times a get. It would take a filter on ranges of keys in each segment, or mapped files, to stop paying a
  system call and an LZ4 block for each run.
- A scan alone takes 1.5 ms, against 0.14 ms for a get, because its timestamp is "now" and the range must log an entry
  to seal that. Reading at the range's last seal would need no entry. But programs pass a page's timestamp to reads of
  other keys, and expect to see their own earlier writes there, so it was not changed.
- A scan past deleted keys pays about half a microsecond for each version until GC collects them: 5,000 to 7,000 scans
  a second past 900 deleted keys. The profile is flat, across the merge's comparisons.

## The scan command

It printed 15 MB/s. It runs with only the quick compiler, built a string byte by byte, and waited for each page in turn.
Escaping into one buffer, with the next page already asked for, gives 90 MB/s.
