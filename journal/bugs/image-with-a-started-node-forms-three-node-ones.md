# Machines from an image of a started node all became node 1

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** `init` gave three machines the ids 1, 1 and 1, and the cluster never served.

**Cause.** They shared the token of the image's directory, and a founder is known by its token.

**Fix.** A directory that has yet to join gets a new token at a new address. `init` refuses processes that still share a
token or an address.

**Tests.** `FormationTest`.

**Cost.** A founder that changes its address between `init` and hearing of it joins under a new id.
