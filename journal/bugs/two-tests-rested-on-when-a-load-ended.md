# Two tests rested on when a load ended

**Found by** CI, after several changes had shifted the simulator's timing. Neither failure was a fault of the product.

**`OnlineSimulationTest`** asks that its seeds acknowledge a write while the load runs. In seven seeds of eight, the few keys were in before the scenario
first looked. So most seeds hardly tested what the scenario is for. It now pauses the job as it opens, in four seeds of five, and resumes it later.
That at once found [a real bug](audit-outvotes-the-replica-with-online-rows.md). Its two seeds do not catch the planted scan that passes unloaded keys,
so `OnlineRestoreTest.aScanGoesOnFromTheLoadedKeysOfARangeToItsOthers` does that without a seed.

**`LargeLoadTest`** wrote once in ten seconds until two restores had ended, and wanted each write saved within ten seconds. One write now came just before
the first restore opened its keys. It shared a round with 800 KB of rows, which took 10 s at the test's `restore.rate`. That is the
[stated cost](../keys-open-before-their-backup.md#cost) of opening keys at once, and the test had passed only while no write fell there.

It now writes every second until the first keys open. Each write must be saved within ten seconds, and at the opening all but those of the last five.
With rounds made to wait for a running restore, it fails. Writes between the two openings have only the bound of 40 s that follows a load.
