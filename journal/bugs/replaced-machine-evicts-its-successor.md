# A replaced machine took its address from its successor

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** The old machine booted with its old options. When the successor was away for eight seconds, the old id
became active, and the successor was refused.

**Cause.** The metadata leader gave an address to whoever reported it.

**Fix.** It calls the address first, whenever a node moves, comes back from being replaced, or joins in place of another.

**Tests.** `OneProcessPerIdTest`.

**Cost.** None that is known.
