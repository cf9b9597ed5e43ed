# A drain of a node that held nothing yet left every range short

**Found by** the simulator, before 0.6.0 was released. [An earlier fix](drain-counts-dead-nodes.md) had brought it in.

**How it showed.** A node of three lost its disk, and its successor was drained as it joined. The lost node stayed a voter for
good.

**Cause.** A drain was judged by the ranges that the node held, and it held none.

**Fix.** A drain also needs as many other active nodes as the factor.

**Tests.** `FitnessTest.theOnlyNodeThatCanReplaceALostOneIsNotDrainedWhileItStillHoldsNothing`.

A dead node that is still active [no longer counts](drain-counts-dead-nodes.md) among those.

**Cost.** None: 0.5.0 refused it too.
