# The manual said that a timestamp always works

**Found by** reading. Other pages said that a backup is refused as of a time inside a repair's window, or before `init --restore` ended.

**Why the product cannot keep that sentence.** A backup at T holds exactly the versions committed by T. Inside a window, take two runs that differ only in a write
which the lost nodes alone had. The survivors are the same in both, so any one backup is wrong in one of them. Before a restore, the timestamp belongs to a history that
this cluster never held: the restore gave it one state, at new timestamps. So refusing is the only right answer. The former cluster's collection still restores such a time.

**Fix.** The manual lists each case in which a timestamp is refused. No behaviour changed. `DisasterTest` has the refusal of a time before a restore.
