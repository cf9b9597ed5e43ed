# The comparison of replicas could report a false difference

**Found by** a review of 0.5.0, by reading. It was never reproduced.

**Cause.** A follower could discard a cancelled restore's rows just before its view showed the undoing. The auditing leader
checks its own view for that, but one that had lost its lease might not know of it either.

**Fix.** A difference counts only if the node still holds the lease once all have answered. A leaseholder has applied the undoing
before any discard is sent.

**Test.** None shows it: the race lies between two threads within one task, which the simulator does not interleave.
