# A backup that was deleted as it published stayed listed

**Found by** reading, and shown by the tester of suspicions about backups.

**How it showed.** `backup delete --without-manifest` met a full whose manifest was on its way, and the coordinator was killed.
The full stayed listed with no files. It became the base of every later moment, so none could be restored.

**Cause.** Only the publisher took such a manifest back, and it had to be alive for that.

**Fix.** Before it deletes any file, the deleter leaves an empty `manifests/ID.erased`. Readers see it in the listing that they
make anyway, and skip that manifest. Taking the manifest's own name would have made older readers call it damaged, and having
the next coordinator take it back would have missed an upload that lands later still.

At first a backup that had its manifest got no such file, so a deposed coordinator's second copy could land after the deletion.
A file for every deleted backup would make each listing longer for ever. So fulls now announce their manifests too, the sweep
leaves the announcement of an attempt that did not end, and a deleter that finds one leaves the file.

**Cost.** An empty file, for good, for each such deletion. Abandoned rounds get one only if they were being published. Each
backup checks its files once more after its announcement: a read, two listings and a pass over its catalog.

**Left.** Readers, deleters and coordinators of 0.5.0 behave as before.
An upload that the S3 client repeats [brings no backup back](frozen-coordinator-publishes-a-deleted-backup.md) into a collection with a log.

**Test.** `LatePublisherTest`, where the publisher or the deleter also dies after each of its next calls.
