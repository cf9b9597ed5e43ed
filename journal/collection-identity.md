# A collection's identity, and what may be deleted

**Problem.** In 0.3.0 a collection was only a name. Scripts run against it from outside showed six results of that:
a forgotten `--key-file` wrote plain text beside encrypted backups; a second cluster's empty full became the newest,
and was restored with success; a symlink let a schedule prune under its own cluster's restore; `--keep` deleted the last
good backup for one with an empty file; the time before each full could not be restored; and one empty manifest stopped
everything. The options below were reasoned through, not measured, unless a number is given.

## Where the identity lives

| Option | Why not, or why |
|---|---|
| Infer it from the manifests each time | Two clusters can both find the collection empty, and a schedule that has not run yet protects nothing. Kept only for old collections, once |
| One file that is replaced | Needs compare-and-swap, which a directory lacks and S3 stores differ on |
| Numbered generations, each created only if absent | Chosen. It needs only what manifests already do, and a race has one winner |

The owner is checked when a job starts and again just before its manifest. A take-over between that check and the
write let one backup of the old owner through, [until 0.6.0](bugs/former-owner-completes-a-backup-after-take-over.md).

## One name

Resolving symlinks and slashes would miss bind mounts, two mounts of a share and two endpoints of a store. So no name is
compared where it matters. Schedules compare the collection's id. Pruning looks for the ids of the backups that restores
read, and for the start marks of running incrementals. The price: a copy of a collection counts as the same one.

## Changing the key

| Option | Why not, or why |
|---|---|
| Encrypt everything again | Reads and writes a month of backups |
| A data key that user keys wrap | A leaked old key would go on opening new backups |
| A list of key files on each command | Every old key must be kept, on every node, for ever |
| The new key seals the old ones in the identity | Chosen. One file opens all, and an old key opens nothing newer |

### Plain files after the first key

A job checked the identity once for each assignment, which can last hours. Its piece lists never did.

| Option | Why not, or why |
|---|---|
| `change-key` cancels plain jobs, and waits for them | A node that is cut off from the cluster can still reach the destination, and never answers |
| Refuse `change-key` while a plain job runs | A continuous schedule always has one |
| Each plain file asks the collection, before and after its upload | Chosen. Three small requests a file, for plain collections only, where an assignment made two |

No check can stop an upload that has begun, so the second one deletes it. It holds only what was read before the change. In a
directory the change [stops it too](bugs/plain-round-stays-in-an-encrypted-collection.md#an-upload-that-had-begun).

## What pruning trusts

Version 0.4.0 read 1 GiB of the full that replaces older backups. [Deleting safely](safe-deletion.md) tells how all of it
is read now.

Absence proves nothing on NFS, whose clients cache it. A folder is emptied only if its job's row says that it failed, or
a tombstone says that a deletion began. A file that a listing lacks is opened before it is called missing.

A job that has lost a file fails, and does not export that part again: its checkpoints may have been summarised, and the
usual cause, an unmounted share, now makes the writes wait.

## The gap before each full

An incremental followed the newest backup, and a full covers only its own moment. Remembering the last incremental in
the schedule's row would cure that case. Asking the collection for the earliest end of cover whose history is still
retained also heals gaps from other causes, such as a lost manifest. The row only says how far back to hold history.

## Damaged manifests

A chain is right whatever else is unreadable, so only "the newest" is in doubt. Ids begin with their job's start, so a
damaged manifest that was started before both the start and the time of the newest readable one is passed over, and any other makes `restore` ask for
a time.

## No more encrypting in place

Thirteen bugs came from giving a plain collection a key, and one could not be closed: no check stops an upload to S3 that
has begun. Since 0.7.0 the first identity decides for good whether a collection is encrypted, so a plain and an encrypted
first backup race for one file, before either writes data. That removed the search for plain leftovers, the stopping of
uploads and two of a plain file's three checks.

| Kept | Why |
|---|---|
| One check before each plain file | The remedy is a new collection, and an operator may start it at the old location while a plain job still runs |
| Two lines of backups, and the full that bridges them | A collection may have got its key from 0.6.0 just before the upgrade. The tests and seeds now make that state by writing the identity |
