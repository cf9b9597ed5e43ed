# The newest state needs `--cluster` after 24 failovers

**Found by** the tester of online restores.

**How it shows.** Each new cluster restores the collection and takes it over. The 25th `init --restore` and all later ones are refused: "the collection has backups of several clusters". With `--cluster`, 36 generations were exact.

**Likely cause.** `Branches` keeps 32 branches, and `View.heirOfAll` wants every cluster of the collection in the owner's ancestry. A cluster that the ledger has forgotten is probably never pruned either.

**Open.** Follow the descent through the predecessors' own ledgers, or the borrowed fulls' ids.

**Test.** `ManyFailoversTest.theNewestStateNeedsNoClustersNameAfterFortyOfThem`, which is expected to fail.
