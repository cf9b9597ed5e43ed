# Two errors showed a named user keys outside its rights

**Found by** the tester of named users, from the texts of the errors that `Blinds` lets through.

**Cause.** `NOPERM` and `TOOOLD` keep their words, since they were taken to speak only of the request. Two did not.

- After `range repair`, a feed's `TOOOLD` named the bounds of the whole repaired span. Those are real keys.
- `SCAN` was refused for the span that started at its cursor's key, and the refusal named that span. This took a cursor from before the
  user's rights were narrowed, or another caller's, which cannot be guessed.

**Fix.** The feed's error names only the repaired keys that it was about to read. `SCAN` checks its pattern's span before it looks at the cursor's key.
Rewording the refusal would not have been enough: an empty last page also told on which side of a pattern the key lay.

**Cost.** One more check of rights for each `SCAN`.

**Tests.** `FeedErrorsTest`, and `NamedUsersTest.aScanCursorTellsNothingOfAKeyOutsideTheRights`.
