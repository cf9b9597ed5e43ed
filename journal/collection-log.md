# One order for a collection's changes

**Problem.** In 0.6.0 six kinds of marker kept publishers, deleters and new owners apart. A publisher checked, announced,
checked, published, checked again, and might take its manifest back. 57 of the last 225 bugs came from collections, and a
merger outside the cluster would be one more writer. Every command also read every manifest: with 27,000 backups a listing
took 12 s, and an incremental of one key 34 to 59 s. The options below were reasoned through, unless a number is given.

## What an entry holds

| Option | Why not, or why |
|---|---|
| Only its change, replayed from a checkpoint, as in Delta Lake | Each node that asks for the collection's id reads up to 32 files. A hole in the middle needs a rule, and a trimmed number that is created again can be replayed |
| The whole list of backups | 6 MB every three seconds at 250,000 |
| **The names of a checkpoint's parts, and all changes since** | Chosen. The state is one listing and one read. Entries repeat each other, about 5 kB each, and 130 bytes more for each 4,096 backups |

Parts are cut by time, and a reader takes them from the newest back until it meets the full that it needs. One file for the
checkpoint would have listed as fast, but a round would still have paid for the collection's age.

## Trimming, and a stale writer

A writer that slept can create a number that has been trimmed.

| Option | Why not, or why |
|---|---|
| Never trim | Ten million files a year |
| Replace old entries with empty files | Writes a name twice, and saves no name |
| Trim by age | Trusts clocks, and a pause has no limit |
| After creating N, check that N - 1 is still there | Depends on the order of deletes, which a batch does not have. Two stale writers can fool each other |
| **Read only the highest number, and let a write count only when a new reading shows its effect** | Chosen. The number is free, but worthless. It also settles a lost answer, so there is one path for won, lost and unknown |

Names count down, so that a key which may not delete still finds the newest in one request. In a folder that cannot be
trimmed, the listing does grow.

## Damage

Every file is written twice. That is the only cheap way to notice that the newest entry is missing, and it costs a round what the
marker's write and delete did. If both are lost, the manifests stand in, through the code that adopts old collections. The
identity is still copied to `identity/`, since the earlier keys must outlast the log. If both names of the newest entries
vanish and older ones stay, nothing shows it but data without a listing, as with a lost manifest before. A lost take-over or
change of key is noticed by its copy.

The log is not signed, since `backup delete` and the clearing up after a failed job run without the key. Removing a backup was never
evident. A changed time is, because a summary is compared with its signed manifest before that backup is read or deleted.

New backups used to avoid every damaged manifest, as all were read. Now the newest 256 and the newest full's are. Older damage
shows as damage to data does. That was [a step back, and was mended](bugs/backups-built-on-an-old-bad-manifest.md).

## What nearly went wrong

- **A full disk.** The markers were empty so that a full share could be cleared. An entry is not. A deletion that cannot write
  therefore first trims all older entries, and never writes a checkpoint.
- **Root.** Nobody read a marker. An entry that `sudo stillframe backup delete` wrote would have been closed to the nodes, so
  it is given to the owner of the data.
- **Starving.** A deleter or publisher that checks millions of files loses every number to the rounds. It checks them once, and
  repeats only what is cheap.
- **A damaged identity** stopped restores of old collections in the first draft, which a test of the standby caught.

## The upgrade

| Option | Why not, or why |
|---|---|
| Keep the old protocol until the gate opens | Keeps all the code |
| Write both, and import what a 0.6.0 coordinator adds | Two truths, and a deletion by 0.6.0 has no place in the order |
| Take no backups meanwhile | An upgrade is when one wants them |
| **Only add backups, in the old way, until the gate opens** | Chosen. It keeps the publisher's marker, about 30 lines. Rounds pile up meanwhile |

`backup delete` cannot know what the owner runs, and adopting would stop the backups of a 0.6.0 cluster. So it refuses an old
collection, and `backup reindex` is the operator's word.

A 0.6.0 command reads no identity before it lists or deletes, but refuses a manifest of an unknown format. So new manifests have
format 3, and adoption adds one that is no backup. Three real nodes went from 0.6.0 to this release under a continuous, encrypted
schedule, with the 0.6.0 node leading again in between. There was no gap, and twelve moments equalled the cluster. Nine commands of 0.6.0 were
then refused, and changed no file.

## Left

- `backup delete --without-manifest` of 0.6.0 reads no manifest, and so can still remove a running job's files. The job then
  fails or, if it completed at that moment, its manifest is reported missing.
- No bar stays for good. A backup without any data [relies on its job's mark](bugs/frozen-coordinator-publishes-a-deleted-backup.md).

## Measured

All on a machine with a load of 75 to 110 on 32 cores, in a local folder. S3 was not timed.

| `bench/chains age`, median of five, in two runs | 100 backups | 250,000 |
|---|--:|--:|
| Listing | 56, 280 ms | 1,487, 1,328 ms |
| Choosing and opening a chain | 89, 331 ms | 1,068, 1,185 ms |
| The collection's part of an incremental | 104, 313 ms | 185, 186 ms |
| Of a first round | 72, 217 ms | 125, 242 ms |

So the aim of one second for the first two was missed there. The worst listing took 3.2 s. The checkpoint had 7 MB with its copies, and an entry 17 kB.

With a real node and 27,000 backups, `bench/old-collection` took 1.4 s for an incremental and 2.2 s for a first round, against 1.2 and 1.4 s with 100.
Starting the command is about 1 s of each. The adoption took 38 s with a thread for each manifest, and 7 s in one run with batches of 64.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

A manifest may also be sound, while the store fails to read it. If a later full can be read, commands leave that backup out and go on.
A restore that may need the backup waits. `--keep` leaves it alone, and `backup delete` treats it as sound. A schedule's next incremental
still starts where its last one ended, so there is no gap once the store can read the manifest again.

A collection keeps a numbered log of its backups, owner and key. So listing, restoring and backing up read only the manifests that
they need, however old the collection is. Copy a collection whole, and remove backups only with `backup delete`.
A copy that was made while backups completed may list a newest backup that it lacks, or omit one. So may a log that has lost its last entries.
A restore, a promotion, a repair and `backup verify` read the omitted backups all the same. `backup delete` keeps what they need, and
`backup list` warns of them. Run `backup reindex` and `backup verify` on such a collection. Remove a newest backup that it lacks with `backup delete`.
If the newest manifests are gone too, only a cluster that wrote or restored them can tell. There, `restore` asks for `--as-of`, as it does for an older copy.

Each listing and each incremental checks the newest 256 manifests, less those of replaced rounds, and all that a restore of the newest state needs. So nothing is built on a broken
chain, and a chain of thousands of incrementals slows both until the next full. A deletion checks the chains that it relies on. After each
of its jobs, a schedule also checks 256 older manifests, in turn. It notes the bad ones in the log, and from then on `backup list` and `status` name them.
In a collection without a schedule, only `backup verify` finds those.

`backup verify` notes in the collection which backups have damaged manifests or data, if it may write there. `backup list` then names
them, and leaves out the periods that no other chain covers. A restore takes such a chain if there is one.
Otherwise it reads the keys that it wants of that backup again, up to 256 MiB. Unless they are sound, it is refused with the newest time that works.
`--accept-incomplete` makes it try all the same.
If the newest moment has none, its schedule starts a full after its next job or fold, and `status` warns. An incremental by hand is refused until that moment has one or a full is complete.
After you have replaced a data file, verify its backup again.

| If | Then |
|---|---|
| A file of the log is damaged or missing | Commands read its second copy. `backup verify` names the file |
| Both copies are damaged or missing, the whole log is, or a checkpoint is in an archive tier | Commands read all manifests instead, and warn. A writer that needs the lost file makes a new log |
| You have added or removed a backup's files by hand, or want a damaged log mended now | Run `backup reindex URI`, with `--key-file` if it is encrypted |

## Beside releases without a log

Releases before 0.7.0 wrote no log. They keep a new backup and a deletion apart with empty files: each writes its `manifests/ID.*.publishing` or
`manifests/ID.*.deleting`, and then looks for the other's. `data/ID/deleted` marks a deletion that has begun.

The owner begins the log once all its nodes run 0.7.0. It first adds an identity of format 2, and `manifests/log.manifest`, which is no
backup but has format 3. Earlier releases refuse both. Then it reads the manifests and writes an `index` entry.
