# One judge of a collection

## The problem

Collections and schedules bred 130 of the first 537 bugs. The log orders publishing, but damage, lost writes and proofs are files beside it, and each reader combined
them for itself. So "relies on a damaged backup" was fixed separately for schedules, incrementals, pruning, listing, standbys and repair, and three more readers were then
found to lack a rule that another had:

- The listing left noted damage out, while a restore [started on it](bugs/restore-starts-on-known-damage.md).
- A restore asked whether its key opens a backup, while the listing [did not](bugs/list-offers-moments-that-its-key-cannot-open.md).
- A standby's comparison avoided noted damage, while its incrementals [did not](bugs/standby-drops-sound-incrementals.md).

## The design

| Class | Job |
|---|---|
| `Standing` | What may be known against a backup. `View.has` is the one place that decides each |
| `Purpose` | The one table of which standings make a backup unfit for which use |
| `View` | One reading. `fitFor(purpose)` gives the backups to choose among, `route` the chain to a moment, and `restorable` the moments that have a fit one |
| `Judge` | Reads a view, with or without the backups that the log lacks, and opens the chosen chain |
| `States` | The refusals that stand between a chain and a user |

A new kind of doubt is one constant, one line in `View.has`, and a word in each purpose that it bars.

| Option | Verdict |
|---|---|
| One standing for each backup | They overlap: an unproved merge may be damaged and under another key, and pruning cares for the first while a listing cares for the last. A backup has any number, and only a listing shows the gravest |
| Read all evidence into an immutable value | The notes are a listing and each proof a read. A continuous schedule makes several views a round, and needs neither |
| **Read the evidence when a purpose first asks for it** | Chosen. The price is that a view belongs to one thread |
| Put the notes into the log | One request less, but a new format, and `backup verify` would need the owner's rights |
| Make "built on lost writes" a standing of incrementals | It is a fact about a chain: the same incremental is right after a later full. `View.route` applies it |

## What it did not do

It was expected to save 500 lines, and saved none. `Chooser`, `Views` and the choosing half of `DamageNotes` went, but the three fixes added more.
`BeyondTheLog`, `LostWrites` and `ProvenPast` stay as files, each with one rule; merging them would only have made `View` long.
`Contents` stays as the plain result of reading manifests.
