# A restore started on known damage, and named no time

**Found by** a script that restores from a replica of a bucket, whose newest data file has yet to arrive.

**How it showed.** `backup verify` had noted the file, and `backup list` ended before it. The restore loaded all the same, failed at that file, and named no time that works.

**Cause.** Without a way round a noted backup, the choice fell back on it, since damage may spare the keys that are wanted.

**Fix.** `States` refuses before anything is loaded, and names the newest time that `backup list` offers. So does the refusal for a damaged manifest, whose time used to ignore the notes.

- Nobody may have run `backup verify`, or it may not write to the replica. So a restore also looks for the files of its last 32 backups.
- A note may be out of date, as in a replica that copied the note but has a sound file, or be about other keys. Refusing on the note alone would close a read-only collection for good.
  So the wanted keys of that backup are read again, up to 256 MiB. Beyond that the note stands, and `--accept-incomplete` overrules it.
- A wrong bit that nobody has noted shows only in the load. That failure names the newest time before the backup. It writes no note, since a replica's file may only be late.
- A repair still takes a damaged chain, since it has no other source.

**Cost.** One listing and one catalog for each of those backups, side by side, before a restore starts. Backups of over 100,000 files are left out.

**Tests.** `DamageNotesTest` and `StandbyTest.aRestoreThatMeetsDamageNamesATimeThatWorks`.
