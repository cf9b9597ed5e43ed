# Readers starve an online restore's load on a small heap

**Found by** the tester of limits.

**How it shows.** A node with 512 MiB of heap restores a full and 150 incrementals while 64 clients read. The job stays at 0%, waiting for "memory that other restores hold". With 1 GiB it goes on.

**Likely cause.** `PieceLoader` always runs six pieces, and takes 8.4 MB for each once a chain has 48 backups. Under 840 MB of heap that is all of the restores' share, so no lane is admitted while an unloaded key is wanted.

**Open.** Keep one small lane outside what pieces can take, or run fewer pieces while a lane waits.

**Test.** `SlowedLoadTest.aLongChainLoadsOnASmallHeapWhileClientsWaitForPieces`, which is expected to fail.
