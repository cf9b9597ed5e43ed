# A backup that was deleted as it published stayed listed

**Found by** reading, and shown by the tester of suspicions about backups.

**How it showed.** `backup delete --without-manifest` met a full whose manifest was on its way, and the coordinator was killed.
The full stayed listed with no files. It became the base of every later moment, so none could be restored.

**Cause.** Only the publisher took such a manifest back, and it had to be alive for that.

**Fix.** Before it deletes any file, the deleter leaves an empty `manifests/ID.erased`. Readers see it in the listing that they
make anyway, and skip that manifest. Taking the manifest's own name would have made older readers call it damaged, and having
the next coordinator take it back would have missed an upload that lands later still.

**Cost.** An empty file, for good, for each such deletion. Abandoned rounds get one only if they were being published, for
which each round checks its files once more: a read, a listing and a pass over its catalog.

**Left.** Readers and deleters of 0.5.0 behave as before. A backup that had its manifest gets no such file when it is deleted,
so a deposed coordinator's second copy of the manifest must still be taken back by that coordinator.

**Test.** `LatePublisherTest`, where the publisher or the deleter now also dies after each of its next calls.
