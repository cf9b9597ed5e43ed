# Unanswered deletes add up until a copy prunes no more

**Open.** Found by the tester of retention. Version 0.8.0 prunes on.

**How it shows.** The source keeps more than its copy, whose store drops the connection at many deletes. Each such pass leaves a `holds/N.erasing` in the copy. At 64 its pruning
stops, and does not resume once the store is well. `status` names the files, and nothing is lost.

**Cause.** A notice guards a backup that is fetched again against a late delete, so it stays while the source lists any of its ids. `Notices.post` has 64 slots.

**Meanwhile,** remove those files once the store is well. A fix would fold old notices into one file. There is no test.
