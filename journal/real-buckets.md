# Real buckets and shares

**Problem.** Version 0.6.0 had met one store, SeaweedFS, with a key that may do anything. Scripts that imitate what users
of other backup tools report all failed on it: a proxy, a private authority, a policy that demands encryption, an archive
tier, a limit on writes to one name, a key that may not delete, folders that outlive their files, and a share that syncs no
folders. Under Object Lock, `backup delete` said "Deleted" and hid a backup whose files were all still there.

Nothing here ran against a hosted store. The sources are Amazon's and Cloudflare's documentation, and MinIO, Garage,
rclone and SeaweedFS on loopback.

## Object Lock

We had assumed that S3 refuses to delete a locked object. It refuses only to delete the *version*. A plain delete
succeeds, and puts a marker on top.

| Option | Why not, or why |
|---|---|
| Delete by version, and let the store refuse | It needs the right to destroy versions, which is the one that a node must not have |
| Ask in every delete | A request for each of millions of files, and rounds could never be removed |
| Read the bucket's default retention | It says nothing of older files, longer locks or legal holds |
| Trust the headers of a `HEAD` | S3 leaves them out without a word if the right to read them is missing |
| **Ask for the manifest's retention and legal hold before a deletion is recorded** | One request for a backup in a plain bucket, and three in a versioned one |

If those two calls are denied, nothing is deleted. That stops pruning for a versioned bucket with a narrow policy until
it gains two rights. Going on would make the lock's protection depend on a right that nobody knew to give.

A bucket without Object Lock should not have to pay for that, so we looked for other proof that it has none. Amazon's user guide
says that Object Lock cannot be turned off again. So after a denial the bucket's lock configuration is asked for, and
`ObjectLockConfigurationNotFoundError`, and no other answer, counts as "no lock". That call takes a right too, so it helps policies
with `s3:GetBucket*`. A key with only get, put, list and delete still has to be given one more. An upload without a checksum
would need no right, and is refused under a default retention, but it would miss legal holds and the locks of a rule that has been removed.

Pruning does not fail at a lock. It takes the newest full whose predecessors are all free, so a lock that is longer
than `--keep` just stretches it. Folding ignores locks: it loses no moment, and a month of locked rounds would be millions of backups.

None of this binds somebody with the bucket's own key, who can put markers on everything. An `undelete` command would
need the right to delete versions, and would change the evidence. `versions-at` is a read-only destination in its place,
so listing, verifying and restoring needed no change. It lists the versions of each file before its first read.

While looking for other ways to hide a backup we found one in listings. S3 allows `x` and `x/` side by side, and we
listed both as `x`. A backup *into* `prod/manifests/ID.erased` therefore made a folder that read as that backup's bar.
Folders are now listed only among the data.

## Testing conditional writes

Every round wrote its mark twice, the second time to see it refused. A store that takes one write a second to a name
throttled each round. The test now has a file of its own, which stays, so that later tests are one refused request and
need no right to delete. A process remembers the result for an hour; remembering it in the destination was not enough, since a node
opens a collection anew for each piece of work. The test runs before any conditional write, and no longer after the first,
which such a store had already let through. A throttled request is repeated after one to two seconds.

A 501 used to be blamed on conditions. But a store without a key service answers the encryption header with 501 too. So
the test repeats its write without the condition, and blames that only if the write then works.

## A key that may not delete

A round stored its manifest, failed to delete its intent, and counted as failed. Clean-up that does no harm if it is left
undone is now allowed to fail. A real deletion had the opposite fault: it wrote its intent and tombstone, and only then found
that it could go no further. It now first deletes a name that does not exist, which a policy refuses all the same.

## Folders without files

MinIO lists a folder that holds only delete markers. Listing all files without a delimiter would avoid that, at
thousands of requests for a large collection. So only folders that no backup accounts for are looked into, and the empty ones are
remembered for an hour.

## Lifecycle rules and archive tiers

We considered reading a full back before it is archived, so that pruning could go on. But then pruning would delete
backups that can be read in favour of one that cannot, on month-old evidence. It waits, and names the tier. A rule that would
archive needed files is named in `status` from the first backup on. So is any rule that expires files, however late,
because the collection's oldest records are needed for ever.

## Proxies and authorities

The SDK picks a proxy by the scheme of the *proxy*, so it read `HTTP_PROXY` for an `https` store, and it knows no leading
dot in `NO_PROXY`. We give its HTTP client a route planner. The SDK makes a client of its own to assume a role, which
would have gone direct; naming our class as its HTTP service covers that one too. `HTTP_PROXY` alone still serves
an `https` store, unlike in the AWS command line, since that was the only way to use a proxy with 0.6.0.

We first left single sign-on out, and pointed to `credential_process`. But `backup list` and `verify` run on people's own
machines, where it is the usual way in, and it took only two more of the SDK's modules.

## Folders that cannot be synced

Dovecot ignores `EINVAL` from syncing a folder, and Linux's SMB client has made that call a no-op since 2018. Ignoring it
is right for a share, but not for a local folder that we merely may not list, where a new name really can be lost. `syncfs`
is right for both, and needs only a descriptor of something below. It costs more, but only in these setups. A node's own
folders must still sync by themselves: a log cannot afford `syncfs` for each file.
