# Chosen keys made each write search the whole memtable

**Found by** reading, when the hash was CRC32C. It has since become XXH64, but has no secret, and a key's home is its top bits. One key in 64 shares six of those.

**How it showed.** With 50,000 such keys a put took 40 µs in place of 0.15, on the thread that applies all ranges' writes. That grows with the table, which holds up to 250,000.

**Cause.** Linear probing had no limit.

**Fix.** A search looks at 128 slots at most. A key that finds none goes into a sorted map, which is otherwise empty. That bounds the work even for keys with one whole hash.

**The option that lost.** A keyed hash would be a second hash for each read and write, since segments' filters store the present one. It would also need a secret that seeds can replay.

**Cost.** Measured in a throwaway loop: a put of those keys takes 2.5 µs. An ordinary put took 149 ns before and 156 after, and a get 119 and 115.

**Test.** `CrowdedKeysTest`.

**Left, by reasoning only.** `RibbonFilter.write` gives up after 128 seeds. Someone who inverts the hash could choose neighbouring keys that contradict each other under every seed, and so fail a flush.
A filter that admits every key would cure that, but is a new stored form.
