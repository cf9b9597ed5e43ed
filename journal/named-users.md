# Named users and the audit log

## The problem

In a trial of 0.6.0 as a payments team would use it, three roles covered all keys, and no certificate could be revoked. A changed
setting, a refused write and a deletion of backups left no line on any node. The options below were reasoned, not built.

## Where rights live

| Way | Outcome |
|---|---|
| In the certificate, with revocation lists | Each change needs new files on many machines, and open connections keep what they had |
| In the metadata group, looked up for each connection | Reads and writes would stop with that group |
| **In the settings' row** | Chosen. Every node already gets it at once, and keeps it through restarts. Reports now say which version they have, so it is sent only when it changes, and `user revoke` can name the nodes that lack it |

In 0.7.0 a node that was cut off kept the old rights. They are now [a lease](rights-as-a-lease.md).

Revocation is by name, and for good. Revoking all certificates issued before some time would rest on wall clocks, and certificates are backdated by a day.

Backups leave users out. Restoring them would bring back one who was revoked since.

A user's subject is `CN=NAME,OU=users,O=Stillframe`. Version 0.6.0 compares whole subjects with its four roles', so it refuses even a user called `admin`. A role's
subject with the name in an extension would have given that user the role there.

## One place

The Redis gateway reaches the cluster as a node, through clients that all connections share, so the ranges cannot tell who asks. Checking each Redis command would
miss the next one added. So both ports ask the connection's `Pass`: the native port for each request and call, and the gateway beneath all commands, where only a get, scan, write or feed is left.

## Routes are keys

A range starts at a real key, such as a card number, and the Java client fetches routes. Cutting each route to the user's prefixes is not enough: asking for
the range id of any key finds the bounds by halving. So a key outside the prefixes is never looked up, and gets a made-up route to the node that was asked.

Refusing such lookups was the first idea. But a client looks up the empty key when it starts, and walks all ranges for `now()`. The log would have filled with refusals
that no user caused, and would have shown a forbidden put as a lookup.

The client needed two changes. A route of the same generation can now be wider than the cached one. And it took `NOPERM` to hold for every attempt at a write, which is
false once rights can go between two attempts: it would have said that nothing was written.

A scan beyond the prefixes is refused. Filtering would make a partial answer look whole.

## The log

Refusing administration while the log cannot be written would make it complete, but a full disk could then not be mended. So in 0.7.0 nothing waited.
[Changes now do](bugs/audit-log-misses-changes-after-a-crash.md), and what else finds no room is counted.
Refusals may take only half of the queue, and each caller's are limited, or anyone could rotate the evidence away.

`backup delete` runs without a cluster. A record in the collection would be the natural place, but whoever can delete backups can delete that too.
It logs where it runs, and tells a node if it knows of one.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

A node serves named users only within 15 s of word from the metadata leader, which a voter of that group may pass on. Otherwise users get `UNAVAILABLE`, also while the metadata group is down.
The roles' certificates still work, so keep the admin role's for outages.

So if a node has just gone down or been cut off, the command waits out its 15 s, and then names it. A restart does not bring the old rights back.

That holds too if a hypervisor pauses a node and hides that from its clock. For that, a named user's read as of a timestamp, page of a scan or poll of a feed takes one more round trip than a role's.

- Allowed reads and writes are not logged, and values never are. Keys appear as text. Each line is ASCII, with all else escaped, and long details are cut.
- A change begins only once its `started` line is on disk. If that line has no second one, the node stopped meanwhile, and the change may have taken effect. A command that is retried leaves a pair for each try.
- While the file hangs or cannot be written, `status` warns, and those lines wait in `audit.pending` in the node's directory. They go into the log when it works again, or at the next start. After a crash one may appear twice.
- A node that can write to neither place refuses changes, and does not prune. `backup delete`, `pin` and `unpin` refuse if neither their own log nor a node takes the line. Only `user revoke` goes on, after 3 s, and is then noted in the node's ordinary log.
- A refusal does not wait for the log. It reaches the disk within about 0.1 s, so a crash can lose the last ones, or cut one short. While the file hangs, 2,048 wait, and later ones are only counted.
- A caller's refusals are logged up to 1,000 at once, and then one a second.
- At 64 MiB the file becomes `audit.log.1`. Seven old files are kept. You may also move the file away at any time.

### What is checked

- Both ends must hold a certificate from the cluster's CA, and no other CA is trusted. TLS is 1.3 or 1.2. `cert create` makes ECDSA P-256 keys.
- The native protocol does not check host names: a node is whoever holds the node certificate. `--hosts` is for Redis clients and browsers, which do check.
- A node refuses a node of another cluster, and one whose protocol or data format it cannot work with.
- On the native port, a handshake or a frame that stalls is cut off after 10 to 20 s, and a client that stops reading after 30 s. A frame over 24 MiB is refused from its header.
