# One seed sometimes gave another run

**Found by** the test suite.

**How it showed.** `SimulationTest.aSeedAlwaysGivesTheSameRun` failed for a seed with encryption, which gave another trace in 10
of 39 runs.

**Cause.** Salts came from the system, so the trace took only the lengths of frames. But a salt also changes how well a
section's tail compresses, and 99 bytes are written with one digit less than 101.

**Fix.** In a simulation, salts follow the seed. The trace takes every byte of every frame again.

**Fixes that failed.** Seeding every draw made a process's first run differ from its later ones, since temporary files and the
setting up of ciphers draw only once. Only the format's own draws are seeded now.

**Tests.** The same test.

**Cost.** None in the product.
