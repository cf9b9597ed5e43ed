# An abandoned repair can leave a backup's rows in a survivor

**Open.** Found by reading, and not reproduced.

**How it would show.** `BuildingSite.abandon` lets a survivor go after rows from a backup were added to it. If it then applies a split that it had missed,
its right half has those rows, and passes for a sound replica.

**Cause.** The mark that says a replica was overtaken is kept under its range's id, so it stays with the left half.
