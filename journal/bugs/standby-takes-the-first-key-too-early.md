# A standby took its collection's first key too early

**Found by** the tester of old leads. It had been suspected in 0.5.0.

**How it showed.** A plain standby was behind a damaged incremental, which a sound plain full followed. The source got its first key, and died before an
encrypted full. `job promote` waited, since the standby refused the plain full, and `--at-once` opened with old values.

**Cause.** After any refusal the standby took the collection's newest key. With a key, no plain backup is opened.

**Fix.** A standby without a key takes one only once the collection has an encrypted backup.

**Test.** `StandbyTest.itTakesNoFirstKeyWhileAllBackupsArePlain`.

**Cost.** None that is known.
