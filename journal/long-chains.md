# Reading long chains

An open backup holds about 160 KiB: a block, its decrypted copy and a part of its catalog. A reader that opened a whole chain
therefore needed 230 MiB for a day of one incremental a minute.

A reader now keeps 48 backups open, and more only as far as half of its memory pays for them. Beyond that it streams the full, and
reads the incrementals in passes. A pass puts each key's newest version into a table of fixed size, with 32 backups open at a time.
A full table drops its last keys, and the next pass starts there. A pass skips the backups whose next key is known to come later.
Without that, keys that rise with time would have every backup opened in every pass.

Cutting a chain into slices opened every catalog. It now reads 48 at a time, into a histogram whose size goes by the number of slices.
Joining its cells by size alone put 65% of the bytes in the first half of the keys, so it keeps at least 512.

**Cost.** Where writes are spread over all keys, each pass opens every incremental again, for about 5 MiB of changed rows with the
least memory. A larger heap makes a restore's or a command's table larger. Chains of up to 48 backups are read as before.

**What still grows.** Each backup's manifest and summary stay in memory, as they do for any listing.

| Other option | Why not |
|---|---|
| Merge groups of backups into temporary files | It reads less, but puts an encrypted backup's rows on a serving node's disk, and needs room there |
| Store such files in the collection | Restores and `verify` may have no right to write |
| Refuse a chain that does not fit | The merge that would shorten it would be refused too |
