# Receipts filled the heap, and again at every start

**Found by** the testers of storage and stress, in 0.5.0.

**How it showed.** A thousand splits just after a pipelined load, 500 after one large `DEL`, or one connection that visited 700
ranges with `SET ... GET` ran every node out of heap. They then died at each start.

**Cause.** Receipts were bounded only for one client in one range. A split gave both halves all of them, an idle range never
dropped any, a batch saved any number of states, and a start read all states into memory at once.

**Fix.** Replicas must agree on which writes were applied, but not on the replies that they keep.

- A half of a split gets the receipts of its own keys, and only the numbers of the others, as runs.
- Receipts may take a twentieth of the heap. Beyond that, those of the least busy ranges stay only in their saved state, also
  at a start, and are read if an entry needs them before they expire.
- A range keeps 4 MiB of large replies for all clients together. A batch ends at 8 MiB of states and receipts, and the store's
  system rows are read one at a time.
- A client numbers its writes apart for each range. Before, one stuck write made every range keep all later receipts.

**Options that lost,** by reasoning. Dividing receipts by key alone makes a replica that has restarted, and so lost the keys,
refuse a misdirected retry that another applies. Dropping expired receipts at a start frees nothing, since an idle range's
log time stands still.

**Tests.** `ReceiptsTest`, whose model copies everything as 0.5.0 does, and `ClientRetryTest`. Directories that 0.5.0 had
stranded in each of the three ways opened on real nodes, on the same heap.

**Cost.** A saved state has a new format, which 0.5.0 refuses. Over the bound, the store's writer reads and saves states, so
writes slow down. The ranges of the batch in hand always stay in memory. Each receipt holds its key, and each write looks
its route up once more.
