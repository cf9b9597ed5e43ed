# `status` named a node that was put back by its successor's id

**Found by** reading, by the developer of damage handling.

**How it showed.** A replaced node was started again on its old data, at the address of its successor, while the metadata group had
no leader. `status` said that node 4 was waiting, when it was node 2.

**Cause.** The message named the voter whose address was called, and not the node that answered.

**Fix.** It names the one that answered.

**Test.** `OldDiskTest.statusDoesNotNameANodeThatWasPutBackByItsSuccessorsId`.

**Cost.** None.
