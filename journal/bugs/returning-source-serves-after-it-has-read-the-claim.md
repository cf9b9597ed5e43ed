# A returning source serves for seconds after it has read its successor's claim

**Open.**

**Found by** the tester of the fixes for roles. With a bucket that takes a second for each request, a source that had just started confirmed writes for up to 4.6 s after the claim had reached it.

**Cause.** A node waits 5 s for its first look. `ClaimLook.at` makes five requests in a row, and the door hears of the claim only after the last.

**Proposed fix.** Bar the door as soon as a claim that counts is read, or count the 5 s from the collection's last answer.

**Test.** None.
